package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// Without a feed a listing checks the bucket, as it does just after a restart of all gateways. The
// timeout of the mount is shorter than the wait for an unknown outcome.
func TestListingDoesNotWaitForDeleteWithUnknownOutcome(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1,
		GatewayArgs: append([]string{"--queue-url="}, longLease...), MountArgs: []string{"--timeout=12s"}})
	f.hosts[0].writeFile("kept", "kept")
	f.hosts[0].writeFile("removed", "removed")
	f.waitForObject("removed", "removed")
	f.applyToGateways(control.Rule{Action: control.LoseReply, Operations: []string{"DeleteObject", "DeleteObjects"}})
	directory := filepath.Join(f.cluster.Hosts[0].MountPath, f.directory)
	require.NoError(t, os.Remove(filepath.Join(directory, "removed")))
	f.waitUntil(func() error { return f.compareBucket(tree{"kept": "kept"}) })

	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

package sync

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// Without a feed a listing checks the bucket, as it does just after a restart of all gateways. The
// timeout of the mount is shorter than the wait for an unknown outcome.
func TestListingDoesNotWaitForDeleteWithUnknownOutcome(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1,
		GatewayArgs: append([]string{"--queue-url="}, e2e.LongLease...), MountArgs: []string{"--timeout=12s"}})
	f.Hosts[0].MustWriteFile("kept", "kept")
	f.Hosts[0].MustWriteFile("removed", "removed")
	f.WaitForObject("removed", "removed")
	f.ApplyToGateways(control.Rule{Action: control.LoseReply, Operations: []string{"DeleteObject", "DeleteObjects"}})
	directory := filepath.Join(f.Cluster.Hosts[0].MountPath, f.Directory)
	require.NoError(t, os.Remove(filepath.Join(directory, "removed")))
	f.WaitUntil(func() error { return f.CompareBucket(e2e.Tree{"kept": "kept"}) })

	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

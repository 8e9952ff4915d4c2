package test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestKnownBugOpenAfterARestartWaitsForAnUnansweredExport(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Hosts: 1, Stores: 1, GatewayArgs: longLease})
	f.applyToGateways(control.Rule{Action: control.Hold, Operations: []string{"PutObject"}, KeyPrefix: f.bucket.Prefix + "doc"})
	f.hosts[0].writeFile("doc", "file")
	f.waitForHeldRequests(true)
	f.cluster.Gateways[0].Kill()
	f.putObject("doc", "object")
	f.setStoreFaults(control.Faults{})
	require.NoError(t, f.cluster.Gateways[0].Restart(t.Context()))
	start := time.Now()
	f.hosts[0].openFile("doc", os.O_RDWR)
	var violation error
	if duration := time.Since(start); duration > 15*time.Second {
		violation = fmt.Errorf("the open took %v", duration)
	}
	devclustertest.LogViolation(t, "K13", violation)
}

func TestKnownBugSavedBytesAreNotEncryptedAtRest(t *testing.T) {
	const secret = "the content of a private file"
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Hosts: 1, Stores: 1, GatewayArgs: longLease})
	f.hosts[0].writeFile("doc", secret)
	f.cluster.Gateways[0].Kill()
	paths, err := filepath.Glob(filepath.Join(f.cluster.Gateways[0].DataDirectory, "raft", "log", "*"))
	require.NoError(t, err)
	var violation error
	for _, path := range paths {
		if segment, _ := os.ReadFile(path); bytes.Contains(segment, []byte(secret)) {
			violation = fmt.Errorf("%s has the saved bytes as plain text", path)
		}
	}
	require.NoError(t, f.cluster.Gateways[0].Restart(t.Context()))
	devclustertest.LogViolation(t, "K27", violation) // A checkpoint can have dropped the segment.
}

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

// restartDuringWrite kills the gateway while the store holds the request with operation that change causes. A PUT then replaces "doc".
func restartDuringWrite(t *testing.T, operation string, change func(*fixture)) *fixture {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Hosts: 1, Stores: 1, GatewayArgs: longLease})
	f.importObject("doc", "old")
	f.applyToGateways(control.Rule{Action: control.Hold, Operations: []string{operation}, KeyPrefix: f.bucket.Prefix + "doc"})
	change(f)
	f.waitForHeldRequests(true)
	f.cluster.Gateways[0].Kill()
	f.putObject("doc", "object")
	f.setStoreFaults(control.Faults{})
	require.NoError(t, f.cluster.Gateways[0].Restart(t.Context()))
	return f
}

// findDelayedOpen returns an error if the open of "doc" waits for most of bucket.WriteLifetime.
func (f *fixture) findDelayedOpen() error {
	start := time.Now()
	f.hosts[0].openFile("doc", os.O_RDWR|os.O_CREATE)
	if duration := time.Since(start); duration > 20*time.Second {
		return fmt.Errorf("the open took %v", duration)
	}
	return nil
}

func TestOpenAfterARestartDoesNotWaitForAnOvertakenExport(t *testing.T) {
	f := restartDuringWrite(t, "PutObject", func(f *fixture) { f.hosts[0].writeFile("doc", "file") })
	require.NoError(t, f.findDelayedOpen())
	f.waitForTree(tree{"doc": "object", "doc.conflict": "file"})
	f.hosts[0].writeFile("doc", "later")
	f.waitForTree(tree{"doc": "later", "doc.conflict": "file"})
}

func TestKnownBugOpenAfterARestartWaitsForAnUnansweredDelete(t *testing.T) {
	f := restartDuringWrite(t, "DeleteObject", func(f *fixture) { require.NoError(t, f.hosts[0].Unlink("doc")) })
	devclustertest.LogViolation(t, "K13", f.findDelayedOpen())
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

package test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/disk"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestKnownBugGatewayDoesNotStartOnFullDisk(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Hosts: 1, Stores: 1, GatewayArgs: longLease})
	f.hosts[0].writeFile("document", "saved")
	f.waitForObject("document", "saved")
	gateway := f.cluster.Gateways[0]
	gateway.Stop()
	require.NoError(t, gateway.SetDiskFault(disk.Faults{Full: true}))
	var violation error
	if err := gateway.Restart(t.Context()); err != nil && !gateway.IsRunning() {
		violation = fmt.Errorf("the gateway exited: %s", gateway.ReadLogTail(1))
	}
	require.NoError(t, gateway.SetDiskFault(disk.Faults{}))
	require.NoError(t, gateway.Restart(t.Context()))
	f.waitForTree(tree{"document": "saved"})
	devclustertest.LogViolation(t, "K14", violation)
}

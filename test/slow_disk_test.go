package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/disk"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// startLogWrites changes FIFOs in directories of all shards until the test ends. The bucket has no FIFOs.
func (f *fixture) startLogWrites() {
	var writers sync.WaitGroup
	f.t.Cleanup(writers.Wait)
	for index := range 24 {
		path := filepath.Join(f.cluster.Hosts[0].MountPath, fmt.Sprint("load", index), "fifo")
		require.NoError(f.t, errors.Join(os.Mkdir(filepath.Dir(path), 0o755), syscall.Mkfifo(path, 0o600)))
		writers.Go(func() {
			for clock.Sleep(f.t.Context(), 50*time.Millisecond) == nil {
				_ = os.Chtimes(path, time.Now(), time.Now()) // Only the load matters.
			}
		})
	}
}

func TestImpairedGatewayHandsOverPastAPlannedLeaderWithASlowDisk(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Hosts: 1, Stores: 1})
	f.waitForClusterStatus(func(report *admin.Status) bool { return report.Nodes[1].LeaderCount >= 3 })
	f.startLogWrites()
	require.NoError(t, f.cluster.Gateways[2].SetDiskFault(disk.Faults{Delay: 500 * time.Millisecond}))
	f.waitForShardHandover(2)
	f.setStoreFaults(control.Faults{Rules: []control.Rule{{Action: control.Blackhole, AccessKeys: []string{f.cluster.Gateways[1].AccessKey}}}})
	f.waitForShardHandover(1)
}

// Without that mark, the controller returns the shards every 10 s, and each return cancels their exports.
func TestGatewayWhoseDiskIsSlowWheneverItLeadsIsMarkedSlow(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Hosts: 1, Stores: 1})
	f.startLogWrites()
	require.NoError(t, f.cluster.Gateways[2].SetDiskFault(disk.Faults{Delay: 50 * time.Millisecond}))
	f.waitForShardHandover(2)
	// On a busy machine the gateway can stay too far behind to get any shard back, and then needs no mark.
	handoverCount, wasLeader, isSlow := 1, false, false
	for start := time.Now(); !isSlow && time.Since(start) < 2*time.Minute; time.Sleep(200 * time.Millisecond) {
		node := f.waitForClusterStatus(func(*admin.Status) bool { return true }).Nodes[2]
		if wasLeader && node.LeaderCount == 0 {
			handoverCount++
		}
		wasLeader, isSlow = node.LeaderCount > 0, node.Health == "slow"
		require.True(t, isSlow || handoverCount < 4, "the gateway has handed over its shards %d times", handoverCount)
	}
}

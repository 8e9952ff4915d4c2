package operations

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
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// startLogWrites changes FIFOs in directories of all shards until the test ends. The bucket has no FIFOs.
func startLogWrites(f *e2e.Fixture) {
	var writers sync.WaitGroup
	f.T.Cleanup(writers.Wait)
	for index := range 24 {
		path := filepath.Join(f.Cluster.Hosts[0].MountPath, fmt.Sprint("load", index), "fifo")
		require.NoError(f.T, errors.Join(os.Mkdir(filepath.Dir(path), 0o755), syscall.Mkfifo(path, 0o600)))
		writers.Go(func() {
			for clock.Sleep(f.T.Context(), 50*time.Millisecond) == nil {
				_ = os.Chtimes(path, time.Now(), time.Now()) // Only the load matters.
			}
		})
	}
}

func TestImpairedGatewayHandsOverPastAPlannedLeaderWithASlowDisk(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1, Stores: 1})
	f.WaitForClusterStatus(func(report *admin.Status) bool { return report.Nodes[1].LeaderCount >= 3 })
	startLogWrites(f)
	require.NoError(t, f.Cluster.Gateways[2].SetDiskFault(disk.Faults{Delay: 500 * time.Millisecond}))
	waitForShardHandover(f, 2)
	f.SetStoreFaults(control.Faults{
		Rules: []control.Rule{{Action: control.Blackhole, AccessKeys: []string{f.Cluster.Gateways[1].AccessKey}}},
	})
	waitForShardHandover(f, 1)
}

// Without that mark, the controller returns the shards every 10 s, and each return cancels their exports.
func TestGatewayWhoseDiskIsSlowWheneverItLeadsIsMarkedSlow(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1, Stores: 1})
	startLogWrites(f)
	require.NoError(t, f.Cluster.Gateways[2].SetDiskFault(disk.Faults{Delay: 50 * time.Millisecond}))
	waitForShardHandover(f, 2)
	// On a busy machine the gateway can stay too far behind to get any shard back, and then needs no mark.
	handoverCount, wasLeader, isSlow := 1, false, false
	for start := time.Now(); !isSlow && time.Since(start) < 2*time.Minute; time.Sleep(200 * time.Millisecond) {
		node := f.WaitForClusterStatus(func(*admin.Status) bool { return true }).Nodes[2]
		if wasLeader && node.LeaderCount == 0 {
			handoverCount++
		}
		wasLeader, isSlow = node.LeaderCount > 0, node.Health == "slow"
		require.True(t, isSlow || handoverCount < 4, "the gateway has handed over its shards %d times", handoverCount)
	}
}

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
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/disk"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// fillDisk writes the file name in the data directory of the first gateway until its tmpfs is full.
func fillDisk(f *e2e.Fixture, name string) {
	require.ErrorIs(f.T,
		os.WriteFile(filepath.Join(f.Cluster.Gateways[0].DataDirectory, name), make([]byte, 128<<20), 0o600), unix.ENOSPC)
}

// restartOnFullDisk returns a cluster whose one gateway has started on a full tmpfs.
func restartOnFullDisk(t *testing.T) *e2e.Fixture {
	if os.Geteuid() != 0 {
		t.Skip("only root can mount a tmpfs")
	}
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Hosts: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	f.Hosts[0].MustWriteFile("document", "saved")
	f.WaitForObject("document", "saved")
	gateway, original := f.Cluster.Gateways[0], os.DirFS(f.Cluster.Gateways[0].DataDirectory+".original")
	gateway.Stop()
	require.NoError(t, os.Rename(gateway.DataDirectory, gateway.DataDirectory+".original"))
	require.NoError(t, os.Mkdir(gateway.DataDirectory, 0o700))
	require.NoError(t, unix.Mount("tmpfs", gateway.DataDirectory, "tmpfs", 0, "size=128m"))
	t.Cleanup(func() {
		gateway.Kill()
		require.NoError(t, unix.Unmount(gateway.DataDirectory, unix.MNT_DETACH))
	})
	require.NoError(t, os.CopyFS(gateway.DataDirectory, original))
	fillDisk(f, "filler")
	require.NoError(t, gateway.Restart(t.Context()))
	return f
}

// Each further filler stands for the growth of the gateway's own log.
func TestGatewayStartsRepeatedlyOnFullDisk(t *testing.T) {
	f := restartOnFullDisk(t)
	for index := range 6 {
		f.WaitForClusterProblem("is full")
		f.Cluster.Gateways[0].Kill()
		fillDisk(f, fmt.Sprint("filler-", index))
		require.NoError(t, f.Cluster.Gateways[0].Restart(t.Context()))
	}
	f.WaitForTree(e2e.Tree{"document": "saved"})
}

func TestGatewayStartsOnFullDisk(t *testing.T) {
	f := restartOnFullDisk(t)
	gateway := f.Cluster.Gateways[0]
	f.WaitForTree(e2e.Tree{"document": "saved"})
	f.WaitForClusterProblem("is full")
	require.NoError(t, os.Remove(filepath.Join(gateway.DataDirectory, "filler")))
	f.WaitUntil(func() error {
		ballast, err := os.Stat(filepath.Join(gateway.DataDirectory, "ballast"))
		if err == nil && ballast.Size() != 4<<20 {
			return fmt.Errorf("the ballast file has %d bytes, expected 4 MiB", ballast.Size())
		}
		return err
	})
}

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

// delaySyncsUntilHandover delays each sync of a gateway by 50 ms, and waits until it leads no shard. A handover needs
// the disk to hold up commands most of the time. A busy machine issues too few for that, so the delay then grows, but
// stays below that of a stalled write.
func delaySyncsUntilHandover(f *e2e.Fixture, index int) {
	for _, delay := range []time.Duration{50 * time.Millisecond, 125 * time.Millisecond, 250 * time.Millisecond} {
		require.NoError(f.T, f.Cluster.Gateways[index].SetDiskFault(disk.Faults{Delay: delay}))
		for start := time.Now(); time.Since(start) < 15*time.Second; time.Sleep(200 * time.Millisecond) {
			if f.WaitForClusterStatus(func(*admin.Status) bool { return true }).Nodes[index].LeaderCount == 0 {
				return
			}
		}
	}
	waitForShardHandover(f, index)
}

// Without that mark, the controller returns the shards every 10 s, and each return cancels their exports.
func TestGatewayWhoseDiskIsSlowWheneverItLeadsIsMarkedSlow(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1, Stores: 1})
	startLogWrites(f)
	delaySyncsUntilHandover(f, 2)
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

package locks

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestKnownBugLockOnAStoppedShardBlocksTheOtherProcessesOfItsHost(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1, GatewayArgs: []string{"--replicas=1"}})
	holder, directories := f.AddHostWithShortTimeout(), f.CreateLedDirectories()
	unrelated := f.StartProcessOnMount(f.Cluster.Hosts[1].MountPath)
	placements := f.GetPlacements()
	getLeaderIndex := func(shard statemachine.ShardID) int { return int(placements[shard].Leader) - 1 }
	// Every path passes through the shards of these two gateways, which can be the same.
	liveIndex := getLeaderIndex(model.RootDirectory.Home())
	parentIndex := getLeaderIndex(model.GetPrefixShard(f.Directory+"/", len(placements)-1))
	stoppedIndex := slices.IndexFunc([]int{0, 1, 2}, func(i int) bool { return i != liveIndex && i != parentIndex })
	lockPath := directories[stoppedIndex] + "/lock"
	f.Hosts[0].MustWriteFile(lockPath, "")
	f.WaitUntil(func() error {
		lock, err := holder.Open(lockPath, os.O_RDWR)
		if err != nil {
			return err
		}
		if err = lock.Lock(e2e.ExclusiveFlock); err != nil {
			_ = lock.Close()
		}
		return err
	})

	f.Cluster.Gateways[stoppedIndex].Kill()
	var violation error
	for index, start := 0, time.Now(); violation == nil && time.Since(start) < e2e.ConditionTimeout; index++ {
		err := unrelated.Mkdir(fmt.Sprint(directories[liveIndex], "/", index))
		if errors.Is(err, syscall.EIO) {
			violation = fmt.Errorf("mkdir on a healthy shard: %w", err)
		}
		time.Sleep(e2e.PollInterval)
	}
	f.WaitUntil(func() error { return f.Hosts[0].WriteFile(directories[liveIndex]+"/lockless", []byte("saved")) })
	devclustertest.ExpectViolation(t, "lock on a stopped shard", violation)
	require.NoError(t, f.Cluster.Gateways[stoppedIndex].Restart(t.Context()))
}

package test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

const defaultShardCount = 12

// getPlacements returns the placement of each shard, once each gateway leads its share of them. A late start of the store
// impairs the gateways, so the leaders can differ from those of the initial layout.
func (f *fixture) getPlacements() (placements []membership.Placement) {
	credentials, err := pki.LoadCredentials(f.cluster.Hosts[0].TLSDirectory)
	require.NoError(f.t, err)
	router := membership.NewRouter(f.cluster.Info.GetGatewayAddresses(), credentials, nil)
	defer router.Close()
	f.waitUntil(func() error {
		if err := router.RefreshTopology(f.t.Context()); err != nil {
			return err
		}
		topology, leaderCounts := router.Topology(), map[int]int{}
		placements = topology.Shards
		for _, shard := range placements {
			leaderCounts[int(shard.Leader)]++
		}
		for _, gateway := range f.cluster.Info.Gateways {
			if count := leaderCounts[gateway.ID]; count < defaultShardCount/len(topology.Members) {
				return fmt.Errorf("the topology gives gateway %d only %d shards", gateway.ID, count)
			}
			if err := checkLeaderCount(gateway.DebugAddress, leaderCounts[gateway.ID]); err != nil {
				return err
			}
		}
		return nil
	})
	return placements
}

func checkLeaderCount(debugAddress string, expected int) error {
	return checkMetric(debugAddress, "duplexfs_shards_led", expected)
}

func checkMetric(debugAddress, name string, expected int) error {
	response, err := http.Get("http://" + debugAddress + "/metrics")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	if line := fmt.Sprintln(name, expected); !strings.Contains(string(metrics), line) {
		return fmt.Errorf("the metrics at %s lack %q", debugAddress, line)
	}
	return err
}

// createLedDirectories returns a directory for each gateway, on a shard that it leads.
func (f *fixture) createLedDirectories() (names []string) {
	placements := f.getPlacements()
	for index := 0; len(names) < len(f.cluster.Gateways); index++ {
		name := fmt.Sprint("d", index)
		if int(placements[model.GetPrefixShard(f.directory+"/"+name+"/", defaultShardCount)].Leader) == len(names)+1 {
			require.NoError(f.t, f.hosts[0].Mkdir(name))
			names = append(names, name)
		}
	}
	return names
}

// cutLink drops the traffic between the first two gateways.
func (f *fixture) cutLink() (restore func()) {
	peers := f.cluster.Gateways[1:2]
	require.NoError(f.t, f.cluster.Gateways[0].SetBlockedPeers(f.t.Context(), peers, peers))
	return func() { require.NoError(f.t, f.cluster.Gateways[0].SetBlockedPeers(f.t.Context(), nil, nil)) }
}

// acquireExpiredLocks requires that the locks of hosts that were just killed are free within the default
// lease plus 2 s. It counts polls instead of time, so the delays of a loaded machine do not count.
func (f *fixture) acquireExpiredLocks(locks ...*fileagent.File) {
	const maxRefusalCount = int(12 * time.Second / pollInterval)
	refusalCount := 0
	f.waitUntil(func() (err error) {
		for _, lock := range locks {
			err = errors.Join(err, lock.Lock(nonBlockingFlock))
		}
		if err != nil {
			refusalCount++
			require.ErrorIs(f.t, err, syscall.EWOULDBLOCK)
			require.LessOrEqual(f.t, refusalCount, maxRefusalCount, "polls of %v that found a lock still held", pollInterval)
		}
		return err
	})
	f.t.Logf("the locks were free after %d polls", refusalCount)
}

func TestFailedRenameDoesNotOutliveItsLock(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Hosts: 1, GatewayArgs: longLease})
	holder, directories := f.addHostWithShortTimeout(), f.createLedDirectories()
	source, target, lockPath := directories[0]+"/new", directories[1]+"/doc", directories[2]+"/lock"
	for _, path := range []string{source, target, lockPath} {
		f.hosts[0].writeFile(path, "old")
	}
	lock := holder.openFile(lockPath, os.O_RDWR)
	f.waitUntil(func() error { return lock.Lock(exclusiveFlock) })

	successorLock, document := f.hosts[0].openFile(lockPath, os.O_RDWR), f.hosts[0].openFile(target, os.O_RDWR)

	restoreLink := f.cutLink()
	require.ErrorIs(t, holder.Rename(source, target), syscall.EIO)
	f.waitUntil(func() error { return lock.Unlock(exclusiveFlock) })
	require.NoError(t, errors.Join(successorLock.Lock(exclusiveFlock), document.WriteAll([]byte("successor")), document.Close()))
	restoreLink()
	f.waitForTree(tree{source: "old", target: "successor", lockPath: "old"})
}

func TestCutLinkHoldsNeitherLockNorRenameOfKilledHost(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Hosts: 4}) // Three holders, because the home of a lease is random.
	// The start of a mount can outlast the gateway's lease on the source's path, which the rename would then wait for.
	observer := f.addHostWithShortTimeout()
	holder, successor, directories := f.hosts[0], f.hosts[3], f.createLedDirectories()
	source, target := directories[0]+"/new", directories[1]+"/doc"
	holder.writeFile(source, "old")
	holder.writeFile(target, "old")
	expected := tree{source: "old", target: "successor"}
	var locks []*fileagent.File
	for index, directory := range directories {
		expected[directory+"/lock"] = "lock"
		holder.writeFile(directory+"/lock", "lock")
		require.NoError(t, f.hosts[index].openFile(directory+"/lock", os.O_RDWR).Lock(exclusiveFlock))
		locks = append(locks, successor.openFile(directory+"/lock", os.O_RDONLY))
	}
	document := successor.openFile(target, os.O_RDWR)

	restoreLink := f.cutLink()
	renameResult := make(chan error, 1)
	go func() { renameResult <- holder.Rename(source, target) }()
	f.waitUntil(func() error {
		if _, err := observer.Stat(source); !errors.Is(err, syscall.EIO) {
			return errors.New("the rename has not made its source busy")
		}
		return nil
	})
	for _, host := range f.cluster.Hosts[:3] {
		host.Kill()
	}
	require.Error(t, <-renameResult)
	f.acquireExpiredLocks(locks...)
	require.NoError(t, errors.Join(document.WriteAll([]byte("successor")), document.Close()))
	restoreLink()
	f.hosts = f.hosts[3:]
	f.waitForTree(expected)
}

// The home of any of the three leases can be among the shards that are down.
func TestLocksExpireAndRenewWhileOtherShardsAreDown(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Hosts: 3, GatewayArgs: []string{"--replicas=1"}})
	directories := f.createLedDirectories()
	source, directory := directories[0]+"/live", directories[2]
	f.hosts[0].writeFile(directory+"/killed", "lock")
	f.hosts[1].writeFile(source, "lock")
	require.NoError(t, f.hosts[1].openFile(source, os.O_RDWR).Lock(exclusiveFlock))
	require.NoError(t, f.hosts[2].Rename(source, directory+"/live")) // The old shard stops before it can tell the holder.
	killed, live := f.hosts[2].openFile(directory+"/killed", os.O_RDONLY), f.hosts[2].openFile(directory+"/live", os.O_RDONLY)
	require.NoError(t, f.hosts[0].openFile(directory+"/killed", os.O_RDWR).Lock(exclusiveFlock))

	f.cluster.Gateways[0].Kill()
	f.cluster.Hosts[0].Kill()
	f.acquireExpiredLocks(killed)
	require.ErrorIs(t, live.Lock(nonBlockingFlock), syscall.EWOULDBLOCK)
}

func TestLockStaysUntilFailedCloseOfAnotherProcessIsSaved(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Hosts: 1, GatewayArgs: longLease})
	holder, directories := f.addHostWithShortTimeout(), f.createLedDirectories()
	mount, path, lockPath := f.cluster.Hosts[1], directories[0]+"/doc", directories[2]+"/lock"
	f.hosts[0].writeFile(path, "old")
	f.hosts[0].writeFile(lockPath, "old")
	lock, successorLock := holder.openFile(lockPath, os.O_RDONLY), f.hosts[0].openFile(lockPath, os.O_RDONLY)
	f.waitUntil(func() error { return lock.Lock(exclusiveFlock) })
	document := f.startProcessOnMount(mount.MountPath).startWrite(path, os.O_WRONLY, "new")

	require.NoError(t, mount.SetBlockedPeers(t.Context(), f.cluster.Gateways[:1], f.cluster.Gateways[:1]))
	require.ErrorIs(t, document.Close(), syscall.EIO)
	require.ErrorIs(t, lock.Unlock(exclusiveFlock), syscall.EIO)
	require.NoError(t, lock.Close())
	require.ErrorIs(t, successorLock.Lock(nonBlockingFlock), syscall.EWOULDBLOCK)
	require.NoError(t, errors.Join(mount.SetBlockedPeers(t.Context(), nil, nil), successorLock.Lock(exclusiveFlock)))
	f.hosts[0].requireContent(path, "new")
}

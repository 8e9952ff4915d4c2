package locks

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

// acquireExpiredLocks requires that the locks of hosts that were just killed are free within the default
// lease plus 2 s. It counts polls instead of time, so the delays of a loaded machine do not count.
func acquireExpiredLocks(f *e2e.Fixture, locks ...*fileagent.File) {
	const maxRefusalCount = int(12 * time.Second / e2e.PollInterval)
	refusalCount := 0
	f.WaitUntil(func() (err error) {
		for _, lock := range locks {
			err = errors.Join(err, lock.Lock(e2e.NonBlockingFlock))
		}
		if err != nil {
			refusalCount++
			require.ErrorIs(f.T, err, syscall.EWOULDBLOCK)
			require.LessOrEqual(f.T, refusalCount, maxRefusalCount, "polls of %v that found a lock still held", e2e.PollInterval)
		}
		return err
	})
	f.T.Logf("the locks were free after %d polls", refusalCount)
}

func TestFailedRenameDoesNotOutliveItsLock(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1, GatewayArgs: e2e.LongLease})
	holder, directories := f.AddHostWithShortTimeout(), f.CreateLedDirectories()
	source, target, lockPath := directories[0]+"/new", directories[1]+"/doc", directories[2]+"/lock"
	for _, path := range []string{source, target, lockPath} {
		f.Hosts[0].MustWriteFile(path, "old")
	}
	lock := holder.OpenFile(lockPath, os.O_RDWR)
	f.WaitUntil(func() error { return lock.Lock(e2e.ExclusiveFlock) })

	successorLock, document := f.Hosts[0].OpenFile(lockPath, os.O_RDWR), f.Hosts[0].OpenFile(target, os.O_RDWR)

	restoreLink := f.CutLink()
	require.ErrorIs(t, holder.Rename(source, target), syscall.EIO)
	f.WaitUntil(func() error { return lock.Unlock(e2e.ExclusiveFlock) })
	require.NoError(t,
		errors.Join(successorLock.Lock(e2e.ExclusiveFlock), document.WriteAll([]byte("successor")), document.Close()))
	restoreLink()
	f.WaitForTree(e2e.Tree{source: "old", target: "successor", lockPath: "old"})
}

func TestCutLinkHoldsNeitherLockNorRenameOfKilledHost(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 4}) // Three holders, because the home of a lease is random.
	// The start of a mount can outlast the gateway's lease on the source's path, which the rename would then wait for.
	observer := f.AddHostWithShortTimeout()
	holder, successor, directories := f.Hosts[0], f.Hosts[3], f.CreateLedDirectories()
	source, target := directories[0]+"/new", directories[1]+"/doc"
	holder.MustWriteFile(source, "old")
	holder.MustWriteFile(target, "old")
	expected := e2e.Tree{source: "old", target: "successor"}
	var locks []*fileagent.File
	for index, directory := range directories {
		expected[directory+"/lock"] = "lock"
		holder.MustWriteFile(directory+"/lock", "lock")
		require.NoError(t, f.Hosts[index].OpenFile(directory+"/lock", os.O_RDWR).Lock(e2e.ExclusiveFlock))
		locks = append(locks, successor.OpenFile(directory+"/lock", os.O_RDONLY))
	}
	document := successor.OpenFile(target, os.O_RDWR)
	f.WaitForObject(target, "old") // The check of an absent key would wait for the target's shard.

	restoreLink := f.CutLink()
	renameResult := make(chan error, 1)
	go func() { renameResult <- holder.Rename(source, target) }()
	f.WaitUntil(func() error {
		if _, err := observer.Stat(source); !errors.Is(err, syscall.EIO) {
			return errors.New("the rename has not made its source busy")
		}
		return nil
	})
	for _, host := range f.Cluster.Hosts[:3] {
		host.Kill()
	}
	require.Error(t, <-renameResult)
	acquireExpiredLocks(f, locks...)
	require.NoError(t, errors.Join(document.WriteAll([]byte("successor")), document.Close()))
	restoreLink()
	f.Hosts = f.Hosts[3:]
	f.WaitForTree(expected)
}

// The home of any of the three leases can be among the shards that are down.
func TestLocksExpireAndRenewWhileOtherShardsAreDown(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 3, GatewayArgs: []string{"--replicas=1"}})
	directories := f.CreateLedDirectories()
	source, directory := directories[0]+"/live", directories[2]
	f.Hosts[0].MustWriteFile(directory+"/killed", "lock")
	f.Hosts[1].MustWriteFile(source, "lock")
	require.NoError(t, f.Hosts[1].OpenFile(source, os.O_RDWR).Lock(e2e.ExclusiveFlock))
	require.NoError(t, f.Hosts[2].Rename(source, directory+"/live")) // The old shard stops before it can tell the holder.
	killed := f.Hosts[2].OpenFile(directory+"/killed", os.O_RDONLY)
	live := f.Hosts[2].OpenFile(directory+"/live", os.O_RDONLY)
	require.NoError(t, f.Hosts[0].OpenFile(directory+"/killed", os.O_RDWR).Lock(e2e.ExclusiveFlock))

	f.Cluster.Gateways[0].Kill()
	f.Cluster.Hosts[0].Kill()
	acquireExpiredLocks(f, killed)
	require.ErrorIs(t, live.Lock(e2e.NonBlockingFlock), syscall.EWOULDBLOCK)
}

func TestLockStaysUntilFailedCloseOfAnotherProcessIsSaved(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1, GatewayArgs: e2e.LongLease})
	holder, directories := f.AddHostWithShortTimeout(), f.CreateLedDirectories()
	mount, path, lockPath := f.Cluster.Hosts[1], directories[0]+"/doc", directories[2]+"/lock"
	f.Hosts[0].MustWriteFile(path, "old")
	f.Hosts[0].MustWriteFile(lockPath, "old")
	lock, successorLock := holder.OpenFile(lockPath, os.O_RDONLY), f.Hosts[0].OpenFile(lockPath, os.O_RDONLY)
	f.WaitUntil(func() error { return lock.Lock(e2e.ExclusiveFlock) })
	document := f.StartProcessOnMount(mount.MountPath).StartWrite(path, os.O_WRONLY, "new")

	require.NoError(t, mount.SetBlockedPeers(t.Context(), f.Cluster.Gateways[:1], f.Cluster.Gateways[:1]))
	require.ErrorIs(t, document.Close(), syscall.EIO)
	require.ErrorIs(t, lock.Unlock(e2e.ExclusiveFlock), syscall.EIO)
	require.NoError(t, lock.Close())
	require.ErrorIs(t, successorLock.Lock(e2e.NonBlockingFlock), syscall.EWOULDBLOCK)
	require.NoError(t, errors.Join(mount.SetBlockedPeers(t.Context(), nil, nil), successorLock.Lock(e2e.ExclusiveFlock)))
	f.Hosts[0].RequireContent(path, "new")
}

// The isolated leader still has its read lease, so it grants the lock, but it cannot commit the unlock.
func TestLockPassesOnOnceWhenItsUnlockIsLostInALeaderChange(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 2, GatewayArgs: e2e.LongLease})
	path := f.CreateLedDirectories()[0] + "/doc"
	f.Hosts[0].MustWriteFile(path, "old")
	first, second := f.Hosts[0].OpenFile(path, os.O_RDWR), f.Hosts[1].OpenFile(path, os.O_RDWR)
	require.NoError(t, errors.Join(first.Lock(e2e.ExclusiveFlock), first.WriteAll([]byte("new")), first.Sync()))
	granted := queueLock(f, second, path)

	followers := f.Cluster.Gateways[1:]
	require.NoError(t, f.Cluster.Gateways[0].SetBlockedPeers(t.Context(), followers, followers))
	require.NoError(t, errors.Join(first.Unlock(e2e.ExclusiveFlock), <-granted))
	require.ErrorIs(t, first.Lock(e2e.NonBlockingFlock), syscall.EWOULDBLOCK)
	e2e.RequireHandleContent(t, second, "new")
	require.NoError(t, errors.Join(second.Unlock(e2e.ExclusiveFlock), first.Lock(e2e.NonBlockingFlock)))
}

// queueLock returns once file waits for its lock behind one holder.
func queueLock(f *e2e.Fixture, file *fileagent.File, path string) <-chan error {
	granted := make(chan error, 1)
	go func() { granted <- file.Lock(e2e.ExclusiveFlock) }()
	f.WaitUntil(func() error {
		if strings.Count(f.RunTool("locks", "list"), path) < 2 {
			return errors.New("the lock request is not queued")
		}
		return nil
	})
	return granted
}

func TestNextHolderSeesALocklessSaveBetweenFsyncAndUnlock(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 3, RoundTrip: time.Millisecond})
	f.Hosts[0].MustWriteFile("doc", "old")
	holder, next := f.Hosts[0].OpenFile("doc", os.O_RDWR), f.Hosts[1].OpenFile("doc", os.O_RDWR)
	require.NoError(t, holder.Lock(e2e.ExclusiveFlock))
	for round, suffix := 0, ""; round < 20; round++ {
		granted, content := queueLock(f, next, "/doc"), fmt.Sprintf("%03d", round)
		appender := f.Hosts[2].OpenFile("doc", os.O_WRONLY|os.O_APPEND)
		require.NoError(t, errors.Join(holder.WriteRange(0, []byte(content)), holder.Sync()))
		if round%2 == 1 {
			suffix += "+"
			require.NoError(t, appender.WriteAll([]byte("+")))
			require.NoError(t, appender.Sync())
		}
		require.NoError(t, errors.Join(holder.Unlock(e2e.ExclusiveFlock), <-granted, appender.Close()))
		e2e.RequireHandleContent(t, next, content+suffix)
		holder, next = next, holder
	}
}

package test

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
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

// The isolated leader still has its read lease, so it grants the lock, but it cannot commit the unlock.
func TestLockPassesOnOnceWhenItsUnlockIsLostInALeaderChange(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Hosts: 2, GatewayArgs: longLease})
	path := f.createLedDirectories()[0] + "/doc"
	f.hosts[0].writeFile(path, "old")
	first, second := f.hosts[0].openFile(path, os.O_RDWR), f.hosts[1].openFile(path, os.O_RDWR)
	require.NoError(t, errors.Join(first.Lock(exclusiveFlock), first.WriteAll([]byte("new")), first.Sync()))
	granted := f.queueLock(second, path)

	followers := f.cluster.Gateways[1:]
	require.NoError(t, f.cluster.Gateways[0].SetBlockedPeers(t.Context(), followers, followers))
	require.NoError(t, errors.Join(first.Unlock(exclusiveFlock), <-granted))
	require.ErrorIs(t, first.Lock(nonBlockingFlock), syscall.EWOULDBLOCK)
	requireHandleContent(t, second, "new")
	require.NoError(t, errors.Join(second.Unlock(exclusiveFlock), first.Lock(nonBlockingFlock)))
}

// queueLock returns once file waits for its lock behind one holder.
func (f *fixture) queueLock(file *fileagent.File, path string) <-chan error {
	granted := make(chan error, 1)
	go func() { granted <- file.Lock(exclusiveFlock) }()
	f.waitUntil(func() error {
		if strings.Count(f.runTool("locks", "list"), path) < 2 {
			return errors.New("the lock request is not queued")
		}
		return nil
	})
	return granted
}

func TestNextHolderSeesALocklessSaveBetweenFsyncAndUnlock(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Hosts: 3, RoundTrip: time.Millisecond})
	f.hosts[0].writeFile("doc", "old")
	holder, next := f.hosts[0].openFile("doc", os.O_RDWR), f.hosts[1].openFile("doc", os.O_RDWR)
	require.NoError(t, holder.Lock(exclusiveFlock))
	for round, suffix := 0, ""; round < 20; round++ {
		granted, content := f.queueLock(next, "/doc"), fmt.Sprintf("%03d", round)
		appender := f.hosts[2].openFile("doc", os.O_WRONLY|os.O_APPEND)
		require.NoError(t, errors.Join(holder.WriteRange(0, []byte(content)), holder.Sync()))
		if round%2 == 1 {
			suffix += "+"
			require.NoError(t, appender.WriteAll([]byte("+")))
			require.NoError(t, appender.Sync())
		}
		require.NoError(t, errors.Join(holder.Unlock(exclusiveFlock), <-granted, appender.Close()))
		requireHandleContent(t, next, content+suffix)
		holder, next = next, holder
	}
}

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

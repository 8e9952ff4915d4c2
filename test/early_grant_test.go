package test

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// The isolated leader still has its read lease, so it grants the lock, but it cannot commit the unlock.
func TestLockPassesOnOnceWhenItsUnlockIsLostInALeaderChange(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Hosts: 2, GatewayArgs: longLease})
	path := f.createLedDirectories(3)[0] + "/doc"
	f.hosts[0].writeFile(path, "old")
	first, second := f.hosts[0].openFile(path, os.O_RDWR), f.hosts[1].openFile(path, os.O_RDWR)
	require.NoError(t, errors.Join(first.Lock(exclusiveFlock), first.WriteAll([]byte("new")), first.Sync()))
	granted := make(chan error, 1)
	go func() { granted <- second.Lock(exclusiveFlock) }()
	f.waitUntil(func() error {
		if strings.Count(f.runTool("locks", "list"), path) < 2 {
			return errors.New("the second lock request is not queued")
		}
		return nil
	})

	followers := f.cluster.Gateways[1:]
	require.NoError(t, f.cluster.Gateways[0].SetBlockedPeers(t.Context(), followers, followers))
	require.NoError(t, errors.Join(first.Unlock(exclusiveFlock), <-granted))
	require.ErrorIs(t, first.Lock(nonBlockingFlock), syscall.EWOULDBLOCK)
	requireHandleContent(t, second, "new")
	require.NoError(t, errors.Join(second.Unlock(exclusiveFlock), first.Lock(nonBlockingFlock)))
}

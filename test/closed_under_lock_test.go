package test

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestLockStaysUntilTruncationOfAnotherProcessIsPublished(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Hosts: 1, GatewayArgs: longLease})
	holder, directories := f.addHostWithShortTimeout(), f.createLedDirectories()
	successor, mount, path, lockPath := f.hosts[0], f.cluster.Hosts[1], directories[0]+"/doc", directories[2]+"/lock"
	successor.writeFile(path, "old")
	successor.writeFile(lockPath, "old")
	lock, successorLock := holder.openFile(lockPath, os.O_RDONLY), successor.openFile(lockPath, os.O_RDONLY)
	f.waitUntil(func() error { return lock.Lock(exclusiveFlock) })
	f.hosts[0] = holder
	// The first close makes the truncation durable, so the last one returns without a request.
	truncation := f.startSuspendedScript("exec 3> " + path + " 4>&3 4>&-; suspend")

	require.NoError(t, mount.SetBlockedPeers(t.Context(), f.cluster.Gateways[:1], f.cluster.Gateways[:1]))
	require.NoError(t, truncation.finishScript())
	require.ErrorIs(t, lock.Unlock(exclusiveFlock), syscall.EIO)
	require.ErrorIs(t, successorLock.Lock(nonBlockingFlock), syscall.EWOULDBLOCK)
	require.NoError(t, errors.Join(lock.Close(), mount.SetBlockedPeers(t.Context(), nil, nil), successorLock.Lock(exclusiveFlock)))
	successor.requireContent(path, "")
}

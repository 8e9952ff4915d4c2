package locks

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestLockStaysUntilTruncationOfAnotherProcessIsPublished(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1, GatewayArgs: e2e.LongLease})
	holder, directories := f.AddHostWithShortTimeout(), f.CreateLedDirectories()
	successor, mount, path, lockPath := f.Hosts[0], f.Cluster.Hosts[1], directories[0]+"/doc", directories[2]+"/lock"
	successor.MustWriteFile(path, "old")
	successor.MustWriteFile(lockPath, "old")
	lock, successorLock := holder.OpenFile(lockPath, os.O_RDONLY), successor.OpenFile(lockPath, os.O_RDONLY)
	f.WaitUntil(func() error { return lock.Lock(e2e.ExclusiveFlock) })
	f.Hosts[0] = holder
	// The first close makes the truncation durable, so the last one returns without a request.
	truncation := f.StartSuspendedScript("exec 3> " + path + " 4>&3 4>&-; suspend")

	require.NoError(t, mount.SetBlockedPeers(t.Context(), f.Cluster.Gateways[:1], f.Cluster.Gateways[:1]))
	require.NoError(t, truncation.FinishScript())
	require.ErrorIs(t, lock.Unlock(e2e.ExclusiveFlock), syscall.EIO)
	require.ErrorIs(t, successorLock.Lock(e2e.NonBlockingFlock), syscall.EWOULDBLOCK)
	require.NoError(t,
		errors.Join(lock.Close(), mount.SetBlockedPeers(t.Context(), nil, nil), successorLock.Lock(e2e.ExclusiveFlock)))
	successor.RequireContent(path, "")
}

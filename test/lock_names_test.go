package test

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func (f *fixture) waitForAbsence(host int, path string) {
	f.t.Helper()
	f.waitUntil(func() error {
		if _, err := f.hosts[host].Stat(path); !errors.Is(err, syscall.ENOENT) {
			return errors.Join(errors.New(path+" exists"), err)
		}
		return nil
	})
}

func TestLockStaysWithExclusiveNameAfterItsCreatorDies(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 3})
	require.NoError(t, f.hosts[0].openFile("job.lock", exclusiveCreateFlags).Lock(exclusiveFlock))
	standby := f.hosts[1].openFile("job.lock", os.O_RDWR)
	f.hosts[1].writeFile("other", "keeps the directory")
	f.cluster.Hosts[0].Kill()
	f.waitForAbsence(1, "job.lock")
	f.waitUntil(func() error { return standby.Lock(nonBlockingFlock) })
	require.ErrorIs(t, f.hosts[2].openFile("job.lock", os.O_RDWR|os.O_CREATE).Lock(nonBlockingFlock), syscall.EWOULDBLOCK)
}

func TestLockOfOldDescriptorAfterObjectDeleteIsExclusiveOrFails(t *testing.T) {
	f := useSharedCluster(t)
	for _, name := range []string{"locked", "never-locked", "unlinked"} {
		f.importObject(name, "old")
	}
	locked, neverLocked, unlinked := f.hosts[0].openFile("locked", os.O_RDWR), f.hosts[0].openFile("never-locked", os.O_RDWR), f.hosts[0].openFile("unlinked", os.O_RDWR)
	require.NoError(t, errors.Join(locked.Lock(exclusiveFlock), locked.Unlock(exclusiveFlock)))
	for _, name := range []string{"locked", "never-locked"} {
		f.deleteObject(name)
		f.waitForAbsence(1, name)
		f.importObject(name, "new")
	}
	require.NoError(t, f.hosts[1].Unlink("unlinked"))

	require.NoError(t, errors.Join(locked.Lock(exclusiveFlock), unlinked.Lock(exclusiveFlock)))
	require.ErrorIs(t, f.hosts[1].openFile("locked", os.O_RDWR).Lock(nonBlockingFlock), syscall.EWOULDBLOCK)
	requireHandleContent(t, locked, "new")
	require.ErrorIs(t, neverLocked.Lock(exclusiveFlock), syscall.EIO)
}

func TestPrefixHostUnlocksFileThatWasMovedOut(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: longLease})
	f.hosts[0].runScript("mkdir inside outside; printf body > inside/doc")
	mount, err := f.cluster.AddRestrictedHost(t.Context(), pki.Identity{Prefix: f.directory + "/inside/"})
	require.NoError(t, err)
	file, err := f.hosts[0].Open(mount.MountPath+"/doc", os.O_RDONLY)
	require.NoError(t, errors.Join(err, file.Lock(exclusiveFlock), f.hosts[0].Rename("inside/doc", "outside/doc")))
	require.NoError(t, file.Unlock(exclusiveFlock))
	require.NoError(t, f.hosts[0].openFile("outside/doc", os.O_RDWR).Lock(nonBlockingFlock))
}

package test

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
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

func TestLockOfOldDescriptorFailsAfterExclusiveCreatorDies(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 3})
	require.NoError(t, f.hosts[0].openFile("job.lock", exclusiveCreateFlags).Lock(exclusiveFlock))
	standby := f.hosts[1].openFile("job.lock", os.O_RDWR)
	f.hosts[1].writeFile("other", "keeps the directory")
	f.cluster.Hosts[0].Kill()
	f.waitForAbsence(1, "job.lock")
	f.waitUntil(func() error {
		if err := standby.Lock(nonBlockingFlock); !errors.Is(err, syscall.EIO) {
			return errors.Join(errors.New("expected EIO from the lock of the old descriptor"), err)
		}
		return nil
	})
	require.NoError(t, f.hosts[2].openFile("job.lock", os.O_RDWR|os.O_CREATE).Lock(nonBlockingFlock))
	require.ErrorIs(t, standby.Lock(nonBlockingFlock), syscall.EIO)
}

func TestLockOfOldDescriptorFailsAfterObjectDelete(t *testing.T) {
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

	require.NoError(t, unlinked.Lock(exclusiveFlock))
	require.ErrorIs(t, locked.Lock(exclusiveFlock), syscall.EIO)
	requireHandleContent(t, locked, "old")
	require.ErrorIs(t, neverLocked.Lock(exclusiveFlock), syscall.EIO)
}

func TestOldDescriptorDoesNotReachPrivateFileAtItsName(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	names := []string{"deleted", "deleted-same-host", "suspended"}
	f.importObject(names[0], "old")
	f.importObject(names[1], "old")
	f.hosts[1].writeFile("other", "other")
	deleted, sameHost := f.hosts[1].openFile(names[0], os.O_RDWR), f.hosts[1].openFile(names[1], os.O_RDWR)
	require.NoError(t, errors.Join(deleted.Lock(exclusiveFlock), sameHost.Lock(exclusiveFlock)))
	suspended := f.hosts[0].openFile(names[2], os.O_RDWR|os.O_CREATE)
	f.deleteObject(names[0])
	f.deleteObject(names[1])
	f.expireLease(func() {
		for _, name := range names {
			f.waitForAbsence(1, name)
		}
		f.hosts[1].runScript("umask 077; printf secret | tee suspended > deleted-same-host")
	})
	f.hosts[0].runScript("set -o noclobber; printf secret > deleted")

	require.ErrorIs(t, f.hosts[0].openFile(names[0], os.O_RDWR).Lock(nonBlockingFlock), syscall.EWOULDBLOCK)
	for file, expected := range map[*fileagent.File]string{deleted: "old", sameHost: "old", suspended: ""} {
		for range 2 { // The second lock follows a conflict.
			require.NoError(t, file.Unlock(exclusiveFlock))
			require.ErrorIs(t, file.Lock(exclusiveFlock), syscall.EIO)
			requireHandleContent(t, file, expected)
			expected = "XXX"
			require.NoError(t, errors.Join(file.WriteRange(0, []byte(expected)), file.Sync()))
		}
	}
	expected := tree{"other": "other"}
	for _, name := range names {
		expected[name], expected[name+".conflict"] = "secret", "XXX"
	}
	f.waitForTree(expected)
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

func TestPutOnHardLinkLeavesTheLockWithItsName(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("doc", "base")
	file := f.hosts[0].openFile("doc", os.O_RDWR)
	f.hosts[1].runScript("ln doc doc.bak")
	f.waitForObject("doc.bak", "base")
	f.hosts[0].runScript("stat doc.bak")
	require.NoError(t, file.Lock(exclusiveFlock))
	f.importObject("doc", "object")
	require.ErrorIs(t, f.hosts[1].openFile("doc", os.O_RDWR).Lock(nonBlockingFlock), syscall.EWOULDBLOCK)
	require.NoError(t, errors.Join(file.WriteAll([]byte("EDIT")), file.Close()))
	f.waitForTree(tree{"doc": "object", "doc.conflict": "EDIT", "doc.bak": "base"})
}

func TestPutOnLockedHardLinkDuringExportOfTheOtherName(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("doc", "base")
	require.NoError(t, f.hosts[0].openFile("doc", os.O_RDONLY).Lock(exclusiveFlock))
	release := f.holdExports("other")
	f.hosts[1].runScript("ln doc other")
	f.waitForHeldRequests(true)
	f.importObject("doc", "object")
	release()
	f.waitForTree(tree{"doc": "object", "other": "base"})
	f.hosts[1].runScript("printf edit >> other")
	f.waitForTree(tree{"doc": "object", "other": "baseedit"})
	require.ErrorIs(t, f.hosts[1].openFile("doc", os.O_RDWR).Lock(nonBlockingFlock), syscall.EWOULDBLOCK)
}

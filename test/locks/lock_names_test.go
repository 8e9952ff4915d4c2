package locks

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func TestLockOfOldDescriptorFailsAfterExclusiveCreatorDies(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 3})
	require.NoError(t, f.Hosts[0].OpenFile("job.lock", e2e.ExclusiveCreateFlags).Lock(e2e.ExclusiveFlock))
	standby := f.Hosts[1].OpenFile("job.lock", os.O_RDWR)
	f.Hosts[1].MustWriteFile("other", "keeps the directory")
	f.Cluster.Hosts[0].Kill()
	f.WaitForAbsence(1, "job.lock")
	f.WaitUntil(func() error {
		if err := standby.Lock(e2e.NonBlockingFlock); !errors.Is(err, syscall.EIO) {
			return errors.Join(errors.New("expected EIO from the lock of the old descriptor"), err)
		}
		return nil
	})
	require.NoError(t, f.Hosts[2].OpenFile("job.lock", os.O_RDWR|os.O_CREATE).Lock(e2e.NonBlockingFlock))
	require.ErrorIs(t, standby.Lock(e2e.NonBlockingFlock), syscall.EIO)
}

func TestLockOfOldDescriptorFailsAfterObjectDelete(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	for _, name := range []string{"locked", "never-locked", "unlinked"} {
		f.ImportObject(name, "old")
	}
	locked, neverLocked, unlinked := f.Hosts[0].OpenFile("locked", os.O_RDWR), f.Hosts[0].OpenFile("never-locked",
		os.O_RDWR), f.Hosts[0].OpenFile("unlinked", os.O_RDWR)
	require.NoError(t, errors.Join(locked.Lock(e2e.ExclusiveFlock), locked.Unlock(e2e.ExclusiveFlock)))
	for _, name := range []string{"locked", "never-locked"} {
		f.DeleteObject(name)
		f.WaitForAbsence(1, name)
		f.ImportObject(name, "new")
	}
	require.NoError(t, f.Hosts[1].Unlink("unlinked"))

	require.NoError(t, unlinked.Lock(e2e.ExclusiveFlock))
	require.ErrorIs(t, locked.Lock(e2e.ExclusiveFlock), syscall.EIO)
	e2e.RequireHandleContent(t, locked, "old")
	require.ErrorIs(t, neverLocked.Lock(e2e.ExclusiveFlock), syscall.EIO)
}

func TestOldDescriptorDoesNotReachPrivateFileAtItsName(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	names := []string{"deleted", "deleted-same-host", "suspended"}
	f.ImportObject(names[0], "old")
	f.ImportObject(names[1], "old")
	f.Hosts[1].MustWriteFile("other", "other")
	deleted, sameHost := f.Hosts[1].OpenFile(names[0], os.O_RDWR), f.Hosts[1].OpenFile(names[1], os.O_RDWR)
	require.NoError(t, errors.Join(deleted.Lock(e2e.ExclusiveFlock), sameHost.Lock(e2e.ExclusiveFlock)))
	suspended := f.Hosts[0].OpenFile(names[2], os.O_RDWR|os.O_CREATE)
	f.DeleteObject(names[0])
	f.DeleteObject(names[1])
	f.ExpireLease(func() {
		for _, name := range names {
			f.WaitForAbsence(1, name)
		}
		f.Hosts[1].RunScript("umask 077; printf secret | tee suspended > deleted-same-host")
	})
	f.Hosts[0].RunScript("set -o noclobber; printf secret > deleted")

	require.ErrorIs(t, f.Hosts[0].OpenFile(names[0], os.O_RDWR).Lock(e2e.NonBlockingFlock), syscall.EWOULDBLOCK)
	for file, expected := range map[*fileagent.File]string{deleted: "old", sameHost: "old", suspended: ""} {
		for range 2 { // The second lock follows a conflict.
			require.NoError(t, file.Unlock(e2e.ExclusiveFlock))
			require.ErrorIs(t, file.Lock(e2e.ExclusiveFlock), syscall.EIO)
			e2e.RequireHandleContent(t, file, expected)
			expected = "XXX"
			require.NoError(t, errors.Join(file.WriteRange(0, []byte(expected)), file.Sync()))
		}
	}
	expected := e2e.Tree{"other": "other"}
	for _, name := range names {
		expected[name], expected[name+".conflict"] = "secret", "XXX"
	}
	f.WaitForTree(expected)
}

func TestPrefixHostUnlocksFileThatWasMovedOut(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: e2e.LongLease})
	f.Hosts[0].RunScript("mkdir inside outside; printf body > inside/doc")
	mount, err := f.Cluster.AddRestrictedHost(t.Context(), pki.Identity{Prefix: f.Directory + "/inside/"})
	require.NoError(t, err)
	file, err := f.Hosts[0].Open(mount.MountPath+"/doc", os.O_RDONLY)
	require.NoError(t, errors.Join(err, file.Lock(e2e.ExclusiveFlock), f.Hosts[0].Rename("inside/doc", "outside/doc")))
	require.NoError(t, file.Unlock(e2e.ExclusiveFlock))
	require.NoError(t, f.Hosts[0].OpenFile("outside/doc", os.O_RDWR).Lock(e2e.NonBlockingFlock))
}

func TestPutOnHardLinkLeavesTheLockWithItsName(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("doc", "base")
	file := f.Hosts[0].OpenFile("doc", os.O_RDWR)
	f.Hosts[1].RunScript("ln doc doc.bak")
	f.WaitForObject("doc.bak", "base")
	f.Hosts[0].RunScript("stat doc.bak")
	require.NoError(t, file.Lock(e2e.ExclusiveFlock))
	f.ImportObject("doc", "object")
	require.ErrorIs(t, f.Hosts[1].OpenFile("doc", os.O_RDWR).Lock(e2e.NonBlockingFlock), syscall.EWOULDBLOCK)
	require.NoError(t, errors.Join(file.WriteAll([]byte("EDIT")), file.Close()))
	f.WaitForTree(e2e.Tree{"doc": "object", "doc.conflict": "EDIT", "doc.bak": "base"})
}

func TestPutOnLockedHardLinkDuringExportOfTheOtherName(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("doc", "base")
	require.NoError(t, f.Hosts[0].OpenFile("doc", os.O_RDONLY).Lock(e2e.ExclusiveFlock))
	release := f.HoldExports("other")
	f.Hosts[1].RunScript("ln doc other")
	f.WaitForHeldRequests(true)
	f.ImportObject("doc", "object")
	release()
	f.WaitForTree(e2e.Tree{"doc": "object", "other": "base"})
	f.Hosts[1].RunScript("printf edit >> other")
	f.WaitForTree(e2e.Tree{"doc": "object", "other": "baseedit"})
	require.ErrorIs(t, f.Hosts[1].OpenFile("doc", os.O_RDWR).Lock(e2e.NonBlockingFlock), syscall.EWOULDBLOCK)
}

package nfs

import (
	"os"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The end of one lock must neither publish nor unlock what that lock has not guarded.

func TestLostLockCostsTheOtherFilesOfItsHostNothing(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"removed", "guarded", "rewritten", "lock"} {
		f.writeFile(name, "old content")
	}
	h := f.mountHost(0)
	other := h.startProcess()
	other.runSource(`
		set_user(1001)
		lock = os.open("lock", os.O_RDWR)
		fcntl.flock(lock, fcntl.LOCK_EX)
		rewritten = os.open("rewritten", os.O_WRONLY | os.O_TRUNC)
		os.write(rewritten, b"half")
		os.fsync(rewritten)`)
	h.runSource(`
		set_user(1000)
		removed, guarded = os.open("removed", os.O_RDWR), os.open("guarded", os.O_RDWR)
		fcntl.flock(removed, fcntl.LOCK_EX)
		for descriptor in removed, guarded:
			os.write(descriptor, b"half")
			os.fsync(descriptor)`)
	require.NoError(t, os.Remove(f.getPath("removed")))
	h.SetTarget(f.cluster.Info.NFSAddresses[1])
	other.runSource(`
		os.write(rewritten, b" and the rest")
		os.fsync(rewritten)`)
	f.requireContent("rewritten", "old content")
	f.requireContent("guarded", "old content")
	require.ErrorIs(t, unix.Flock(int(f.openFile("lock").Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EAGAIN)
	h.runSource(`assert_equal(get_errno(write_file, "created", ""), "EIO")`)
	other.runSource(`os.close(rewritten)`)
	f.requireContent("rewritten", "half and the rest")
}

func TestInterruptedUnlockPublishesOnlyWhatItHasGuarded(t *testing.T) {
	for _, editor := range []string{"another user", "the same user before the lock"} {
		t.Run(editor, func(t *testing.T) {
			h := startMovingHost(t)
			if editor == "another user" {
				_, err := h.lock.LockFile(t.Context())
				require.NoError(t, err)
				h.data.Client = h.client.WithUser(1000)
				require.NoError(t, h.data.WriteBytes(t.Context(), []byte("1"), 0))
			} else {
				require.NoError(t, h.data.WriteBytes(t.Context(), []byte("1"), 0))
				_, err := h.lock.LockFile(t.Context())
				require.NoError(t, err)
			}
			h.moveToNextGateway()
			h.requireData("1000")
			h.requireContent("data", "0000")
		})
	}
}

func TestInterruptedUnlockPublishesARewriteOfItsOwnFile(t *testing.T) {
	h := startMovingHost(t)
	_, err := h.data.LockFile(t.Context())
	require.NoError(t, err)
	size := nfsv4.Fattr4{Attrmask: []uint32{1 << nfsv4.FATTR4_SIZE}, AttrVals: make([]byte, 8)}
	truncation := nfsv4.Setattr4args{Stateid: h.data.StateID, ObjAttributes: size}
	_, err = h.data.Call(t.Context(), &nfsv4.NfsArgop4_OP_SETATTR{Opsetattr: truncation})
	require.NoError(t, err)
	require.NoError(t, h.data.WriteBytes(t.Context(), []byte("1"), 0))
	h.moveToNextGateway()
	h.requireContent("data", "1")
}

func TestUnlockDoesNotPublishAFileThatHasALockOfItsOwn(t *testing.T) {
	h := startMovingHost(t)
	stateID, err := h.data.LockFile(t.Context())
	require.NoError(t, err)
	unlock := h.editUnderLock(0)
	unlock()
	h.requireContent("data", "0000")
	h.unlockFile(h.data, stateID)
	h.requireContent("data", "1000")
}

func TestLockThatHasRefreshedItsDescriptorSurvivesATakeover(t *testing.T) {
	f := newFixture(t)
	h := f.mountHost(0)
	f.writeFile("read", "old content")
	f.writeFile("edited", "old content")
	h.runSource(`read, edited = os.open("read", os.O_RDONLY), os.open("edited", os.O_RDWR)`)
	f.writeFile("read", "new")
	f.writeFile("edited", "new")
	h.runSource(`
		fcntl.flock(read, fcntl.LOCK_SH)
		fcntl.flock(edited, fcntl.LOCK_EX)`)
	h.SetTarget(f.cluster.Info.NFSAddresses[1])
	h.runSource(`
		assert_equal(os.pread(read, 20, 0), b"new")
		os.pwrite(edited, b"N", 0)
		fcntl.flock(edited, fcntl.LOCK_UN)`)
	f.requireContent("edited", "New")
}

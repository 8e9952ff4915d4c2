package nfs

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLockCrossesAnImportOnlyIfEachOpenerHasAccess(t *testing.T) {
	f := newFixture(t)
	h := f.mountHost(0)
	other := h.startProcess()
	f.writeFile("own", "public")
	f.writeFile("shared", "public")
	h.runSource(`
		set_user(1000, 60)
		own, shared = os.open("own", os.O_RDWR), os.open("shared", os.O_RDWR)`)
	other.runSource(`
		set_user(1001)
		shared = os.open("shared", os.O_RDWR)`)
	for _, name := range []string{"own", "shared"} {
		require.NoError(t, os.Chown(f.getPath(name), 0, 60))
		require.NoError(t, os.Chmod(f.getPath(name), 0o660))
		f.waitForObject(name, "public")
		f.importObject(name, "secret")
	}
	h.runSource(`
		fcntl.flock(own, fcntl.LOCK_EX)
		assert_equal(os.pread(own, 10, 0), b"secret")
		get_errno(fcntl.flock, shared, fcntl.LOCK_SH)`)
	other.runSource(`
		get_errno(fcntl.flock, shared, fcntl.LOCK_SH)
		assert get_errno(os.pread, shared, 10, 0) or os.pread(shared, 10, 0) == b"public"`)
}

func TestLoserOfARenameCannotReadAPrivateWinner(t *testing.T) {
	f := newFixture(t)
	f.writeFile("report", "previous")
	require.NoError(t, os.Chmod(f.getPath("report"), 0o600))
	f.waitForObject("report", "previous")
	h := f.mountHost(1)
	h.runSource(`
		set_user(1000)
		temporary = os.open("report.new", os.O_RDWR | os.O_CREAT, 0o666)
		os.write(temporary, b"public")
		os.fsync(temporary)`)
	f.importObject("report", "secret")
	h.runSource(`os.rename("report.new", "report")`)
	f.waitForConflictCopy("public")
	f.requireContent("report", "secret")
	h.runSource(`
		get_errno(fcntl.flock, temporary, fcntl.LOCK_SH)
		assert get_errno(os.pread, temporary, 10, 0) or os.pread(temporary, 10, 0) == b"public"
		assert_equal(get_errno(open, "report"), "EACCES")`)
}

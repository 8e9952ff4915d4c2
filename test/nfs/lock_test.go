package nfs

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func (f *fixture) openFile(name string) *os.File {
	f.Helper()
	file, err := os.OpenFile(f.getPath(name), os.O_RDWR, 0)
	require.NoError(f, err)
	f.Cleanup(func() { file.Close() })
	return file
}

func setRangeLock(file *os.File, lockType int16, start, length int64) error {
	return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: lockType, Start: start, Len: length})
}

func TestLocksExcludeFUSEHosts(t *testing.T) {
	f := newFixture(t)
	f.writeFile("file", "0123456789")
	local, holder := f.openFile("file"), f.mountHost(0)
	holder.runSource(`
		file = os.open("file", os.O_RDWR)
		fcntl.lockf(file, fcntl.LOCK_EX, 2, 0)`)
	require.ErrorIs(t, setRangeLock(local, unix.F_RDLCK, 1, 1), unix.EAGAIN)
	require.NoError(t, setRangeLock(local, unix.F_WRLCK, 2, 2))
	holder.runSource(`
		assert_equal(get_errno(fcntl.lockf, file, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, 3), "EAGAIN")
		assert_equal(get_errno(os.lockf, file, os.F_TEST, 4), "EACCES")
		os.write(file, b"ab")
		fcntl.lockf(file, fcntl.LOCK_UN)`)
	f.requireContent("file", "ab23456789")
	require.NoError(t, setRangeLock(local, unix.F_UNLCK, 0, 0))

	require.NoError(t, unix.Flock(int(local.Fd()), unix.LOCK_SH))
	holder.runSource(`
		assert_equal(get_errno(fcntl.flock, file, fcntl.LOCK_EX | fcntl.LOCK_NB), "EAGAIN")
		fcntl.flock(file, fcntl.LOCK_SH)`)
	require.NoError(t, unix.Flock(int(local.Fd()), unix.LOCK_UN))
	holder.runSource(`fcntl.flock(file, fcntl.LOCK_EX)`)
	require.ErrorIs(t, unix.Flock(int(local.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EAGAIN)
	holder.runSource(`fcntl.flock(file, fcntl.LOCK_UN)`)
	require.NoError(t, unix.Flock(int(local.Fd()), unix.LOCK_EX|unix.LOCK_NB))
	require.NoError(t, setRangeLock(local, unix.F_WRLCK, 0, 0))
}

func TestCounterUnderBlockingLocksLosesNoIncrement(t *testing.T) {
	const incrementCount = 15
	f := newFixture(t)
	f.writeFile("counter", "0000")
	source := fmt.Sprintf(`
		counter = os.open("counter", os.O_RDWR)
		for _ in range(%d):
			fcntl.flock(counter, fcntl.LOCK_EX)
			os.pwrite(counter, b"%%04d" %% (int(os.pread(counter, 4, 0)) + 1), 0)
			fcntl.flock(counter, fcntl.LOCK_UN)`, incrementCount)
	first, second := f.mountHost(0), f.mountHost(1)
	awaits := []func() string{first.startSource(source), first.startProcess().startSource(source),
		second.startSource(source)}
	f.runLocalSource("import fcntl, os", source)
	for _, await := range awaits {
		await()
	}
	f.requireContent("counter", fmt.Sprintf("%04d", 4*incrementCount))
	require.Empty(t, f.listConflictCopies())
}

// runLocalSource runs the indented source on the FUSE host.
func (f *fixture) runLocalSource(imports, source string) {
	f.Helper()
	command := exec.CommandContext(f.Context(), "/usr/bin/python3", "-c",
		fmt.Sprintf("%s\nimport os\nos.chdir(%q)\nif True:%s", imports, f.fusePath, source))
	output, err := command.CombinedOutput()
	require.NoError(f, err, "%s", output)
}

func TestUnlockPublishesTheCommittedFilesThatItGuards(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"lock", "earlier", "guarded", "rewritten", "rewritten earlier"} {
		f.writeFile(name, "old")
	}
	f.mountHost(2).runSource(`
		def edit(name, flags=0):
			descriptor = os.open(name, os.O_RDWR | flags)
			os.write(descriptor, b"new")
			os.fsync(descriptor)
		edit("earlier")
		edit("rewritten earlier", os.O_TRUNC)
		lock = os.open("lock", os.O_RDWR)
		fcntl.flock(lock, fcntl.LOCK_EX)
		edit("guarded")
		edit("rewritten", os.O_TRUNC)
		fcntl.flock(lock, fcntl.LOCK_UN)`)
	f.requireContent("guarded", "new")
	f.requireContent("earlier", "old")
	f.requireContent("rewritten", "new")
	f.requireContent("rewritten earlier", "old")
}

func TestSQLiteFromTwoNFSHostsAndOneFUSEHost(t *testing.T) {
	const transactionCount = 10
	f := newFixture(t)
	const connect = `
		import sqlite3
		database = sqlite3.connect("claims.db", timeout=240, isolation_level=None)`
	f.runLocalSource("", connect+`
		database.execute("create table counter as select 0 as value")`)
	source := connect + fmt.Sprintf(`
		for _ in range(%d):
			database.executescript("begin immediate; update counter set value = value + 1; commit")`, transactionCount)
	first, second := f.mountHost(1), f.mountHost(2)
	awaitFirst, awaitSecond := first.startSource(source), second.startSource(source)
	f.runLocalSource("", source)
	awaitFirst()
	awaitSecond()
	result := first.runSource(`
		for query in "select value from counter", "pragma integrity_check":
			print(*database.execute(query).fetchone())`)
	require.Equal(t, []string{fmt.Sprint(3 * transactionCount), "ok"}, strings.Fields(result))
	require.Empty(t, f.listConflictCopies())
}

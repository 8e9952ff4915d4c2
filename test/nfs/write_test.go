package nfs

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFsyncIsDurableAndCloseIsVisible(t *testing.T) {
	f := newFixture(t)
	f.writeFile("report", "previous")
	writer := f.mountHost(0)
	writer.runSource(`
		report = os.open("report", os.O_WRONLY | os.O_TRUNC)
		os.write(report, b"a" * 3000000)
		os.fsync(report)
		assert_equal(read_file("report"), "previous")`)
	f.requireContent("report", "previous")
	writer.runSource(`
		os.write(report, b"end")
		os.close(report)
		assert_equal(read_file("report"), "a" * 3000000 + "end")`)
	f.requireContent("report", strings.Repeat("a", 3_000_000)+"end")
	f.waitForObject("report", strings.Repeat("a", 3_000_000)+"end")
	require.Empty(t, f.listConflictCopies())
}

func TestAppendsArePublishedAtFsync(t *testing.T) {
	f := newFixture(t)
	f.writeFile("log", "start\n")
	writer := f.mountHost(1)
	writer.runSource(`
		read_file("log")
		first, second = (os.open("log", os.O_WRONLY | os.O_APPEND | os.O_CREAT) for _ in range(2))`)
	expected := "start\n"
	for _, descriptor := range []string{"first", "second", "first"} {
		writer.runSource(fmt.Sprintf(`os.write(%s, b"%[1]s\n"); os.fsync(%[1]s)`, descriptor))
		expected += descriptor + "\n"
		f.requireContent("log", expected)
	}
}

func TestConcurrentRewritesOnOneHostDoNotMix(t *testing.T) {
	f := newFixture(t)
	f.writeFile("report", "previous")
	f.mountHost(2).runSource(`
		first, second = (os.open("report", os.O_WRONLY | os.O_CREAT | os.O_TRUNC) for _ in range(2))
		os.write(first, b"the first writer")
		os.write(second, b"second")
		os.close(first)
		os.close(second)`)
	f.requireContent("report", "the first writer")
	f.waitForConflictCopy("second")
}

func TestPutDuringAnEditWinsAndKeepsTheEdit(t *testing.T) {
	f := newFixture(t)
	f.importObject("claim", "aaaaaaaa")
	editor := f.mountHost(0)
	editor.runSource(`
		claim = os.open("claim", os.O_RDWR)
		os.write(claim, b"bb")
		os.fsync(claim)`)
	f.importObject("claim", "object")
	editor.runSource(`
		assert_equal(os.pread(claim, 100, 0), b"bbaaaaaa")
		os.close(claim)
		assert_equal(read_file("claim"), "object")`)
	f.waitForConflictCopy("bbaaaaaa")
	f.waitForObject("claim", "object")
}

func TestNameOperations(t *testing.T) {
	f := newFixture(t)
	f.mountHost(1).runSource(`
		os.makedirs("a/b")
		write_file("a/b/new", "new")
		write_file("old", "old")
		replaced = os.open("old", os.O_RDONLY)
		os.rename("a/b/new", "old")
		assert_equal((read_file("old"), os.read(replaced, 10)), ("new", b"old"))
		os.close(replaced)
		os.link("old", "second")
		assert_equal(os.stat("old").st_nlink, 2)
		os.symlink("old", "symlink")
		os.mkfifo("fifo")
		assert stat.S_ISFIFO(os.stat("fifo").st_mode)
		assert_equal(get_errno(os.open, "old", os.O_CREAT | os.O_EXCL), "EEXIST")
		assert_equal(get_errno(os.rmdir, "a"), "ENOTEMPTY")
		os.rename("a", "renamed")
		os.rmdir("renamed/b")
		os.close(os.open("empty", os.O_CREAT | os.O_EXCL, 0o640))
		os.truncate("second", 2)
		os.utime("empty", (5, 7))
		os.unlink("fifo")
		unlinked = os.open("unlinked", os.O_RDWR | os.O_CREAT)
		os.unlink("unlinked")
		os.write(unlinked, b"scratch")
		os.fsync(unlinked)
		os.posix_fadvise(unlinked, 0, 0, os.POSIX_FADV_DONTNEED)
		assert_equal(os.pread(unlinked, 10, 0), b"scratch")
		assert_equal(sorted(os.listdir()), ["empty", "old", "renamed", "second", "symlink"])
		os.close(unlinked)`)
	f.requireContent("symlink", "ne")
	f.waitForObject("empty", "")
	info, err := os.Stat(f.getPath("empty"))
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o640), info.Mode())
	require.EqualValues(t, 7, info.ModTime().Unix())
}

func TestPermissionsFollowTheUser(t *testing.T) {
	f := newFixture(t)
	mounted := f.mountHost(0)
	mounted.runSource(`
		os.mkdir("shared"); os.chown("shared", 0, 50); os.chmod("shared", 0o3777)
		os.mkdir("private", 0o700)
		write_file("shared/root", "secret"); os.chmod("shared/root", 0o600)
		write_file("program", "code"); os.chmod("program", 0o4777)
		set_user(1000, 60)
		assert_equal(get_errno(open, "shared/root"), "EACCES")
		assert_equal(get_errno(os.listdir, "private"), "EACCES")
		assert_equal(get_errno(os.unlink, "shared/root"), "EPERM")
		assert_equal(get_errno(os.chmod, "shared/root", 0o666), "EPERM")
		own = os.open("shared/own", os.O_WRONLY | os.O_CREAT, 0o400)
		os.write(own, b"written without the permission")
		os.close(own)
		assert_equal((os.stat("shared/own").st_uid, os.stat("shared/own").st_gid), (1000, 50))
		assert_equal(get_errno(os.chown, "shared/own", 0, -1), "EPERM")
		assert_equal(get_errno(os.chown, "shared/own", -1, 70), "EPERM")
		os.chown("shared/own", -1, 60)
		write_file("program", "more", "a")
		assert_equal(os.stat("program").st_mode, 0o100777)`)
	f.requireContent("program", "codemore")
}

func TestWriteOnlyOpenDoesNotJoinAnEditInPlace(t *testing.T) {
	f := newFixture(t)
	f.writeFile("report", "aaaaaaaa")
	f.mountHost(2).runSource(`
		first = os.open("report", os.O_WRONLY)
		os.write(first, b"bbbb")
		os.fsync(first)
		second = os.open("report", os.O_WRONLY)
		os.write(second, b"cc")
		os.close(second)
		assert_equal(read_file("report"), "ccaaaaaa")
		os.close(first)`)
	f.waitForConflictCopy("bbbbaaaa")
	f.requireContent("report", "ccaaaaaa")
}

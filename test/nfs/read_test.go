package nfs

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadsWhatOtherHostsAndTheBucketHave(t *testing.T) {
	f := newFixture(t)
	longName := strings.Repeat("é", 100)
	f.importObject("claims/2027/scan.pdf", strings.Repeat("0123456789", 300_000))
	f.writeFile(longName, "long")
	require.NoError(t, os.Symlink("claims/2027/scan.pdf", f.getPath("link")))
	require.NoError(t, os.Chmod(f.getPath(longName), 0o640))
	require.NoError(t, os.Chtimes(f.getPath(longName), time.Time{}, time.Unix(1e9, 5)))
	f.mountHost(0).runSource(fmt.Sprintf(`
		long_name = %q
		assert_equal(sorted(os.listdir()), ["claims", "link", long_name])
		assert_equal(os.readlink("link"), "claims/2027/scan.pdf")
		assert_equal(read_file("link"), "0123456789" * 300000)
		assert_equal(read_file(long_name), "long")
		found = os.stat(long_name)
		assert_equal((found.st_mode, found.st_size, found.st_mtime_ns, found.st_nlink), (0o100640, 4, 10**18 + 5, 1))
		assert_equal(get_errno(os.stat, "absent"), "ENOENT")
		assert_equal(get_errno(os.stat, b"\xff"), "EINVAL")
		assert_equal(get_errno(os.listdir, long_name), "ENOTDIR")
		assert os.statvfs(".").f_bavail > 0`, longName))
}

func TestListingOfManyPagesSurvivesRemovals(t *testing.T) {
	f := newFixture(t)
	for index := range 150 {
		require.NoError(t, os.Symlink("target", f.getPath(fmt.Sprintf("%0200d", index))))
	}
	f.mountWithOptions(1, "rsize=4096").runSource(`
		assert_equal(sorted(map(int, os.listdir())), list(range(150)))
		removed = []
		for entry in os.scandir():
			os.unlink(entry.name)
			removed.append(int(entry.name))
		assert_equal((sorted(removed), os.listdir()), (list(range(150)), []))`)
}

func TestListingShowsAnotherHostsChangeAtOnce(t *testing.T) {
	f := newFixture(t)
	reader := f.mountHost(2)
	for index := range 5 {
		reader.runSource(fmt.Sprintf(`assert_equal(len(os.listdir()), %d)`, index))
		f.writeFile(fmt.Sprint(index), "content")
	}
}

func TestOpenFileKeepsItsSnapshot(t *testing.T) {
	const size = 3 << 20
	for _, options := range []string{mountOptions, "lookupcache=all", "noac"} {
		t.Run(options, func(t *testing.T) {
			f := newFixture(t)
			f.importObject("scan", strings.Repeat("a", size))
			reader := f.mountWithOptions(0, options)
			reader.runSource(`
				first = os.open("scan", os.O_RDONLY)
				assert_equal(os.read(first, 10), b"a" * 10)`)
			f.importObject("scan", strings.Repeat("b", size/2))
			reader.runSource(`
				second = os.open("scan", os.O_RDONLY)
				assert_equal(os.fstat(first).st_ino, os.fstat(second).st_ino)`)
			f.writeFile("scan", "c")
			reader.runSource(`assert_equal(read_file("scan"), "c")`)
			require.NoError(t, os.Remove(f.getPath("scan")))
			reader.runSource(fmt.Sprintf(`
				assert_equal(get_errno(open, "scan"), "ENOENT")
				assert_equal(open(first).read(), "a" * %d)
				assert_equal(open(second).read(), "b" * %d)`, size-10, size/2))
		})
	}
}

func TestConcurrentReadersNeitherMixNorRegressUnderPuts(t *testing.T) {
	f := newFixture(t)
	makeBody := func(version int) string { return strings.Repeat(fmt.Sprintf("%08d", version), 8000+version%3*4000) }
	f.importObject("scan", makeBody(0))
	ctx, stopPuts := context.WithCancel(t.Context())
	defer stopPuts()
	go func() {
		for version := 1; ctx.Err() == nil; version++ {
			_, _ = f.bucket.PutObject(ctx, "scan", []byte(makeBody(version))) // The readers wait for enough versions.
			time.Sleep(20 * time.Millisecond)
		}
	}()
	mounted := f.mountWithOptions(1, "lookupcache=all,rsize=8192")
	var awaits []func() string
	for range 4 {
		awaits = append(awaits, mounted.startProcess().startSource(`
			versions = [0]
			while len(set(versions)) < 15:
				os.stat("scan")
				content = read_file("scan")
				version = int(content[:8])
				assert_equal(content, content[:8] * (8000 + version % 3 * 4000))
				assert version >= versions[-1], (version, versions)
				versions.append(version)`))
	}
	for _, await := range awaits {
		await()
	}
}

func TestReaderFollowsAppendsAndRenames(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, os.Mkdir(f.getPath("logs"), 0o777))
	f.writeFile("logs/current", "one\n")
	reader := f.mountWithOptions(2, "noac")
	reader.runSource(`
		os.chdir("logs")
		log = os.open("current", os.O_RDONLY)
		assert_equal(os.read(log, 100), b"one\n")`)
	require.NoError(t, os.Rename(f.getPath("logs"), f.getPath("archive")))
	require.NoError(t, os.Rename(f.getPath("archive/current"), f.getPath("archive/first")))
	appender, err := os.OpenFile(f.getPath("archive/first"), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	_, err = appender.WriteString("two\n")
	require.NoError(t, err)
	require.NoError(t, appender.Close())
	reader.runSource(`
		while not (appended := os.read(log, 100)):
			time.sleep(0.02)
		assert_equal((appended, os.listdir(), get_errno(open, "current")), (b"two\n", ["first"], "ENOENT"))`)
}

func TestLockOfAnotherUserLeavesAReaderItsSnapshot(t *testing.T) {
	f := newFixture(t)
	f.importObject("scan", "old")
	reader := f.mountHost(0)
	locker := reader.startProcess()
	locker.runSource(`set_user(1001); scan = os.open("scan", os.O_RDONLY)`)
	reader.runSource(`set_user(1000); scan = os.open("scan", os.O_RDONLY)`)
	f.importObject("scan", "new")
	locker.runSource(`
		fcntl.flock(scan, fcntl.LOCK_SH)
		assert_equal(os.read(scan, 10), b"new")`)
	reader.runSource(`assert_equal(os.read(scan, 10), b"old")`)
}

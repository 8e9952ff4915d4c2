package fuse

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestTailFollowsAPutAndAnotherHostsRewrite(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("log", "first\n")
	seen := filepath.Join(t.TempDir(), "seen")
	tail := f.StartSuspendedScript(`tail -F -s 0.05 --max-unchanged-stats=1 log > ` + seen + ` 2> /dev/null &
		trap "kill $!" EXIT; ` + e2e.FormatPython("suspend()"))
	waitForOutput := func(expected string) {
		f.WaitUntil(func() error {
			content, _ := os.ReadFile(seen)
			return e2e.CompareContent(expected, content)
		})
	}
	waitForOutput("first\n")
	f.PutObject("log", "from a PUT\n")
	waitForOutput("first\nfrom a PUT\n")
	f.Hosts[1].RunScript("echo appended >> log")
	waitForOutput("first\nfrom a PUT\nappended\n")
	f.Hosts[1].MustWriteFile("log", "rewritten\n")
	waitForOutput("first\nfrom a PUT\nappended\nrewritten\n")
	require.NoError(t, tail.FinishScript())
}

// nginx's open_file_cache keeps a descriptor while stat gives the same st_ino, and sends as many bytes as stat reports.
func TestCachedDescriptorOfAWebServerIsReplaced(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
def serve_file():
    global cached
    current = os.stat(local + "doc")
    if current.st_ino != os.fstat(cached).st_ino:
        cached = os.open(local + "doc", os.O_RDONLY)
    return os.pread(cached, current.st_size, 0)

write_file(remote + "doc", b"amount=1000.00")
first = cached = os.open(local + "doc", os.O_RDONLY)
regular, numbers = os.fstat(first).st_ino, set()
for writer, content in (remote, b"amount=25"), (local, b"amount=99"), (remote, b"amount=123456789"):
    write_file(writer + "doc", content)
    require_equal(serve_file(), content)
    numbers.add(os.fstat(cached).st_ino)
    write_file(writer + "doc", b".00", os.O_APPEND)
    require_equal([os.stat(local + "doc").st_ino, next(os.scandir(local)).inode()], [os.fstat(cached).st_ino] * 2)
require_equal([len(numbers | {regular}), os.fstat(first).st_ino, os.stat(remote + "doc").st_ino], [4, regular, regular])
assert max(numbers) < 1 << 53`)
}

func TestInodeNumberStaysWhileAHandleWritesOrHasLocked(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
def open_and_lock(path):
    descriptor = os.open(path, os.O_RDONLY)
    fcntl.lockf(descriptor, fcntl.LOCK_SH)
    fcntl.lockf(descriptor, fcntl.LOCK_UN)
    return descriptor

for name, open_keeper in ("written", lambda path: os.open(path, os.O_WRONLY)), ("locked", open_and_lock):
    write_file(remote + name, b"old")
    reader, keeper = os.open(local + name, os.O_RDONLY), open_keeper(local + name)
    write_file(remote + name, b"new")
    require_equal(os.stat(local + name).st_ino, os.fstat(keeper).st_ino)
    os.close(keeper)
    assert os.stat(local + name).st_ino != os.fstat(reader).st_ino`)
}

// SQLite defers the close of a connection only while it knows of a lock on the same st_ino. A read-only connection that
// has not locked yet does not keep the number.
func TestCloseOfAnIdleSQLiteConnectionKeepsTheLockOfAnother(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
import sqlite3, subprocess
def run_on_other_host(statement):
    return subprocess.run(["sqlite3", remote + "db", statement], capture_output=True, text=True)

run_on_other_host("CREATE TABLE claims (id)").check_returncode()
for is_used in False, True:
    idle = sqlite3.connect(f"file:{local}db?mode=ro", uri=True)
    if is_used:
        idle.execute("SELECT * FROM claims").fetchall()
    run_on_other_host("INSERT INTO claims VALUES (1)").check_returncode()
    os.stat(local + "db")
    writer = sqlite3.connect(local + "db", isolation_level=None)
    writer.execute("BEGIN IMMEDIATE")
    writer.execute("INSERT INTO claims VALUES (2)")
    idle.execute("SELECT * FROM claims").fetchall()
    idle.close()
    assert "locked" in run_on_other_host("INSERT INTO claims VALUES (3)").stderr
    writer.execute("COMMIT")
    writer.close()
require_equal(run_on_other_host("SELECT * FROM claims").stdout.split(), ["1", "2", "1", "2"])`)
}

// Java refuses a second lock of one virtual machine by st_ino, because the kernel would merge the two.
func TestThreadDoesNotWaitForItsLockUnderAnotherInodeNumber(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
import signal
signal.alarm(60)
write_file(remote + "doc", b"first")
older = os.open(local + "doc", os.O_RDONLY)
write_file(remote + "doc", b"second")
newer = os.open(local + "doc", os.O_RDWR)
assert os.fstat(older).st_ino != os.fstat(newer).st_ino
fcntl.lockf(older, fcntl.LOCK_SH)
fcntl.lockf(newer, fcntl.LOCK_SH)
try:
    fcntl.lockf(newer, fcntl.LOCK_EX)
    raise AssertionError("the lock was granted, expected EDEADLK")
except OSError as error:
    require_equal(error.errno, errno.EDEADLK)
fcntl.lockf(older, fcntl.LOCK_UN)
fcntl.lockf(newer, fcntl.LOCK_EX)`)
}

func TestJavaNeverHoldsOverlappingLocks(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	source := filepath.Join(t.TempDir(), "Locks.java")
	require.NoError(t, os.WriteFile(source, []byte(`
import java.nio.channels.*;
import java.nio.file.*;

class Locks {
	static String tryLock(FileChannel channel, boolean isShared) throws Exception {
		try {
			return channel.tryLock(0, Long.MAX_VALUE, isShared) == null ? "refused" : "granted";
		} catch (OverlappingFileLockException exception) {
			return "refused";
		}
	}

	public static void main(String[] directories) throws Exception {
		for (String name : new String[] {"locked-first", "locked-last"}) {
			Path local = Path.of(directories[0], name), remote = Path.of(directories[1], name);
			Files.writeString(remote, "old");
			FileChannel reader = FileChannel.open(local);
			if (name.equals("locked-first")) System.out.println(tryLock(reader, true));
			Files.writeString(remote, "new");
			Files.size(local);
			System.out.println(tryLock(FileChannel.open(local, StandardOpenOption.WRITE), false));
			if (name.equals("locked-last")) System.out.println(tryLock(reader, true));
		}
	}
}`), 0o644))
	output := f.Hosts[0].RunScript(fmt.Sprintf("java %s $PWD %s", source, f.Hosts[1].Directory))
	require.Equal(t, "granted\nrefused\ngranted\nrefused", output)
}

func TestInode32FitsNumbersAndCapacityInto32Bits(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, MountArgs: []string{"--inode32"}})
	f.RunPython(`
for index in range(40):
    os.mkdir(f"{remote}{index}")
    write_file(f"{remote}{index}/doc", b"old")
reader = os.open(local + "0/doc", os.O_RDONLY)
write_file(remote + "0/doc", b"new")
numbers = [os.fstat(reader).st_ino, os.stat(local + "..").st_ino, os.stat(local + ".duplexfs-versions").st_ino]
for directory, _, _ in os.walk(local):
    for entry in os.scandir(directory):
        numbers.append(os.stat(entry.path).st_ino)
        assert 0 < entry.inode() < 1 << 32
require_equal(len(set(numbers)), 83)
assert 0 < min(numbers) and max(numbers) < 1 << 32 and max(os.statvfs(local)[:8]) < 1 << 32`)
}

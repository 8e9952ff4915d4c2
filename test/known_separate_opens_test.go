package test

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestKnownBugWatchOfAnOpenFileMissesAnotherOpen(t *testing.T) {
	devclustertest.ExpectViolation(t, "hosts/08", useSharedCluster(t).findViolation("True", `
import ctypes, select
IN_MODIFY = 2

def has_event(watched_path):
    libc = ctypes.CDLL(None)
    watcher = libc.inotify_init1(0)
    assert libc.inotify_add_watch(watcher, watched_path.encode(), IN_MODIFY) >= 0
    write_file(local + "log", b"line", os.O_APPEND)
    return bool(select.select([watcher], [], [], 0)[0])

write_file(local + "log", b"line")
descriptor = os.open(local + "log", os.O_RDONLY)
print(has_event(local + "log"))
assert has_event(local)`))
}

func TestKnownBugWriteLeaseIgnoresAnotherOpen(t *testing.T) {
	devclustertest.ExpectViolation(t, "hosts/08", useSharedCluster(t).findViolation("refused", `
write_file(local + "claim", b"content")
descriptors = [os.open(local + "claim", os.O_RDWR) for _ in range(2)]
try:
    fcntl.fcntl(descriptors[1], fcntl.F_SETLEASE, fcntl.F_WRLCK)
    print("granted")
except BlockingIOError:
    print("refused")`))
}

// The backends of PostgreSQL write its log in this way: each has its own descriptor, and they take no file lock.
func TestKnownBugProcessesThatTakeTurnsWithoutLocksSplitAFile(t *testing.T) {
	devclustertest.ExpectViolation(t, "hosts/15", useSharedCluster(t).findViolation("b'AB'", `
def commit_record(descriptor, record, offset):
    os.pwrite(descriptor, record, offset)
    os.fdatasync(descriptor)

def run_second_backend():
    descriptor = os.open(local + "wal", os.O_RDWR)
    os.write(opened[1], b"x")
    os.read(committed[0], 1)
    commit_record(descriptor, b"B", 1)

def run_first_backend():
    os.read(opened[0], 1)
    commit_record(os.open(local + "wal", os.O_RDWR), b"A", 0)
    os.write(committed[1], b"x")

write_file(local + "wal", b"..")
opened, committed = os.pipe(), os.pipe()
join_processes([start_process(run_first_backend), start_process(run_second_backend)])
contents = [read_file(local + name) for name in sorted(os.listdir(local))]
assert any(content.endswith(b"B") for content in contents), contents
print(contents[0])`))
}

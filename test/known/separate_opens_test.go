package known

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestKnownBugWatchOfAnOpenFileMissesAnotherOpen(t *testing.T) {
	devclustertest.ExpectViolation(t, "hosts/08", e2e.UseSharedCluster(t).FindViolation("True", `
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
	devclustertest.ExpectViolation(t, "hosts/08", e2e.UseSharedCluster(t).FindViolation("refused", `
write_file(local + "claim", b"content")
descriptors = [os.open(local + "claim", os.O_RDWR) for _ in range(2)]
try:
    fcntl.fcntl(descriptors[1], fcntl.F_SETLEASE, fcntl.F_WRLCK)
    print("granted")
except BlockingIOError:
    print("refused")`))
}

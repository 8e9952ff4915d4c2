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

// An open through /proc has no lookup that could give it its own kernel inode, and a later mmap sends no request. The
// mount searches only the mappings of the openers, and of the process that fills a page.
func TestKnownBugMappingOfAnInheritedDescriptorShowsAnotherRevision(t *testing.T) {
	devclustertest.ExpectViolation(t, "K19", e2e.UseSharedCluster(t).FindViolation("older", `
import multiprocessing
write_file(local + "doc", b"older")
older, barrier = os.open(local + "doc", os.O_RDONLY), multiprocessing.Barrier(2)
write_file(remote + "doc", b"newer")
newer = os.open(f"/proc/self/fd/{older}", os.O_RDONLY)

def read_older():
    mapping = mmap.mmap(older, 0, access=mmap.ACCESS_COPY)
    barrier.wait(), barrier.wait()
    print(mapping[:].decode(), flush=True)

heir = start_process(read_older)
barrier.wait()
require_equal(mmap.mmap(newer, 0, access=mmap.ACCESS_COPY)[:], b"newer")
barrier.wait()
join_processes([heir])`))
}

func TestKnownBugPathDescriptorLosesItsNameAtAnotherOpen(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	devclustertest.ExpectViolation(t, "mount-changes/05",
		e2e.UseSharedCluster(t).FindViolation("claim", e2e.PathDescriptorPrelude+`
write_file(path, b"content")
reference = os.open(path, os.O_PATH)
run_first("read_file(path)")
print(os.path.basename(os.readlink(f"/proc/self/fd/{reference}")))`))
}

func TestKnownBugPathDescriptorCannotReopenAnUnlinkedOpenFile(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	devclustertest.ExpectViolation(t, "mount-changes/05",
		e2e.UseSharedCluster(t).FindViolation("True", e2e.PathDescriptorPrelude+`
write_file(path, b"content")
descriptor, reference = os.open(path, os.O_RDWR), os.open(path, os.O_PATH)
os.unlink(path)
try:
    print(reopen_reference(os.O_RDONLY) >= 0)
except FileNotFoundError as error:
    print(error)`))
}

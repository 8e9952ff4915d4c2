package known

import (
	"strings"
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestKnownBugSharedMappingsOfTwoOpensAreNotCoherent(t *testing.T) {
	devclustertest.ExpectViolation(t, "K18", e2e.UseSharedCluster(t).FindViolation("new", `
write_file(local + "table", b"old")
first, second = (mmap.mmap(os.open(local + "table", os.O_RDWR), 3) for _ in range(2))
first[:] = b"new"
print(second[:].decode())`))
}

// storeInFork defines terminate_fork, whose fork runs child and then waits for its SIGTERM. The parent then calls
// msync.
const storeInFork = e2e.MapDocument + `
def terminate_fork(child, before_kill):
    ready, ready_writer = os.pipe()
    process_id = os.fork()
    if process_id == 0:
        child()
        os.write(ready_writer, b".")
        signal.pause()
    os.read(ready, 1)
    before_kill()
    os.kill(process_id, signal.SIGTERM)
    os.waitpid(process_id, 0)
    libc.msync(ctypes.c_size_t(address), ctypes.c_size_t(8192), MS_SYNC)

def map_and_cache(keeps_descriptor):
    address = map_document(keeps_descriptor)
    ctypes.string_at(address, 8192)
    return address

MS_SYNC = 4
`

// findForkViolation runs storeInFork and then calls, and compares the first bytes of the file with expected.
func findForkViolation(f *e2e.Fixture, expected, calls string) error {
	f.Hosts[0].MustWriteFile("doc", strings.Repeat("A", 8192))
	f.Hosts[0].RunScript(e2e.FormatPython(storeInFork + calls))
	return e2e.CompareContent(expected, []byte(f.Hosts[1].RunScript("head -c 2 doc")))
}

// The bug needs the mount to see the kill. The fork inherits the descriptor, as with Python's mmap, so its exit sends a
// FLUSH. Without one it sends nothing if another test's syncfs, or the mount's scan, has just written the page back.
func TestKnownBugKillOfAnIdleForkMakesItsParentsStoresAConflictCopy(t *testing.T) {
	t.Parallel()
	for name, beforeKill := range map[string]string{"dirty page": "lambda: None", "after a write-back": "write_back"} {
		t.Run(name, func(t *testing.T) {
			devclustertest.ExpectViolation(t, "idle-fork", findForkViolation(e2e.UseSharedCluster(t), "BB", `
address = map_and_cache(keeps_descriptor=True)
ctypes.memset(address, ord("B"), 2)
terminate_fork(lambda: None, `+beforeKill+`)`))
		})
	}
}

func TestKnownBugForkThatIsKilledRightAfterAWriteBackPublishesItsStores(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	devclustertest.ExpectRepeatedViolation(t, "mount/15", func() error {
		return findForkViolation(f, "AA", `
address = map_and_cache(keeps_descriptor=False)
terminate_fork(lambda: ctypes.memset(address, ord("B"), 1),
    lambda: (libc.syncfs(os.open(".", os.O_RDONLY)), time.sleep(0.03)))`)
	})
}

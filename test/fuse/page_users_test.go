package fuse

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// lockedMapping maps "table" and uses it once under lock, before another host edits it.
const lockedMapping = `
write_file(remote + "table", b"old")
mapping = mmap.mmap(os.open(local + "table", os.O_RDWR), 3)
lock, unrelated_lock = (os.open(local + name, os.O_RDWR | os.O_CREAT) for name in ("table.lock", "unrelated.lock"))
fcntl.flock(lock, fcntl.LOCK_EX)
require_equal(mapping[:], b"old")
fcntl.flock(lock, fcntl.LOCK_UN)
write_file(remote + "table", b"new", 0)
`

func TestLockHolderUsesAPageThatAnotherThreadHasFaultedIn(t *testing.T) {
	for name, fault := range map[string]string{
		"thread": "run_threads(lambda: mapping[0])",
		"fork": `(ready, ready_writer), (finished, finished_writer) = os.pipe(), os.pipe()
# The exit of this process would drop the page.
start_process(lambda: (os.close(finished_writer), os.write(ready_writer, mapping[:1]), os.read(finished, 1)))
os.read(ready, 1)`,
	} {
		t.Run(name, func(t *testing.T) {
			e2e.UseSharedCluster(t).RunPython(lockedMapping + `
fcntl.flock(lock, fcntl.LOCK_EX)
` + fault + `
require_equal(mapping[:], b"new")
mapping[0:1] = b"N"
fcntl.flock(lock, fcntl.LOCK_UN)
require_equal(read_file(remote + "table"), b"New")`)
		})
	}
}

func TestUnrelatedLockDoesNotAdvanceTheMappingOfAnotherThread(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(lockedMapping + `
fcntl.flock(unrelated_lock, fcntl.LOCK_EX)
run_threads(lambda: require_equal(mapping[:], b"old"))`)
}

// The reads of an O_SYNC handle fill the page cache, as faults do.
func TestSynchronousReadAdvancesOnlyForALockHolderThatUsesPages(t *testing.T) {
	for name, variant := range map[string]struct{ readTable, expected string }{
		"read":     {"read_table = lambda: os.pread(descriptor, 3, 0)", "old"},
		"sendfile": {"read_table = lambda: send_file(descriptor)", "new"},
		"mapping":  {"mapping = mmap.mmap(descriptor, 3)\nread_table = lambda: mapping[:]", "new"},
		"late mapping": {`mappings = []
def read_table():
    if not mappings:
        mappings.append(None)
        return os.pread(descriptor, 3, 0)
    return mappings[1][:]
def after_first_lock():
    mappings.append(mmap.mmap(descriptor, 3))`, "new"},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, variant.expected, e2e.UseSharedCluster(t).RunPython(`
write_file(remote + "table", b"old")
descriptor = os.open(local + "table", os.O_RDWR | os.O_SYNC)
lock = os.open(local + "table.lock", os.O_RDWR | os.O_CREAT)
after_first_lock = lambda: None
`+variant.readTable+`
fcntl.flock(lock, fcntl.LOCK_EX)
require_equal(read_table(), b"old")
fcntl.flock(lock, fcntl.LOCK_UN)
after_first_lock()
write_file(remote + "table", b"new", 0)
fcntl.flock(lock, fcntl.LOCK_EX)
run_threads(lambda: print(os.pread(descriptor, 3, 0).decode()))
require_equal(read_table(), b"new")`))
		})
	}
}

package locks

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestRecordSaveKeepsAnotherLockHoldersTruncation(t *testing.T) {
	for name, variant := range map[string]struct{ afterTruncation, writeRecord, expected string }{
		"write":            {"pass", `os.pwrite(first, b"a", 0)`, "aB"},
		"mapped store":     {"pass", `mapping[0:1] = b"a"`, "aB"},
		"later write":      {`os.pwrite(second, b"de", 2)`, `os.pwrite(first, b"a", 0)`, "aBde"},
		"later truncation": {`os.ftruncate(second, 1)`, `os.pwrite(first, b"a", 0)`, "a"},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.RunPython(`
write_file(local + "table", b"ABCCCC")
first, second = (os.open(directory + "table", os.O_RDWR) for directory in (local, remote))
mapping = mmap.mmap(first, 1)
fcntl.lockf(first, fcntl.LOCK_EX, 1, 0)
require_equal(mapping[:], b"A")
fcntl.lockf(second, fcntl.LOCK_EX, 0, 1)
os.ftruncate(second, 2)
os.fsync(second)
` + variant.afterTruncation + `
os.close(second)
` + variant.writeRecord + `
os.fsync(first)
require_equal((os.pread(first, 9, 0), os.fstat(first).st_size), (b"` + variant.expected + `", len("` +
				variant.expected + `")))`)
			f.WaitForTree(e2e.Tree{"table": variant.expected})
		})
	}
}

package fuse

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// A write-back drops the mapper's pages, so one that is still cached shows that the open has not waited for all of
// them.
func TestOpenStartsNoWriteBackOfAHandleWithAHiddenWrite(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.RunPython(`
import ctypes, subprocess
page_count = 256
size = page_count * mmap.PAGESIZE
write_file(local + "table", b"a" * size)
# The shell starts first, because its execve would write the pages back.
reader = subprocess.Popen(["sh", "-ec", "read line; exec 3< table"], cwd=local, stdin=subprocess.PIPE)
table = os.open(local + "table", os.O_RDWR)
os.pwrite(table, b"b", 0)
mapping = mmap.mmap(table, size)
mapping[:] = b"c" * size
reader.communicate(b"\n")
require_equal(reader.returncode, 0)

residency = (ctypes.c_ubyte * page_count)()
require_equal(ctypes.CDLL(None).mincore(ctypes.byref(ctypes.c_char.from_buffer(mapping)), ctypes.c_size_t(size),
    residency), 0)
assert any(page & 1 for page in residency), "the open has written back and dropped every page"
mapping.flush()
require_equal(read_file(remote + "table") == b"c" * size, True)`)
}

package fuse

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// extendingWriteProgram extends a mapped file through the page cache, while other threads make the kernel drop
// the page, read it again and write it back. stale_count counts the writes that the mapping did not show at once.
const extendingWriteProgram = ringDefinitions + `
libc.mmap.restype = ctypes.c_size_t
WRITE_COUNT = 500

def read_repeatedly():
    while not stop_event.is_set():
        os.pread(descriptor, 1, 0)

def store_repeatedly():
    while not stop_event.is_set():
        for _ in range(4):
            ctypes.memset(address, random.randrange(256), 1)
        os.close(os.dup(descriptor))

def extend_file():
    global stale_count
    loaded = ctypes.create_string_buffer(1)
    for offset in range(1, 1 + WRITE_COUNT):
        os.pwrite(descriptor, b"W", offset)
        ctypes.memmove(loaded, address + offset, 1)
        stale_count += loaded.raw != b"W"
    stop_event.set()

ring, stale_count, deadline = Ring(), 0, time.monotonic() + 10
while time.monotonic() < deadline:
    write_file(local + "table", b"0")
    descriptor, stop_event = os.open(local + "table", os.O_RDWR), threading.Event()
    address = libc.mmap(None, ctypes.c_size_t(4096), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor,
        ctypes.c_long(0))
    run_threads(read_repeatedly, read_repeatedly, store_repeatedly, extend_file)
    os.fsync(descriptor)
    require_equal(read_file(remote + "table")[1:], b"W" * WRITE_COUNT)
    libc.munmap(ctypes.c_size_t(address), ctypes.c_size_t(4096))
    os.close(descriptor)
    os.unlink(local + "table")
`

func TestWriteBackOfAnotherThreadKeepsAWriteThatExtendsTheFile(t *testing.T) {
	skipWithoutRings(t)
	e2e.UseSharedCluster(t).RunPython(extendingWriteProgram)
}

func TestKnownBugMappingBrieflyLacksACachedWrite(t *testing.T) {
	skipWithoutRings(t)
	devclustertest.LogViolation(t, "apps/11",
		e2e.UseSharedCluster(t).FindViolation("0", extendingWriteProgram+"print(stale_count)"))
}

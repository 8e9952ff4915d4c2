package fuse

import (
	"flag"
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestPageDirtiedDuringLockWaitKeepsTheHoldersRecord(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
write_file(remote + "table", b"0:old   1:old   ")
holder, descriptor = os.open(remote + "table", os.O_RDWR), os.open(local + "table", os.O_RDWR)
mapping = mmap.mmap(descriptor, 16)
fcntl.lockf(holder, fcntl.LOCK_EX, 8, 8)
fcntl.lockf(descriptor, fcntl.LOCK_EX, 8, 0)
waiter = threading.Thread(target=fcntl.lockf, args=(descriptor, fcntl.LOCK_EX, 8, 8))
waiter.start()
for _ in range(50):  # The last stores follow the write-back with which the request begins.
    mapping[:8] = b"0:local "
    time.sleep(0.01)
os.pwrite(holder, b"1:remote", 8)
fcntl.lockf(holder, fcntl.LOCK_UN, 8, 8)
waiter.join()
require_equal(mapping[:], b"0:local 1:remote")
mapping.flush()
require_equal(read_file(remote + "table"), b"0:local 1:remote")`)
}

func TestMsyncOfOnePageKeepsAMergedRecordInAnother(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
PAGE = mmap.PAGESIZE
write_file(remote + "table", b"." * 2 * PAGE)
other, descriptor = os.open(remote + "table", os.O_RDWR), os.open(local + "table", os.O_RDWR)
mapping = mmap.mmap(descriptor, 2 * PAGE)
for offset in (0, PAGE):
    fcntl.lockf(descriptor, fcntl.LOCK_EX, 5, offset)
mapping[:5] = mapping[PAGE:PAGE + 5] = b"local"
fcntl.lockf(other, fcntl.LOCK_EX, 6, PAGE + 5)
os.pwrite(other, b"remote", PAGE + 5)
os.close(other)
mapping.flush(0, PAGE)
mapping.flush(PAGE, PAGE)
require_equal(os.listdir(remote), ["table"])
require_equal(read_file(remote + "table").replace(b".", b""), b"locallocalremote")`)
}

func TestForksOfTwoHostsCountInOneMappedPage(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
FORK_COUNT, INCREMENT_COUNT = 4, 60

def run_host(directory):
    descriptor = os.open(directory + "counters", os.O_RDWR)
    mapping = mmap.mmap(descriptor, 8 * FORK_COUNT)

    def increment_counter(offset):
        for _ in range(INCREMENT_COUNT):
            fcntl.lockf(descriptor, fcntl.LOCK_EX, 8, offset)
            mapping[offset:offset + 8] = b"%8d" % (int(mapping[offset:offset + 8]) + 1)
            mapping.flush()
            fcntl.lockf(descriptor, fcntl.LOCK_UN, 8, offset)

    join_processes([start_process(increment_counter, 8 * index) for index in range(FORK_COUNT)])

write_file(local + "counters", b"%8d" % 0 * FORK_COUNT)
join_processes([start_process(run_host, directory) for directory in (local, remote)])
require_equal((os.listdir(local), read_file(local + "counters")),
    (["counters"], b"%8d" % (2 * INCREMENT_COUNT) * FORK_COUNT))`)
}

func TestMappedHeaderKeepsAnotherHostsAppend(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
write_file(remote + "queue", b"header")
descriptor = os.open(local + "queue", os.O_RDWR)
mapping = mmap.mmap(descriptor, 6)
require_equal(mapping[:], b"header")
write_file(remote + "queue", b" item", os.O_APPEND)
while not os.pread(descriptor, 5, 6):
    pass
mapping[:1] = b"H"
os.stat(local + "queue")
mapping.flush()
require_equal(read_file(remote + "queue"), b"Header item")`)
}

func TestWriteBackKeepsWritesToTheSamePage(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
def store_counter():
    while not is_finished[0]:
        mapping[0] = mapping[0] % 200 + 1

write_file(local + "table", bytes(2000))
descriptor = os.open(local + "table", os.O_RDWR)
mapping, is_finished = mmap.mmap(descriptor, 2000), mmap.mmap(-1, 1)
counter = start_process(store_counter)
try:
    for offset in range(1, 2000):
        os.pwrite(descriptor, b"w", offset)
        require_equal(mapping[offset], ord("w"))
finally:
    is_finished[0] = 1
join_processes([counter])
mapping.flush()
require_equal(read_file(remote + "table")[1:], b"w" * 1999)`)
}

// concurrentChangeProgram has threads that own separate bytes of one page. Each stores to a byte, and may then call
// clear_byte, which the test defines together with open_flags. A pread after a change of mtime makes the kernel drop
// the page.
const concurrentChangeProgram = `
import concurrent.futures, ctypes, random
THREAD_COUNT, RECORD_BYTES, MS_SYNC = 4, 128, 4
libc = ctypes.CDLL(None)

def change_record(index):
    generator = random.Random(index)
    for offset in range(index * RECORD_BYTES, (index + 1) * RECORD_BYTES):
        ctypes.memmove(address + offset, b"S", 1)
        if generator.random() < 0.5:
            expected[offset] = ord("S")
        else:
            clear_byte(offset)
            require_equal(os.pread(descriptor, 1, offset), b"\0")
        if generator.random() < 0.3:
            require_equal(libc.msync(ctypes.c_size_t(address), ctypes.c_size_t(len(expected)), MS_SYNC), 0)

deadline = time.monotonic() + 5
while time.monotonic() < deadline:
    expected = bytearray(THREAD_COUNT * RECORD_BYTES)
    write_file(local + "table", expected)
    descriptor = os.open(local + "table", os.O_RDWR | open_flags)
    with mmap.mmap(descriptor, len(expected)) as mapping, concurrent.futures.ThreadPoolExecutor(THREAD_COUNT) as pool:
        address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
        list(pool.map(change_record, range(THREAD_COUNT)))
        os.fsync(descriptor)
        require_equal(read_file(remote + "table"), expected)
    os.close(descriptor)
    os.unlink(local + "table")`

const clearByWrite = `clear_byte = lambda offset: os.pwrite(descriptor, b"\0", offset)`

// A process with an io_uring writes through the page cache without O_SYNC, as all do before Linux 6.6.
func TestWriteBackOfAnotherThreadKeepsACachedWrite(t *testing.T) {
	skipWithoutRings(t)
	e2e.UseSharedCluster(t).RunPython(ringDefinitions + clearByWrite + "; ring, open_flags = Ring(), 0" +
		concurrentChangeProgram)
}

func TestWriteBackOfAnotherThreadKeepsAWriteOrAHole(t *testing.T) {
	t.Parallel()
	const punch = `clear_byte = lambda offset: require_equal(libc.fallocate(descriptor, 3, ctypes.c_long(offset), ` +
		`ctypes.c_long(1)), 0)`
	for name, definitions := range map[string]string{
		"write with O_SYNC": clearByWrite + "; open_flags = os.O_SYNC",
		"hole with O_SYNC":  punch + "; open_flags = os.O_SYNC",
		"hole":              punch + "; open_flags = 0",
	} {
		t.Run(name, func(t *testing.T) { e2e.UseSharedCluster(t).RunPython(definitions + concurrentChangeProgram) })
	}
}

func TestMappedStoreRestoresAByteThatAnotherCallChanged(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]string{
		"write":      `os.pwrite(descriptor, b"...", 3)`,
		"truncation": `os.ftruncate(descriptor, 3); os.ftruncate(descriptor, 6)`,
		"hole":       `assert ctypes.CDLL(None).fallocate(descriptor, 3, ctypes.c_long(3), ctypes.c_long(3)) == 0`,
	} {
		for _, flags := range []string{"0", "os.O_DSYNC"} {
			t.Run(name+" with "+flags, func(t *testing.T) {
				e2e.UseSharedCluster(t).RunPython(`
import ctypes
write_file(local + "table", b"record")
descriptor = os.open(local + "table", os.O_RDWR | ` + flags + `)
mapping = mmap.mmap(descriptor, 6)
require_equal(mapping[:], b"record")
` + change + `
mapping[:] = b"Record"
mapping.flush()
require_equal(read_file(remote + "table"), b"Record")`)
			})
		}
	}
}

func TestMappingLargerThanThePageCopiesIsSaved(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
SIZE = 80 << 20
descriptor = os.open(local + "image", os.O_RDWR | os.O_CREAT)
os.ftruncate(descriptor, SIZE)
mapping, expected = mmap.mmap(descriptor, SIZE), bytearray(SIZE)
for value in (b"first", b"\0\0end"):
    for offset in range(0, SIZE, 1 << 19):
        mapping[offset:offset + 5] = expected[offset:offset + 5] = value
mapping.flush()
assert read_file(remote + "image") == expected`)
}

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

// extendingWriteProgram extends a mapped file through the page cache, while other threads make the kernel drop
// the page, read it again and write it back. With CHECKS_MAPPING, the mapping must show each write at once.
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
    loaded = ctypes.create_string_buffer(1)
    for offset in range(1, 1 + WRITE_COUNT):
        os.pwrite(descriptor, b"W", offset)
        ctypes.memmove(loaded, address + offset, 1)
        assert loaded.raw == b"W" or not CHECKS_MAPPING, f"the mapping lacks the write at {offset}"
    stop_event.set()

ring, deadline = Ring(), time.monotonic() + 10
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

// A WRITE waits only 50 ms for the drop of a page, so a starved mount can fail this check.
var checksMapping = flag.Bool("check-mapping", false, "require that a mapping shows each extending write at once")

func TestWriteBackOfAnotherThreadKeepsAWriteThatExtendsTheFile(t *testing.T) {
	skipWithoutRings(t)
	setting := "CHECKS_MAPPING = False"
	if *checksMapping {
		setting = "CHECKS_MAPPING = True"
	}
	e2e.UseSharedCluster(t).RunPython(setting + extendingWriteProgram)
}

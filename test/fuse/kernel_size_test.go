package fuse

import (
	"fmt"
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestCallsWithoutGetattrUseTheSizeOfTheLockedRevision(t *testing.T) {
	t.Parallel()
	for name, call := range map[string]struct{ flags, program string }{
		"sendfile of a reader": {"os.O_RDONLY", `require_equal(send_file(descriptor), content)`},
		"sendfile of a writer": {"os.O_RDWR", `require_equal(send_file(descriptor), content)`},
		"offset of an append": {"os.O_WRONLY | os.O_APPEND", `
os.write(descriptor, b"end")
require_equal(os.lseek(descriptor, 0, os.SEEK_CUR), len(content) + 3)`},
		"RWF_APPEND": {"os.O_RDWR", `
os.pwritev(descriptor, [b"end"], 0, os.RWF_APPEND)
os.fsync(descriptor)
require_equal(read_file(remote + "table"), content + b"end")`},
	} {
		for _, size := range []int{9000, 100} {
			t.Run(fmt.Sprint(name, " of ", size), func(t *testing.T) {
				e2e.UseSharedCluster(t).RunPython(fmt.Sprintf(`
write_file(remote + "table", b"a" * 5000)
descriptor = os.open(local + "table", %s)
content = b"b" * %d
write_file(remote + "table", content)
fcntl.flock(descriptor, fcntl.LOCK_EX)
%s`, call.flags, size, call.program))
			})
		}
	}
}

func TestFirstUseUnderAnotherFilesLockHasTheNewSize(t *testing.T) {
	t.Parallel()
	for name, call := range map[string]string{
		"sendfile": `require_equal(send_file(descriptor), content)`,
		"cached RWF_APPEND": `
descriptor = cached_descriptor
os.pwritev(descriptor, [b"end"], 0, os.RWF_APPEND)
require_equal([send_file(descriptor), read_file(remote + "table")], [content + b"end"] * 2)`,
		"RWF_APPEND": `
records = [random.randbytes(3 << 20), b"end"]
for record in records:
    os.pwritev(descriptor, [record], 0, os.RWF_APPEND)
os.fsync(descriptor)
require_equal(read_file(remote + "table"), content + b"".join(records))`,
	} {
		for _, size := range []int{9000, 100} {
			t.Run(fmt.Sprint(name, " of ", size), func(t *testing.T) {
				e2e.UseSharedCluster(t).RunPython(fmt.Sprintf(`
write_file(remote + "table", b"a" * 5000)
descriptor, cached_descriptor = (os.open(local + "table", os.O_RDWR | flags) for flags in (0, os.O_DSYNC))
content = b"b" * %d
write_file(remote + "table", content)
fcntl.flock(os.open(local + "table.lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
%s`, size, call))
			})
		}
	}
}

func TestMappedStoreBeyondTheOldSizeIsSaved(t *testing.T) {
	t.Parallel()
	for name, advance := range map[string]string{
		"lock":                 `fcntl.flock(descriptor, fcntl.LOCK_EX)`,
		"lock on another file": `fcntl.flock(os.open(local + "table.lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)`,
		"read at the end":      "while not os.pread(descriptor, 8, 8): pass",
	} {
		t.Run(name, func(t *testing.T) {
			e2e.UseSharedCluster(t).RunPython(`
import ctypes
write_file(remote + "table", b"1:closed")
descriptor = os.open(local + "table", os.O_RDWR)
mapping = mmap.mmap(descriptor, 8)
page = (ctypes.c_char * 16).from_address(ctypes.addressof(ctypes.c_char.from_buffer(mapping)))
require_equal(page[:8], b"1:closed")
write_file(remote + "table", b"2:opened", os.O_APPEND)
` + advance + `
require_equal(page[8:], b"2:opened")
page[10:] = b"closed"
mapping.flush()
require_equal(read_file(remote + "table"), b"1:closed2:closed")`)
		})
	}
}

func TestSendfileAfterOpenCopiesOneRevision(t *testing.T) {
	t.Parallel()
	for _, flags := range []string{"os.O_RDONLY", "os.O_RDWR"} {
		t.Run(flags, func(t *testing.T) {
			e2e.UseSharedCluster(t).RunPython(`
def save_revision():
    size = random.choice([random.randrange(8, 9000), random.randrange(8, 200000)]) // 8 * 8
    write_file(remote + "document", b"%8d" % size * (size // 8))

def copy_revisions():
    while not is_finished[0]:
        descriptor = os.open(local + "document", ` + flags + `)
        content = send_file(descriptor)
        os.close(descriptor)
        require_equal(content, content[:8] * (int(content[:8]) // 8))

is_finished = mmap.mmap(-1, 1)
save_revision()
readers = [start_process(copy_revisions) for _ in range(4)]
try:
    for _ in range(400):
        save_revision()
finally:
    is_finished[0] = 1
join_processes(readers)`)
		})
	}
}

func TestSizeUnderLockIsExactBesideOtherThreadsLocks(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
def rewrite_table(directory):
    descriptor = os.open(directory + "table", os.O_RDWR | os.O_DSYNC)
    is_finished = threading.Event()

    def update_table():
        for _ in range(100):
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            size, content = os.lseek(descriptor, 0, os.SEEK_END), os.pread(descriptor, 9000, 0)
            require_equal((size, len(content)), (int(content[:8]),) * 2)
            size = random.randrange(8, 8000)
            os.ftruncate(descriptor, 0)
            os.pwrite(descriptor, (b"%8d" % size).ljust(size), 0)
            fcntl.flock(descriptor, fcntl.LOCK_UN)
        is_finished.set()

    def lock_other_file():
        other = os.open(f"{directory}{threading.get_native_id()}.lock", os.O_RDWR | os.O_CREAT)
        while not is_finished.is_set():
            fcntl.flock(other, fcntl.LOCK_EX)
            fcntl.flock(other, fcntl.LOCK_UN)

    run_threads(update_table, lock_other_file, lock_other_file)

write_file(local + "table", b"%8d" % 8)
join_processes([start_process(rewrite_table, directory) for directory in (local, remote)])`)
}

func TestCachedReadUnderLockReachesTheEndOfAGrowingFile(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
import multiprocessing
last_offset, offset_by_slot = multiprocessing.Value("q"), multiprocessing.Array("q", 3)

def append_records(path, slot):
    reader, writer = os.open(path, os.O_RDONLY), os.open(path, os.O_RDWR)
    for _ in range(200):
        fcntl.lockf(writer, fcntl.LOCK_EX, 1, slot)
        if offset := offset_by_slot[slot]:
            require_equal(os.pread(reader, 8, offset), b"%8d" % offset)
        with last_offset.get_lock():
            offset = offset_by_slot[slot] = last_offset.value = last_offset.value + 8
        os.pwrite(writer, b"%8d" % offset, offset)
        fcntl.lockf(writer, fcntl.LOCK_UN, 1, slot)

def run_host(directory):
    run_threads(*(lambda slot=slot: append_records(directory + "log", slot) for slot in range(3)))

write_file(local + "log", b"")
join_processes([start_process(run_host, directory) for directory in (local, remote)])`)
}

func TestFstatOfNewHandleHasTheTimeOfItsRevision(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
def save_revision(index):
    descriptor = os.open(remote + "document", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"%8d" % index)
    os.close(descriptor)

def compare_times():
    content_by_time = {}
    while not is_finished[0]:
        descriptor = os.open(local + "document", os.O_RDONLY)
        modify_time, content = os.fstat(descriptor).st_mtime_ns, os.read(descriptor, 8)
        os.close(descriptor)
        require_equal(content_by_time.setdefault(modify_time, content), content)

is_finished = mmap.mmap(-1, 1)
save_revision(0)
readers = [start_process(compare_times) for _ in range(4)]
try:
    for index in range(1000):
        save_revision(index)
finally:
    is_finished[0] = 1
join_processes(readers)`)
}

func TestFstatAfterLockShowsThatTheLockFileWasRemoved(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
for _ in range(30):
    holder = os.open(remote + "counter.lock", os.O_RDWR | os.O_CREAT)
    fcntl.flock(holder, fcntl.LOCK_EX)
    waiter = os.open(local + "counter.lock", os.O_RDWR)
    require_equal(os.fstat(waiter).st_nlink, 1)
    os.unlink(remote + "counter.lock")
    fcntl.flock(holder, fcntl.LOCK_UN)
    fcntl.flock(waiter, fcntl.LOCK_EX)
    require_equal(os.fstat(waiter).st_nlink, 0)
    os.close(holder)
    os.close(waiter)`)
}

func TestSynchronousHandleReadsTheLockedRevisionBesideAPollingThread(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.RunPython(`
def increment_counter(directory):
    counter, lock = os.open(directory + "counter", os.O_RDWR | os.O_DSYNC), os.open(directory + "lock", os.O_RDWR)
    def poll_counter():
        while True:
            os.pread(counter, 8, 0)
    threading.Thread(target=poll_counter, daemon=True).start()
    for _ in range(200):
        fcntl.flock(lock, fcntl.LOCK_EX)
        os.pwrite(counter, b"%08d" % (int(os.pread(counter, 8, 0)) + 1), 0)
        fcntl.flock(lock, fcntl.LOCK_UN)

write_file(local + "counter", b"00000000")
write_file(local + "lock", b"")
join_processes([start_process(increment_counter, directory) for directory in (local, remote)])
require_equal(int(read_file(local + "counter")), 400)`)
	f.WaitForTree(e2e.Tree{"counter": "00000400", "lock": ""})
}

func TestSendfileCopiesTheLengthOfFstatBesideAPollingThread(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
def copy_and_resize(directory, size):
    data, lock = os.open(directory + "data", os.O_RDWR), os.open(directory + "lock", os.O_RDWR)
    def poll_size():
        while True:
            os.fstat(data)
    threading.Thread(target=poll_size, daemon=True).start()
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        fcntl.flock(lock, fcntl.LOCK_EX)
        expected_length = os.fstat(data).st_size
        require_equal(len(send_file(data)), expected_length)
        os.pwrite(data, b"x" * size, 0)
        os.ftruncate(data, size)
        fcntl.flock(lock, fcntl.LOCK_UN)

write_file(local + "data", b"initial")
write_file(local + "lock", b"")
join_processes([start_process(copy_and_resize, local, 20008), start_process(copy_and_resize, remote, 18)])`)
}

package fuse

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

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

package locks

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestWriteAfterStaleReadInAnotherThreadKeepsBothUpdates(t *testing.T) {
	for name, variant := range map[string]struct {
		calls    string
		expected e2e.Tree
	}{
		"overwritten": {`read_in_pool(); os.pwrite(data, b"L", 0)`, e2e.Tree{"data": "Rbc", "data.conflict": "Lbc"}},
		"after-fstat": {
			`read_in_pool(); os.fstat(data); os.pwrite(data, b"L", 0)`, e2e.Tree{"data": "Rbc", "data.conflict": "Lbc"},
		},
		"truncated": {
			`read_in_pool(); os.ftruncate(data, 0); os.pwrite(data, b"L", 0)`, e2e.Tree{"data": "Rbc", "data.conflict": "L"},
		},
		"old-size": {
			`run_threads(lambda: os.lseek(data, 0, os.SEEK_END)); os.write(data, b"L")`,
			e2e.Tree{"data": "Rbc", "data.conflict": "RbL"},
		},
		"read-again": {`read_in_pool(); os.pread(data, 1, 0); os.pwrite(data, b"L", 0)`, e2e.Tree{"data": "Lbc"}},
		"reopened":   {`read_file(f"/proc/self/fd/{data}"); os.pwrite(data, b"L", 2)`, e2e.Tree{"data": "RbL"}},
		"fstat-in-pool": {
			`run_threads(lambda: os.fstat(data)); os.pwrite(data, b"L", 2)`, e2e.Tree{"data": "Rbc", "data.conflict": "RbL"},
		},
		"current-byte": {`read_in_pool(); os.pwrite(data, b"L", 1)`, e2e.Tree{"data": "RLc"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.RunPython(`
def read_in_pool():
    run_threads(lambda: require_equal(os.pread(data, 2, 0), b"ab"))

write_file(remote + "data", b"ab")
lock, data = os.open(local + "lock", os.O_RDWR | os.O_CREAT), os.open(local + "data", os.O_RDWR)
write_file(remote + "data", b"Rbc", 0)
fcntl.flock(lock, fcntl.LOCK_EX)
` + variant.calls + `
` + e2e.FormatEditSave("fcntl.flock(lock, fcntl.LOCK_UN)", variant.expected) + `
os.unlink(local + "lock")`)
			f.WaitForTree(variant.expected)
		})
	}
}

func TestThreadsThatShareADescriptorMergeTheirLockedRecords(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
import struct
THREAD_COUNT, MAX_ITERATION_COUNT = 4, 150
def increment_record(directory, table, record, counts):
    lock, deadline = os.open(directory + "index", os.O_RDWR), time.monotonic() + 10
    while counts[record] < MAX_ITERATION_COUNT and time.monotonic() < deadline:
        fcntl.fcntl(lock, fcntl.F_OFD_SETLKW, struct.pack("hhqqi", fcntl.F_WRLCK, 0, record, 1, 0))
        value, = struct.unpack("q", os.pread(table, 8, 8 * record))
        os.pwrite(table, struct.pack("q", value + 1), 8 * record)
        fcntl.fcntl(lock, fcntl.F_OFD_SETLK, struct.pack("hhqqi", fcntl.F_UNLCK, 0, record, 1, 0))
        counts[record] += 1

write_file(local + "index", b"")
write_file(local + "table", bytes(8 * THREAD_COUNT))
hosts = [(directory, os.open(directory + "table", os.O_RDWR), [0] * THREAD_COUNT) for directory in (local, remote)]
run_threads(*(lambda host=host, record=record: increment_record(host[0], host[1], record, host[2]) for host in hosts
    for record in range(THREAD_COUNT)))
require_equal(sorted(os.listdir(local)), ["index", "table"])
require_equal(list(struct.unpack(f"{THREAD_COUNT}q", read_file(local + "table"))),
    [sum(counts) for counts in zip(hosts[0][2], hosts[1][2])])`)
}

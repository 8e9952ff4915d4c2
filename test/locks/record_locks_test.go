package locks

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func TestRecordSaveMergesAfterManyWritesOfOtherLockHolders(t *testing.T) {
	const recordCount = 600 // The gateway remembers 512 ranges.
	base, others := strings.Repeat("..", recordCount), strings.Repeat("B.", recordCount-1)
	for name, test := range map[string]struct {
		isLocked bool
		offset   int64
		expected e2e.Tree
	}{
		"disjoint":    {true, 2, e2e.Tree{"claims": "A." + others}},
		"overlapping": {true, 0, e2e.Tree{"claims": "B." + others, "claims.conflict": "A" + base[1:]}},
		"unlocked":    {false, 2, e2e.Tree{"claims": ".." + others, "claims.conflict": "A" + base[1:]}},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.Hosts[0].MustWriteFile("claims", base)
			slow, fast := f.Hosts[0].OpenFile("claims", os.O_RDWR), f.Hosts[1].OpenFile("claims", os.O_RDWR)
			require.NoError(t, slow.Lock(fileagent.Lock{Kind: fileagent.POSIX, Length: 2}))
			if test.isLocked {
				require.NoError(t, fast.Lock(fileagent.Lock{Kind: fileagent.POSIX, Offset: 2, Length: 2 * recordCount}))
			}
			for offset := test.offset; offset < 2*recordCount; offset += 2 {
				require.NoError(t, fast.WriteRange(offset, []byte("B")))
			}
			require.NoError(t, errors.Join(fast.Close(), slow.WriteRange(0, []byte("A"))))
			if test.expected.HasConflictCopy() {
				require.ErrorIs(t, slow.Close(), syscall.EIO)
			} else {
				require.NoError(t, slow.Close())
			}
			f.WaitForTree(test.expected)
		})
	}
}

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

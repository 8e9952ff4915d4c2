package fuse

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

const appendVectors = "def append_record(descriptor, letter): return os.writev(descriptor, [letter * 20] * 600)"

// appendBesideOtherThreads defines an append_record during which other threads use the same descriptor.
const appendBesideOtherThreads = `
def append_record(descriptor, letter):
    calls = [lambda: os.fsync(descriptor), lambda: os.fchmod(descriptor, 0o644), lambda: os.fstat(descriptor)]
    threads = [threading.Thread(target=call) for call in calls]
    for thread in threads: thread.start()
    byte_count = os.writev(descriptor, [letter * 20] * 600)
    for thread in threads: thread.join()
    return byte_count`

func TestVectoredAppendOfUntraceableWriterIsNotSplit(t *testing.T) {
	t.Parallel()
	for name, workload := range map[string]struct {
		hosts       []int
		definitions string
	}{
		"one host":      {[]int{0, 0}, appendVectors},
		"two hosts":     {[]int{0, 0, 1}, appendVectors},
		"synchronous":   {[]int{0, 0, 1}, "flags |= os.O_SYNC\n" + appendVectors},
		"other threads": {[]int{0, 1}, appendBesideOtherThreads},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.StartClusterWithoutTracing(t)
			require.NoError(t, f.CheckConcurrentAppends(workload.hosts, 12000, 100, workload.definitions))
		})
	}
}

func TestUntraceableWriterAppendsThroughTakeovers(t *testing.T) {
	f := e2e.StartClusterWithoutTracing(t)
	script := f.StartSuspendedScript(e2e.FormatPython(`
descriptor, is_stopped = os.open("log", os.O_WRONLY | os.O_APPEND | os.O_CREAT), threading.Event()
record_counts = []
def append_records(letter):
    while not is_stopped.wait(0.001):
        record_counts.append(os.writev(descriptor, [letter] * 600) // 600)
threads = [threading.Thread(target=append_records, args=[letter]) for letter in (b"a", b"b")]
for thread in threads: thread.start()
suspend()
is_stopped.set()
for thread in threads: thread.join()
os.close(descriptor)
log = open("log", "rb").read()
assert len(log) == 600 * sum(record_counts)
assert all(len(set(log[offset:offset + 600])) == 1 for offset in range(0, len(log), 600))`))
	for range 5 {
		f.TakeOver()
	}
	require.NoError(t, script.FinishScript())
	f.Hosts[0].RunScript("rm log")
	require.NoError(t, f.CheckConcurrentAppends([]int{0, 0}, 12000, 100, appendVectors))
}

// An exclusive create locks the directory during its lookup, which saves the appends of an outdated handle.
func TestUntraceableAppenderDoesNotBlockACallThatLocksTheRoot(t *testing.T) {
	e2e.StartClusterWithoutTracing(t).RunPython(`
paths, is_stopped = [directory + "../log" for directory in (local, remote)], threading.Event()
def append_records(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while not is_stopped.wait(0.001):
        os.write(descriptor, b"x" * 300)

def create_repeatedly():
    try:
        for _ in range(300):
            time.sleep(0.005)
            try:
                os.open(paths[0], os.O_CREAT | os.O_EXCL)
            except FileExistsError:
                pass
    finally:
        is_stopped.set()

write_file(paths[0], b"")
run_threads(lambda: append_records(paths[0]), lambda: append_records(paths[1]), create_repeatedly)`)
}

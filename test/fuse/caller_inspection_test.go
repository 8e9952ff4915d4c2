package fuse

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestMountWithoutTracingRefusesOtherUsers(t *testing.T) {
	f := e2e.StartClusterWithoutTracing(t)
	output, err := f.Hosts[0].TryScript(fmt.Sprintf("timeout 20 %s mount %s --gateways %s --tls-dir %s",
		f.Cluster.Config.Binary, t.TempDir(), f.Cluster.Gateways[0].Address, f.Cluster.Hosts[0].TLSDirectory))
	require.Error(t, err)
	require.Contains(t, output, "--allow-other needs CAP_SYS_PTRACE")
}

// The mount cannot tell an exit from a crash, so only a close or an fsync publishes a rewrite.
func TestEndOfAnUntraceableWriterLeavesPreviousRevision(t *testing.T) {
	f := e2e.StartClusterWithoutTracing(t)
	expected := e2e.Tree{}
	for name, ending := range map[string]string{
		"killed": "os.kill(os.getpid(), signal.SIGKILL)", "terminated": "signal.raise_signal(signal.SIGTERM)",
		"faulted": "ctypes.string_at(1)", "aborted": "os.abort()", "handled": "os._exit(143)", "exited": "os._exit(0)",
		"closed": "os.close(descriptor)",
	} {
		for suffix, format := range map[string]string{
			"": "%s", "-in-thread": "thread = threading.Thread(target=lambda: %s); thread.start(); thread.join()",
		} {
			f.Hosts[0].RunScript("ulimit -c 0; printf AAAA > " + name + suffix + "; " + e2e.FormatPython(`
descriptor = os.open("`+name+suffix+`", os.O_WRONLY)
os.write(descriptor, b"BB")
`+fmt.Sprintf(format, ending)) + " || true")
			expected[name+suffix] = "BBAA"
			if name != "closed" {
				expected[name+suffix], expected[name+suffix+".conflict"] = "AAAA", "BBAA"
			}
		}
	}
	f.WaitForTree(expected)
}

func TestLocksAndExclusiveCreatesChangeNoLimitOfTheCaller(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
before = read_file("/proc/self/limits")
descriptor = os.open(local + "lock", os.O_RDWR | os.O_CREAT | os.O_EXCL)
fcntl.flock(descriptor, fcntl.LOCK_EX)
fcntl.lockf(descriptor, fcntl.LOCK_EX)
require_equal(read_file("/proc/self/limits"), before)`)
}

// The bytes that the mount reads include those of /proc, where each mapping has a line of at least 40.
func TestOpensAndSavesDoNotReadTheMappingsOfTheCaller(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	f.RunPython(fmt.Sprintf(`
MAPPING_COUNT, ROUND_COUNT = 20_000, 20

def count_read_bytes():
    return int(read_file("/proc/%d/io").split()[1])

mappings = [mmap.mmap(-1, 1) for _ in range(MAPPING_COUNT)]
initial_count = count_read_bytes()
for index in range(ROUND_COUNT):
    write_file(local + "doc", b"content")
    descriptor = os.open(local + "doc", os.O_RDWR)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    with mmap.mmap(descriptor, 1) as mapping:
        mapping[0] = index
    os.close(descriptor)
    require_equal(read_file(local + "doc")[0], index)
read_bytes = count_read_bytes() - initial_count
assert read_bytes < 40 * MAPPING_COUNT * ROUND_COUNT // 4, read_bytes`, f.Cluster.Hosts[0].PID()))
}

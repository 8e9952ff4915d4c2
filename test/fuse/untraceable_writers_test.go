package fuse

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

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

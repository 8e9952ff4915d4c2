package test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

// startClusterWithoutTracing starts mounts that may not inspect their callers, which have a capability that they lack.
func startClusterWithoutTracing(t *testing.T) *fixture {
	skipUnlessRoot(t)
	wrapper := filepath.Join(t.TempDir(), "duplexfs")
	script := "#!/bin/sh\nexec setpriv --bounding-set=-sys_ptrace " + devclustertest.BuildBinary(t) + ` "$@"`
	// A fork of this process would keep the file busy.
	require.NoError(t, exec.Command("sh", "-c", `printf %s "$1" > "$0" && chmod +x "$0"`, wrapper, script).Run())
	return startPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, Binary: wrapper, MountArgs: []string{"--allow-other=false"},
	})
}

func TestMountWithoutTracingRefusesOtherUsers(t *testing.T) {
	f := startClusterWithoutTracing(t)
	output, err := f.hosts[0].tryScript(fmt.Sprintf("timeout 20 %s mount %s --gateways %s --tls-dir %s",
		f.cluster.Config.Binary, t.TempDir(), f.cluster.Gateways[0].Address, f.cluster.Hosts[0].TLSDirectory))
	require.Error(t, err)
	require.Contains(t, output, "--allow-other needs CAP_SYS_PTRACE")
}

// The mount cannot tell an exit from a crash, so only a close or an fsync publishes a rewrite.
func TestEndOfAnUntraceableWriterLeavesPreviousRevision(t *testing.T) {
	f := startClusterWithoutTracing(t)
	expected := tree{}
	for name, ending := range map[string]string{
		"killed": "os.kill(os.getpid(), signal.SIGKILL)", "terminated": "signal.raise_signal(signal.SIGTERM)",
		"faulted": "ctypes.string_at(1)", "aborted": "os.abort()", "handled": "os._exit(143)", "exited": "os._exit(0)",
		"closed": "os.close(descriptor)",
	} {
		for suffix, format := range map[string]string{
			"": "%s", "-in-thread": "thread = threading.Thread(target=lambda: %s); thread.start(); thread.join()",
		} {
			f.hosts[0].runScript("ulimit -c 0; printf AAAA > " + name + suffix + "; " + formatPython(`
descriptor = os.open("`+name+suffix+`", os.O_WRONLY)
os.write(descriptor, b"BB")
`+fmt.Sprintf(format, ending)) + " || true")
			expected[name+suffix] = "BBAA"
			if name != "closed" {
				expected[name+suffix], expected[name+suffix+".conflict"] = "AAAA", "BBAA"
			}
		}
	}
	f.waitForTree(expected)
}

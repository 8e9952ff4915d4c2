package contract

import (
	"fmt"
	"strings"
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestKilledMapperWithoutDescriptorLeavesPreviousRevision(t *testing.T) {
	old := strings.Repeat("A", 8192)
	for name, program := range map[string]string{
		"daemon":       "address = map_document(); daemonize(); store_half(address)",
		"written-back": `store_half(map_document(), write_back)`,
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.Hosts[0].MustWriteFile("doc", old)
			f.Hosts[0].RunScript(e2e.FormatPython(e2e.MapDocument+program) + " | cat || true")
			f.WaitForTree(e2e.Tree{"doc": old, "doc.conflict": strings.Repeat("B", 4096) + old[4096:]})
		})
	}
}

func TestKilledForkThatStoredToCachedPagesLeavesPreviousRevision(t *testing.T) {
	f, old := e2e.UseSharedCluster(t), strings.Repeat("A", 8192)
	f.Hosts[0].MustWriteFile("doc", old)
	f.Hosts[0].RunScript(e2e.FormatPython(e2e.MapDocument + fmt.Sprintf(`
import subprocess
def wait_for_pidfd():
    write_back()
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline and not subprocess.run(["grep", "-rsx", f"Pid:.{os.getpid()}", "/proc/%d/fdinfo"],
            capture_output=True).stdout:
        time.sleep(0.05)

address = map_document()
ctypes.string_at(address, 8192)
if os.fork() == 0:
    store_half(address, wait_for_pidfd)
os.wait()`, f.Cluster.Hosts[0].PID())))
	f.WaitForTree(e2e.Tree{"doc": old, "doc.conflict": strings.Repeat("B", 4096) + old[4096:]})
}

func TestKilledProgramThatAMapperHasStartedLeavesNoCopy(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].MustWriteFile("doc", strings.Repeat("A", 8192))
	f.Hosts[0].RunScript(e2e.FormatPython(e2e.MapDocument + `
address, (started_pipe, close_on_exec) = map_document(), os.pipe()
ctypes.memset(address, ord("B"), 8192)
child = os.fork()
if child == 0:
    os.execvp("sleep", ["sleep", "600"])  # This writes the pages back.
os.close(close_on_exec)
os.read(started_pipe, 1)
write_back()
os.kill(child, signal.SIGKILL)
os.wait()`))
	f.WaitForTree(e2e.Tree{"doc": strings.Repeat("B", 8192)})
}

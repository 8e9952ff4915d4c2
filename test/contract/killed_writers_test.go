package contract

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// holderWithWriter starts a lock holder whose child has overwritten half of doc through the holder's descriptor.
// After a byte on resume_pipe, the child writes the other half and closes the descriptor.
const holderWithWriter = `
ready_pipe, resume_pipe = os.pipe(), os.pipe()

def overwrite_document(lock, document):
    if lock != document:
        os.close(lock)
    os.write(document, b"BB")
    os.write(ready_pipe[1], b".")
    os.read(resume_pipe[0], 1)
    os.write(document, b"BB")
    os.close(document)

def hold_lock():
    os.setpgid(0, 0)
    document = os.open(local + "doc", os.O_RDWR)
    lock = document if lock_name == "doc" else os.open(local + lock_name, os.O_RDWR)
    lock_file(lock, fcntl.LOCK_EX)
    os.pread(document, 4, 0)
    join_processes([start_process(overwrite_document, lock, document)])

write_file(local + "doc", b"AAAA")
write_file(local + "lock", b"")
holder = start_process(hold_lock)
os.read(ready_pipe[0], 1)
`

// The members of a killed process group or control group exit in any order.
func TestUnlockOfKilledHolderDoesNotPublishRewriteOfItsChild(t *testing.T) {
	for lockName, lock := range map[string]string{
		"posix": `"doc", fcntl.lockf`, "posix-sidecar": `"lock", fcntl.lockf`, "flock-sidecar": `"lock", fcntl.flock`,
	} {
		for outcomeName, outcome := range map[string]struct {
			call     string
			expected e2e.Tree
		}{
			"killed":   {"os.killpg(holder, 9)", e2e.Tree{"doc": "AAAA", "doc.conflict": "BBAA", "lock": ""}},
			"finished": {`os.write(resume_pipe[1], b".")`, e2e.Tree{"doc": "BBBB", "lock": ""}},
		} {
			t.Run(lockName+"-"+outcomeName, func(t *testing.T) {
				f := e2e.UseSharedCluster(t)
				f.RunPython("lock_name, lock_file = " + lock + holderWithWriter + `
try:
    os.kill(holder, 9)
    lock_file(os.open(remote + lock_name, os.O_RDWR), fcntl.LOCK_EX)
    require_equal(read_file(remote + "doc"), b"AAAA")
finally:
    ` + outcome.call)
				f.WaitForTree(outcome.expected)
			})
		}
	}
}

// The parent survives the signal, as with a handler, and continues before the exit of its child has closed the
// descriptor.
func TestSaveDoesNotPublishRewriteOfProcessWithFatalSignal(t *testing.T) {
	for name, call := range map[string]string{
		"unlock": "fcntl.flock(lock, fcntl.LOCK_UN)", "fsync": "os.fsync(document)",
	} {
		for _, signal := range []string{"SIGKILL", "SIGTERM"} {
			t.Run(name+"-"+signal, func(t *testing.T) {
				f := e2e.UseSharedCluster(t)
				f.RunPython(`
import signal
def overwrite_half():
    memory = b"x" * (256 << 20)  # The exit frees it before it closes the descriptors.
    os.write(document, b"BB")
    os.write(ready_pipe[1], b".")
    signal.pause()

write_file(local + "doc", b"AAAA")
ready_pipe = os.pipe()
document, lock = os.open(local + "doc", os.O_RDWR), os.open(local + "lock", os.O_RDWR | os.O_CREAT)
fcntl.flock(lock, fcntl.LOCK_EX)
os.pread(document, 4, 0)
writer = start_process(overwrite_half)
os.read(ready_pipe[0], 1)
os.kill(writer, signal.` + signal + `)
` + call)
				f.WaitForTree(e2e.Tree{"doc": "AAAA", "doc.conflict": "BBAA", "lock": ""})
			})
		}
	}
}

func TestKilledWriterLeavesTheConflictCopyOfItsEarlierSave(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("doc", "base")
	releaseExports := f.HoldExports("doc")
	writer := f.StartProcess(0)
	file := writer.StartWrite("doc", os.O_RDWR, "SSSS")
	require.NoError(t, errors.Join(file.Sync(), file.WriteRange(0, []byte("KK"))))
	f.PutObject("doc", "object")
	releaseExports()
	f.WaitForTree(e2e.Tree{"doc": "object", "doc.conflict": "SSSS"})
	require.NoError(t, writer.Kill())
	require.Equal(t, "KKSS SSSS object", f.Hosts[1].RunScript("grep -h . doc* | LC_ALL=C sort | xargs"))
}

func TestKilledWriterThatEnlargedFileLeavesThePreviousRevision(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	writer := f.StartProcess(0)
	for _, name := range []string{"resized", "written"} {
		writer.MustWriteFile(name, "AAAA")
		file := writer.OpenFile(name, os.O_RDWR)
		require.NoError(t, errors.Join(file.Lock(e2e.ExclusiveFlock), file.Truncate(8)))
		if name == "written" {
			require.NoError(t, file.WriteRange(4, []byte("BBBB")))
		}
	}
	require.NoError(t, writer.Kill())
	for _, name := range []string{"resized", "written"} { // The locks pass on after any save.
		require.NoError(t, f.Hosts[1].OpenFile(name, os.O_RDONLY).Lock(e2e.ExclusiveFlock))
	}
	f.WaitForTree(e2e.Tree{"resized": "AAAA", "written": "AAAA", "written.conflict": "AAAABBBB"})
}

func TestUnmountDoesNotPublishTheTruncationOfKilledWriter(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	f.Hosts[0].MustWriteFile("report", "saved")
	_, err := f.Hosts[0].TryScript(
		`python3 -c 'import os; os.ftruncate(1, 100); os.kill(os.getpid(), 9)' > report; exit $?`)
	require.ErrorContains(t, err, "exit status 137")
	f.Hosts[0].RequireContent("report", "saved")
	// The end of the lease publishes the truncation of this file, in the same command.
	f.Hosts[0].MustWriteFile("control", "saved")
	script := f.StartSuspendedScript(`exec 3> control; : >&3; suspend`)
	f.Cluster.Hosts[0].Stop()
	f.WaitForObject("control", "")
	f.Hosts[1].RequireContent("report", "saved")
	_ = script.FinishScript() // Its mount has ended.
}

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

package contract

import (
	"testing"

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

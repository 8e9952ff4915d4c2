package test

import (
	"fmt"
	"strings"
	"testing"
)

// mapDocument maps "doc" and closes its descriptor. store_half runs before_kill between its store and its SIGKILL.
const mapDocument = `
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
def map_document(keeps_descriptor=False):
    descriptor = os.open("doc", os.O_RDWR)
    address = libc.mmap(None, 8192, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
    if not keeps_descriptor:
        os.close(descriptor)
    return address
def store_half(address, before_kill=lambda: None):
    ctypes.memset(address, ord("B"), 4096)
    before_kill()
    os.kill(os.getpid(), signal.SIGKILL)
def write_back():
    libc.syncfs(os.open(".", os.O_RDONLY))
    time.sleep(0.3) # syncfs does not wait for the replies of a FUSE mount.
def daemonize():
    parent = os.getpid()
    if os.fork() != 0:
        os._exit(0)
    while os.getppid() == parent:
        time.sleep(0.01)
`

func TestKilledMapperWithoutDescriptorLeavesPreviousRevision(t *testing.T) {
	old := strings.Repeat("A", 8192)
	for name, program := range map[string]string{
		"daemon":       "address = map_document(); daemonize(); store_half(address)",
		"written-back": `store_half(map_document(), write_back)`,
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.hosts[0].writeFile("doc", old)
			f.hosts[0].runScript(formatPython(mapDocument+program) + " | cat || true")
			f.waitForTree(tree{"doc": old, "doc.conflict": strings.Repeat("B", 4096) + old[4096:]})
		})
	}
}

func TestKilledForkThatStoredToCachedPagesLeavesPreviousRevision(t *testing.T) {
	f, old := useSharedCluster(t), strings.Repeat("A", 8192)
	f.hosts[0].writeFile("doc", old)
	f.hosts[0].runScript(formatPython(mapDocument + fmt.Sprintf(`
import subprocess
def wait_for_pidfd():
    write_back()
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline and not subprocess.run(["grep", "-rsx", f"Pid:.{os.getpid()}", "/proc/%d/fdinfo"], capture_output=True).stdout:
        time.sleep(0.05)

address = map_document()
ctypes.string_at(address, 8192)
if os.fork() == 0:
    store_half(address, wait_for_pidfd)
os.wait()`, f.cluster.Hosts[0].PID())))
	f.waitForTree(tree{"doc": old, "doc.conflict": strings.Repeat("B", 4096) + old[4096:]})
}

func TestKilledProgramThatAMapperHasStartedLeavesNoCopy(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].writeFile("doc", strings.Repeat("A", 8192))
	f.hosts[0].runScript(formatPython(mapDocument + `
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
	f.waitForTree(tree{"doc": strings.Repeat("B", 8192)})
}

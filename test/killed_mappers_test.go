package test

import (
	"strings"
	"testing"
)

// mapDocument maps "doc" and closes its descriptor. store_half runs before_kill between its store and its SIGKILL.
const mapDocument = `
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
def map_document():
    descriptor = os.open("doc", os.O_RDWR)
    address = libc.mmap(None, 8192, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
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

package fuse

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// ringDefinitions defines an io_uring that runs one request at a time.
const ringDefinitions = `
import ctypes, struct
libc = ctypes.CDLL(None)
FILE_POSITION = -1

class Ring:
    def __init__(self):
        parameters = (ctypes.c_uint32 * 30)()
        self.descriptor, self.request_count = libc.syscall(425, 1, parameters), 0
        assert self.descriptor >= 0
        self.submission_tail, self.completion_head, self.completions = parameters[11], parameters[20], parameters[25]
        self.queues, self.entry = mmap.mmap(self.descriptor, 4096), mmap.mmap(self.descriptor, 64, offset=0x10000000)

    def submit_request(self, opcode, descriptor, offset=0, buffer=None, length=0, open_flags=0, is_direct=False,
            slot=0):
        address = ctypes.addressof(buffer) if buffer else 0
        self.entry[:] = struct.pack("BBHiqQIIQII16x", opcode, is_direct, 0, descriptor, offset, address, length,
            open_flags, 0, 0, slot)
        self.request_count += 1
        struct.pack_into("I", self.queues, self.submission_tail, self.request_count)
        assert libc.syscall(426, self.descriptor, 1, 1, 1, None, None) == 1
        result = struct.unpack_from("8xi", self.queues, self.completions + (self.request_count - 1) % 2 * 16)[0]
        struct.pack_into("I", self.queues, self.completion_head, self.request_count)
        return result

    def write_bytes(self, descriptor, content, offset, is_direct=False):
        return self.submit_request(23, descriptor, offset, ctypes.create_string_buffer(content), len(content),
            is_direct=is_direct)

    def read_bytes(self, descriptor, length, offset):
        buffer = ctypes.create_string_buffer(length)
        result = self.submit_request(22, descriptor, offset, buffer, length)
        return buffer.raw[:result] if result >= 0 else result

    def open_direct(self, path, flags):
        assert libc.syscall(427, self.descriptor, 2, ctypes.byref(ctypes.c_int(-1)), 1) == 0
        assert self.submit_request(18, -100, buffer=ctypes.create_string_buffer(path.encode()), open_flags=flags,
            slot=1) == 0

    def close_direct(self):
        assert self.submit_request(19, 0, slot=1) == 0
`

func skipWithoutRings(t *testing.T) {
	if _, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, 0, 0); errno != unix.EFAULT {
		t.Skipf("io_uring_setup is unavailable: %v", errno)
	}
}

func TestRingAdvancesTheFilePosition(t *testing.T) {
	skipWithoutRings(t)
	t.Run("default", func(t *testing.T) { checkRingPosition(e2e.UseSharedCluster(t)) })
	t.Run("defect", func(t *testing.T) {
		f := e2e.StartPrivateCluster(t, devcluster.Config{
			Gateways: 1, Stores: 1, MountArgs: []string{"--emulate-ring-defect"},
		})
		checkRingPosition(f)
		t.Log(f.Cluster.Hosts[0].ReadLogTail(5)) // It says whether this kernel has the defect.
	})
}

func checkRingPosition(f *e2e.Fixture) {
	f.RunPython(ringDefinitions + `
before_ring = os.open(local + "early", os.O_WRONLY | os.O_CREAT)
ring, pieces = Ring(), [os.urandom(length) for length in (6, 6, 500000, 2500000, 7)]
for flags in (os.O_CREAT, os.O_TRUNC, os.O_TRUNC | os.O_DIRECT):
    descriptor = os.open(local + "doc", os.O_WRONLY | flags)
    for piece in pieces:
        require_equal(ring.write_bytes(descriptor, piece, FILE_POSITION), len(piece))
    os.close(descriptor)
    require_equal(read_file(remote + "doc"), b"".join(pieces))
descriptor = os.open(local + "doc", os.O_RDWR)
require_equal([ring.read_bytes(descriptor, len(piece), FILE_POSITION) for piece in pieces], pieces)
require_equal(ring.read_bytes(descriptor, 64, sum(map(len, pieces[:-1]))), pieces[-1])
require_equal([ring.write_bytes(before_ring, piece, FILE_POSITION) for piece in (b"ab", b"cd")], [2, 2])
require_equal(read_file(local + "early"), b"abcd")`)
}

func TestKilledWriterOfDirectDescriptorLeavesThePreviousRevision(t *testing.T) {
	skipWithoutRings(t)
	f := e2e.UseSharedCluster(t)
	f.RunPython(ringDefinitions + `
def overwrite_half(name, flags):
    ring = Ring()
    ring.open_direct(local + name, os.O_WRONLY | flags)
    ring.write_bytes(0, b"BB", 0, is_direct=True)
    os.kill(os.getpid(), 9)

for name, flags in (("overwritten", 0), ("truncated", os.O_TRUNC)):
    write_file(local + name, b"AAAA")
    os.waitpid(start_process(overwrite_half, name, flags), 0)`)
	f.WaitForTree(e2e.Tree{
		"overwritten": "AAAA", "overwritten.conflict": "BBAA", "truncated": "AAAA", "truncated.conflict": "BB",
	})
}

func TestKnownBugCloseOfDirectDescriptorReturnsBeforeItsSave(t *testing.T) {
	skipWithoutRings(t)
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	f.Hosts[0].MustWriteFile("doc", "old")
	script := f.StartSuspendedScript(e2e.FormatPython(ringDefinitions + `
ring = Ring()
ring.open_direct("doc", os.O_WRONLY)
ring.write_bytes(0, b"new", 0, is_direct=True)
os.chdir("/")
del os.environ["PWD"]
suspend()
ring.close_direct()`))
	host := f.Cluster.Hosts[0]
	require.NoError(t, errors.Join(host.SetBlockedPeers(t.Context(), f.Cluster.Gateways, nil), script.FinishScript()))
	content, err := f.Hosts[1].ReadFile("doc")
	require.NoError(t, errors.Join(err, host.SetBlockedPeers(t.Context(), nil, nil)))
	devclustertest.ExpectViolation(t, "clients/02", e2e.CompareContent("new", content))
	f.WaitForObject("doc", "new")
}

func TestKnownBugRingRepeatsAReadThroughAnAppenderOnADefectiveKernel(t *testing.T) {
	skipWithoutRings(t)
	f := e2e.StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, MountArgs: []string{"--emulate-ring-defect"},
	})
	violation := f.FindViolation("ab cd", ringDefinitions+`
write_file(local + "log", b"abcd")
ring, descriptor = Ring(), os.open(local + "log", os.O_RDWR | os.O_APPEND)
print(*(ring.read_bytes(descriptor, 2, FILE_POSITION).decode() for _ in range(2)))`)
	if !strings.Contains(f.Cluster.Hosts[0].ReadLogTail(100), "this kernel repeats the offsets") {
		t.Skip("--emulate-ring-defect does not give this kernel the defect")
	}
	devclustertest.ExpectViolation(t, "io_uring position", violation)
}

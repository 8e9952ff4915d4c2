package fuse

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

const appendByIOSubmit = `
import platform, struct
IO_SETUP, IO_SUBMIT, IO_GETEVENTS = (206, 209, 208) if platform.machine() == "x86_64" else (0, 2, 4)
IOCB_CMD_PWRITEV = 8
libc, context = ctypes.CDLL(None), ctypes.c_ulong()
assert libc.syscall(IO_SETUP, 1, ctypes.byref(context)) == 0
def append_record(descriptor, letter):
    buffer, event = ctypes.create_string_buffer(letter * 20), (ctypes.c_int64 * 4)()
    vectors = (ctypes.c_size_t * 1200)(*[ctypes.addressof(buffer), 20] * 600)
    request = ctypes.create_string_buffer(struct.pack("QQHhIQQqQQ", 0, 0, IOCB_CMD_PWRITEV, 0, descriptor,
        ctypes.addressof(vectors), 600, 0, 0, 0))
    assert libc.syscall(IO_SUBMIT, context, ctypes.c_long(1),
        ctypes.byref(ctypes.c_void_p(ctypes.addressof(request)))) == 1
    assert libc.syscall(IO_GETEVENTS, context, ctypes.c_long(1), ctypes.c_long(1), event, None) == 1
    return event[2]`

func TestAppendOfSeveralRequestsIsNotSplit(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	const vectored = "def append_record(descriptor, letter): return os.writev(descriptor, [letter * 20] * 600)"
	const large = "def append_record(descriptor, letter): return os.write(descriptor, letter * (2 << 20))"
	for name, workload := range map[string]struct {
		hosts                    []int
		recordBytes, recordCount int
		definitions              string
	}{
		"writev":      {[]int{0, 0}, 12000, 100, vectored},
		"io_submit":   {[]int{0, 0}, 12000, 100, appendByIOSubmit},
		"write":       {[]int{0, 0}, 2 << 20, 6, large},
		"synchronous": {[]int{0, 1}, 12000, 40, "flags |= os.O_SYNC\n" + vectored},
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, e2e.UseSharedCluster(t).CheckConcurrentAppends(workload.hosts, workload.recordBytes,
				workload.recordCount, workload.definitions))
		})
	}
}

func TestAppendThatEndsAtBadAddressKeepsItsWrittenBytes(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	count := f.Hosts[0].RunScript(e2e.FormatPython(`
buffer = ctypes.create_string_buffer(b"x")
vectors = (ctypes.c_size_t * 1200)(*([ctypes.addressof(buffer), 1] * 300 + [1, 1] * 300))
descriptor = os.open("log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
print(ctypes.CDLL(None).writev(descriptor, vectors, 600))
os.close(descriptor)`))
	require.Equal(t, count, f.Hosts[1].RunScript("wc -c < log"))
}

func TestLargeAppendOfUnknownLengthIsNotSplit(t *testing.T) {
	t.Run("untraceable", func(t *testing.T) {
		f := e2e.StartClusterWithoutTracing(t)
		require.NoError(t, f.CheckConcurrentAppends([]int{0, 0}, 2500000, 6, `
def append_record(descriptor, letter): return os.write(descriptor, letter * 2500000)`))
	})
	t.Run("ring", func(t *testing.T) {
		skipWithoutRings(t)
		require.NoError(t, e2e.UseSharedCluster(t).CheckConcurrentAppends([]int{0, 0}, 2500000, 6, ringDefinitions+`
ring = Ring()
def append_record(descriptor, letter): return ring.write_bytes(descriptor, letter * 2500000, 0)`))
	})
}

func TestAppendOfUnknownLengthThatFillsItsLastRequestIsPublished(t *testing.T) {
	f := e2e.StartClusterWithoutTracing(t)
	f.RunPython(`
directories = [os.open(path, os.O_DIRECTORY) for path in (local, remote)]
descriptor = os.open("log", os.O_WRONLY | os.O_APPEND | os.O_CREAT, dir_fd=directories[0])
aligned_buffer = mmap.mmap(-1, 1 << 20)
os.write(descriptor, aligned_buffer)
os.fsync(descriptor)
require_equal(os.stat("log", dir_fd=directories[1]).st_size, 1 << 20)
os.write(descriptor, aligned_buffer)
while os.stat("log", dir_fd=directories[1]).st_size != 2 << 20:
    time.sleep(0.05)`)
}

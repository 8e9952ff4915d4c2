package test

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestKnownFlockOutlastsItsLastClose(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: longLease})
	f.hosts[0].writeFile("lock", "base")
	lock, host := f.hosts[0].openFile("lock", os.O_RDONLY), f.cluster.Hosts[0]
	require.NoError(t, errors.Join(lock.Lock(exclusiveFlock), host.SetBlockedPeers(t.Context(), f.cluster.Gateways, nil)))
	var violation error
	if lock.Close() == nil {
		if violation = f.hosts[1].openFile("lock", os.O_RDONLY).Lock(nonBlockingFlock); violation != nil {
			require.ErrorIs(t, violation, syscall.EWOULDBLOCK)
		}
	}
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))
	devclustertest.ExpectViolation(t, "K7", violation)
}

func TestKnownAppendByIOSubmitIsSplit(t *testing.T) {
	f := useSharedCluster(t)
	violation := f.checkConcurrentAppends([]int{0, 0}, 12000, 100, `
import platform, struct
IO_SETUP, IO_SUBMIT, IO_GETEVENTS = (206, 209, 208) if platform.machine() == "x86_64" else (0, 2, 4)
IOCB_CMD_PWRITEV = 8
libc, context = ctypes.CDLL(None), ctypes.c_ulong()
assert libc.syscall(IO_SETUP, 1, ctypes.byref(context)) == 0
def append_record(descriptor, letter):
    buffer, event = ctypes.create_string_buffer(letter * 20), (ctypes.c_int64 * 4)()
    vectors = (ctypes.c_size_t * 1200)(*[ctypes.addressof(buffer), 20] * 600)
    request = ctypes.create_string_buffer(struct.pack("QQHhIQQqQQ", 0, 0, IOCB_CMD_PWRITEV, 0, descriptor, ctypes.addressof(vectors), 600, 0, 0, 0))
    assert libc.syscall(IO_SUBMIT, context, ctypes.c_long(1), ctypes.byref(ctypes.c_void_p(ctypes.addressof(request)))) == 1
    assert libc.syscall(IO_GETEVENTS, context, ctypes.c_long(1), ctypes.c_long(1), event, None) == 1
    return event[2]`)
	devclustertest.LogViolation(t, "mount/01", violation)
}

func TestKnownKilledForkThatStoredToCachedPagesIsPublished(t *testing.T) {
	f := useSharedCluster(t)
	old := strings.Repeat("A", 8192)
	f.hosts[0].writeFile("doc", old)
	f.hosts[0].runScript(formatPython(mapDocument + `
address = map_document()
ctypes.string_at(address, 8192)
if os.fork() == 0:
    store_half(address, write_back)
os.wait()`))
	f.waitUntil(func() error {
		_, err := f.hosts[1].tryScript("grep -q B doc*")
		return err
	})
	content, err := f.hosts[1].ReadFile("doc")
	require.NoError(t, err)
	// The kernel can drop the cached pages, and the fork's page fault then names it.
	devclustertest.LogViolation(t, "mount/15", compareContent(old, content))
}

func TestKnownCrashOfUntraceableWriterIsPublished(t *testing.T) {
	f := startClusterWithoutTracing(t)
	f.overwriteHalf("doc", "ctypes.string_at(1)")
	content, err := f.hosts[1].ReadFile("doc")
	require.NoError(t, err)
	devclustertest.ExpectViolation(t, "K17", compareContent("AAAA", content))
}

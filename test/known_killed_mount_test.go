package test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

// The lock request makes the mount drop a page that the kernel has just locked for a READ.
func TestKnownBugMountThatIsKilledDuringANotificationKeepsItsCallers(t *testing.T) {
	skipUnlessRoot(t)
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: longLease})
	f.importObject("doc", generateContent(1, 4<<20))
	host := f.cluster.Hosts[0]
	script := f.startSuspendedScript(formatPython(fmt.Sprintf(`
descriptor, lock = os.open("doc", os.O_RDWR | os.O_SYNC), os.open("lock", os.O_RDWR | os.O_CREAT)
os.chdir("/")
del os.environ["PWD"]
suspend()
os.fstat(descriptor)
threading.Timer(1, os.kill, [%d, signal.SIGKILL]).start()
threading.Thread(target=ctypes.CDLL(None).pread, args=[descriptor, ctypes.create_string_buffer(1), 1, ctypes.c_long(3 << 20)]).start()
time.sleep(0.01)
ctypes.CDLL(None).flock(lock, fcntl.LOCK_EX)`, host.PID())))
	require.NoError(t, host.SetBlockedPeers(t.Context(), f.cluster.Gateways, nil))
	result := make(chan error, 1)
	go func() { result <- script.finishScript() }()
	var violation error
	select {
	case err := <-result:
		require.NoError(t, err)
	case <-time.After(10 * time.Second):
		violation = errors.New("a call has outlasted its killed mount")
		_ = syscall.Unmount(host.MountPath, syscall.MNT_FORCE) // It aborts the connection even if it fails with EBUSY.
		require.NoError(t, <-result)
	}
	devclustertest.LogViolation(t, "K15", violation)
}

package fuse

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// Each fstat of a reopened descriptor makes the mount close a duplicate of it, and so wait for its own reply.
func TestMountThatIsKilledWhileItWaitsForItselfFailsItsCallers(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	host, result := f.Cluster.Hosts[0], make(chan error, 1)
	go func() {
		_, err := f.TryPython(fmt.Sprintf(`
import contextlib, glob, signal
mount_id = %d

def describe_until_error(descriptor):
    with contextlib.suppress(OSError):
        while True:
            os.fstat(descriptor)

def wait_for_stop():
    while True:
        with contextlib.suppress(OSError):  # A thread can end.
            states = {read_file(path).split()[2] for path in glob.glob(f"/proc/{mount_id}/task/*/stat")}
            if states <= {b"T", b"D"}:
                return states

write_file(local + "doc", b"old")
older = os.open(local + "doc", os.O_RDONLY)
write_file(local + "doc", b"newer")
newer = os.open(f"/proc/self/fd/{older}", os.O_RDONLY)
callers = [start_process(describe_until_error, newer) for _ in range(4)]
while True:
    time.sleep(0.01)
    os.kill(mount_id, signal.SIGSTOP)
    if b"D" in wait_for_stop():
        break
    os.kill(mount_id, signal.SIGCONT)
os.kill(mount_id, signal.SIGKILL)
join_processes(callers)`, host.PID()))
		result <- err
	}()
	select {
	case err := <-result:
		require.NoError(t, err)
	case <-time.After(e2e.ConditionTimeout):
		_ = syscall.Unmount(host.MountPath, syscall.MNT_FORCE) // It aborts the connection even if it fails with EBUSY.
		t.Fatalf("the calls have outlasted their killed mount: %v", <-result)
	}
}

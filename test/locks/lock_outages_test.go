package locks

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func TestLockWaitIsInterruptedWhileTheGatewaysDoNotAnswer(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	f.Hosts[1].RunScript("printf base | tee queued free")
	lock, holder := fileagent.Lock{Kind: fileagent.POSIX}, f.Hosts[1].OpenFile("queued", os.O_RDWR)
	require.NoError(t, holder.Lock(lock))
	waiter := f.StartProcess(0)
	queued := waiter.OpenFile("queued", os.O_RDWR)
	go queued.Lock(lock) //nolint:errcheck // Its process is killed.
	f.WaitForLockWaiters(1)
	script := f.StartSuspendedScript(e2e.FormatPython(`
descriptor = os.open("free", os.O_RDWR)
os.chdir("/")
del os.environ["PWD"]
suspend()
signal.signal(signal.SIGALRM, lambda *_: None)
signal.alarm(1)
assert ctypes.CDLL(None, use_errno=True).flock(descriptor, fcntl.LOCK_EX) == -1
assert os.strerror(ctypes.get_errno()) == "Interrupted system call", ctypes.get_errno()`))

	host := f.Cluster.Hosts[0]
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, f.Cluster.Gateways)) // Only the replies are lost.
	startTime := time.Now()
	require.NoError(t, errors.Join(waiter.Kill(), script.FinishScript()))
	require.Less(t, time.Since(startTime), time.Minute, "the calls have waited for --timeout")
	require.NoError(t, errors.Join(holder.Close(), host.SetBlockedPeers(t.Context(), nil, nil)))

	lock.IsNonBlocking = true
	for name, lock := range map[string]fileagent.Lock{"queued": lock, "free": e2e.NonBlockingFlock} {
		file := f.Hosts[0].OpenFile(name, os.O_RDWR)
		f.WaitUntil(func() error { return file.Lock(lock) })
	}
}

// closeAfterLostLock runs firstCall, which must fail, on a descriptor whose lock has expired. It then closes the
// descriptor as Java does, only after a successful unlock, and returns the error of the program's next write.
func closeAfterLostLock(t *testing.T, firstCall string) error {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	f.Hosts[0].MustWriteFile("doc", "base")
	script := f.StartSuspendedScript(e2e.FormatPython(`
libc, descriptor = ctypes.CDLL(None), os.open("doc", os.O_RDWR)
def unlock_file(): return libc.lockf(descriptor, os.F_ULOCK, ctypes.c_long(0))
fcntl.lockf(descriptor, fcntl.LOCK_EX)
suspend()
assert ` + firstCall + ` == -1
if unlock_file() == 0:
    libc.close(descriptor)
open("other", "w").close()`))
	f.Cluster.Hosts[0].Pause()
	require.NoError(t, f.Hosts[1].OpenFile("doc", os.O_RDWR).Lock(fileagent.Lock{Kind: fileagent.POSIX}))
	f.Cluster.Hosts[0].Resume()
	return script.FinishScript()
}

func TestUnlockSucceedsOnceItsCallerKnowsOfTheLostLock(t *testing.T) {
	for name, firstCall := range map[string]string{"unlock": "unlock_file()", "write": `libc.write(descriptor, b"x", 1)`} {
		t.Run(name, func(t *testing.T) { require.NoError(t, closeAfterLostLock(t, firstCall)) })
	}
}

func TestKnownBugProgramThatOmitsCloseAfterItsFirstErrorStaysFenced(t *testing.T) {
	violation := closeAfterLostLock(t, "-1")
	if violation != nil {
		require.ErrorContains(t, violation, "Input/output error: 'other'")
	}
	devclustertest.ExpectViolation(t, "clients/21", violation)
}

package locks

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func TestOnlyANestedSharedLockPassesAWaitingWriter(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	const nestedRequest = `until test -e queued; do sleep 0.1; done; flock -s -w 20 doc touch nested; ` +
		`until test -e end; do sleep 0.1; done`
	for _, script := range []string{
		"flock -s doc sh -c 'touch held; " + nestedRequest + "'",
		"exec 9< doc; flock -s 9; touch held; " + nestedRequest,
	} {
		f.Hosts[0].RunScript("rm -f held queued nested end; touch doc")
		job, finished := f.StartProcess(0), make(chan error, 1)
		go func() {
			_, err := job.TryScript(script)
			finished <- err
		}()
		waitForPath(f, "held")
		writer, reader := f.StartProcess(1).OpenFile("doc", os.O_RDWR), f.StartProcess(0).OpenFile("doc", os.O_RDONLY)
		writerGrant, readerGrant := make(chan error, 1), make(chan error, 1)
		go func() { writerGrant <- writer.Lock(e2e.ExclusiveFlock) }()
		f.WaitForLockWaiters(1)
		go func() { readerGrant <- reader.Lock(fileagent.Lock{Kind: fileagent.Flock, IsShared: true}) }()
		f.WaitForLockWaiters(2)

		f.Hosts[0].RunScript("touch queued")
		waitForPath(f, "nested")
		require.Empty(t, readerGrant)
		f.Hosts[0].RunScript("touch end")
		require.NoError(t, <-finished)
		require.NoError(t, <-writerGrant)
		require.NoError(t, writer.Close())
		require.NoError(t, <-readerGrant)
		require.NoError(t, reader.Close())
	}
}

func TestNestedLockRequestIsInterruptedWhileTheGatewaysDoNotAnswer(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	f.Hosts[1].MustWriteFile("doc", "base")
	script := f.StartSuspendedScript(e2e.FormatPython(`
outer, inner = os.open("doc", os.O_RDONLY), os.open("doc", os.O_RDONLY)
fcntl.flock(outer, fcntl.LOCK_SH)
os.chdir("/")
del os.environ["PWD"]
suspend()
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 1, 1)
assert ctypes.CDLL(None, use_errno=True).flock(inner, fcntl.LOCK_SH) == -1
signal.alarm(0)
assert os.strerror(ctypes.get_errno()) == "Interrupted system call", ctypes.get_errno()`))
	host := f.Cluster.Hosts[0]
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, f.Cluster.Gateways)) // Only the replies are lost.
	require.NoError(t, script.FinishScript())
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))
	file := f.Hosts[1].OpenFile("doc", os.O_RDWR)
	f.WaitUntil(func() error { return file.Lock(e2e.NonBlockingFlock) })
}

func TestNestedRequestThatHasToWaitPassesTheQueue(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	f.Hosts[1].MustWriteFile("doc", "01")
	transaction, backup := f.Hosts[1].OpenFile("doc", os.O_RDWR), f.StartProcess(1).OpenFile("doc", os.O_RDWR)
	require.NoError(t, transaction.Lock(newByteLock(1, false)))
	script := f.StartSuspendedScript(e2e.FormatPython(`
fcntl.lockf(os.open("doc", os.O_RDWR), fcntl.LOCK_EX, 1, 0)
suspend()
if os.fork() == 0:
    fcntl.lockf(os.open("doc", os.O_RDWR), fcntl.LOCK_EX, 1, 1)
else:
    sys.exit(os.wait()[1] != 0)`))
	backupGrant, finished := make(chan error, 1), make(chan error, 1)
	go func() { backupGrant <- backup.Lock(fileagent.Lock{Kind: fileagent.POSIX}) }()
	f.WaitForLockWaiters(1)
	go func() { finished <- script.FinishScript() }()
	f.WaitForLockWaiters(2)
	require.NoError(t, transaction.Close())
	require.NoError(t, <-finished)
	require.NoError(t, <-backupGrant)
	f.WaitForLockWaiters(0)
}

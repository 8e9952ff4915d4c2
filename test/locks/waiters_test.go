package locks

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func TestLockPassesThroughMoreWaitersThanAHostHasCalls(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	f.Hosts[1].MustWriteFile("lock", "base")
	lock := f.Hosts[1].OpenFile("lock", os.O_RDWR)
	require.NoError(t, lock.Lock(e2e.ExclusiveFlock))
	script := f.StartSuspendedScript("ulimit -n 4096; " + e2e.FormatPython(`
granted = []
def pass_lock(descriptor):
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    fcntl.flock(descriptor, fcntl.LOCK_UN)
    granted.append(descriptor)
threads = [threading.Thread(target=pass_lock, args=[os.open("lock", os.O_RDONLY)]) for _ in range(1300)]
for thread in threads:
    thread.start()
suspend()
for thread in threads:
    thread.join()
assert len(granted) == len(threads)`))
	f.WaitForLockWaiters(1300)
	require.NoError(t, errors.Join(lock.Close(), script.FinishScript()))
}

func TestGrantAfterCloseOfAnotherDescriptorSavesGuardedFile(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	f.Hosts[1].RunScript("printf index > x.idx; printf old > x.dat")
	index, firstByte := f.Hosts[1].OpenFile("x.idx", os.O_RDWR), fileagent.Lock{Kind: fileagent.POSIX, Length: 1}
	require.NoError(t, index.Lock(firstByte))
	script := f.StartSuspendedScript("export other=" + f.Hosts[1].Directory + "; " + e2e.FormatPython(`
index, data = os.open("x.idx", os.O_RDWR), os.open("x.dat", os.O_RDWR)
def update_data():
    fcntl.lockf(index, fcntl.LOCK_EX, 1, 0)
    os.pwrite(data, b"new", 0)
    fcntl.lockf(index, fcntl.LOCK_UN, 1, 0)
thread = threading.Thread(target=update_data)
thread.start()
suspend()
second = os.open("x.idx", os.O_RDWR)
fcntl.lockf(second, fcntl.LOCK_EX, 1, 4)
os.close(second)
open("closed", "w").close()
thread.join()
assert open(os.environ["other"] + "/x.dat").read() == "new"`))
	f.WaitForLockWaiters(1)
	result := make(chan error, 1)
	go func() { result <- script.FinishScript() }()
	f.WaitForObject("closed", "")
	require.NoError(t, errors.Join(index.Unlock(firstByte), <-result))
}

// The home of a lease is random. Each holder is cut off from one gateway and locks a file of another, so about a third
// lose their lease.
func TestReadFailsUnderLockThatTheHomeOfItsLeaseHasFreed(t *testing.T) {
	const holderCount = 12
	f := e2e.StartPrivateCluster(t, devcluster.Config{Stores: 1, Hosts: holderCount + 1})
	directories, successor := f.CreateLedDirectories(), f.Hosts[holderCount]
	var holders errgroup.Group
	var lossCount atomic.Int32
	for host := range holderCount {
		path, blocked := fmt.Sprint(directories[(host+1)%3], "/doc-", host), f.Cluster.Gateways[host%3:][:1]
		successor.MustWriteFile(path, "old")
		held, next := f.Hosts[host].OpenFile(path, os.O_RDWR), f.StartProcess(holderCount).OpenFile(path, os.O_RDWR)
		require.NoError(t,
			errors.Join(held.Lock(e2e.ExclusiveFlock), f.Cluster.Hosts[host].SetBlockedPeers(t.Context(), blocked, blocked)))
		holders.Go(func() error {
			// A holder that keeps its lock for two lease durations has a home that it can reach.
			for deadline := time.Now().
				Add(20 * time.Second); next.Lock(e2e.NonBlockingFlock) != nil; time.Sleep(e2e.PollInterval) {
				if time.Now().After(deadline) {
					return nil
				}
			}
			lossCount.Add(1)
			if content, err := held.ReadToEnd(0); !errors.Is(err, syscall.EIO) {
				return errors.Join(fmt.Errorf("host %d read %q under a lock that another host holds", host, content), err)
			}
			return nil
		})
	}
	require.NoError(t, holders.Wait())
	t.Logf("%d of %d holders lost their lock", lossCount.Load(), holderCount)
}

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

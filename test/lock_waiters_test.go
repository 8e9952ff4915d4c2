package test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func TestLockPassesThroughMoreWaitersThanAHostHasCalls(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	f.hosts[1].writeFile("lock", "base")
	lock := f.hosts[1].openFile("lock", os.O_RDWR)
	require.NoError(t, lock.Lock(exclusiveFlock))
	script := f.startSuspendedScript("ulimit -n 4096; " + formatPython(`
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
	f.waitForLockWaiters(1300)
	require.NoError(t, errors.Join(lock.Close(), script.finishScript()))
}

func (f *fixture) waitForLockWaiters(expected int) {
	f.t.Helper()
	f.waitUntil(func() error {
		if count := strings.Count(strings.ReplaceAll(f.runTool("locks", "list"), " ", ""), `"waiting":true`); count != expected {
			return fmt.Errorf("%d lock requests wait, expected %d", count, expected)
		}
		return nil
	})
}

func TestGrantAfterCloseOfAnotherDescriptorSavesGuardedFile(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: longLease})
	f.hosts[1].runScript("printf index > x.idx; printf old > x.dat")
	index, firstByte := f.hosts[1].openFile("x.idx", os.O_RDWR), fileagent.Lock{Kind: fileagent.POSIX, Length: 1}
	require.NoError(t, index.Lock(firstByte))
	script := f.startSuspendedScript("export other=" + f.hosts[1].directory + "; " + formatPython(`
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
	f.waitForLockWaiters(1)
	result := make(chan error, 1)
	go func() { result <- script.finishScript() }()
	f.waitForObject("closed", "")
	require.NoError(t, errors.Join(index.Unlock(firstByte), <-result))
}

// The home of a lease is random. Each holder is cut off from one gateway and locks a file of another, so about a third lose their lease.
func TestReadFailsUnderLockThatTheHomeOfItsLeaseHasFreed(t *testing.T) {
	const holderCount = 12
	f := startPrivateCluster(t, devcluster.Config{Stores: 1, Hosts: holderCount + 1})
	directories, successor := f.createLedDirectories(), f.hosts[holderCount]
	var holders errgroup.Group
	var lossCount atomic.Int32
	for host := range holderCount {
		path, blocked := fmt.Sprint(directories[(host+1)%3], "/doc-", host), f.cluster.Gateways[host%3:][:1]
		successor.writeFile(path, "old")
		held, next := f.hosts[host].openFile(path, os.O_RDWR), f.startProcess(holderCount).openFile(path, os.O_RDWR)
		require.NoError(t, errors.Join(held.Lock(exclusiveFlock), f.cluster.Hosts[host].SetBlockedPeers(t.Context(), blocked, blocked)))
		holders.Go(func() error {
			// A holder that keeps its lock for two lease durations has a home that it can reach.
			for deadline := time.Now().Add(20 * time.Second); next.Lock(nonBlockingFlock) != nil; time.Sleep(pollInterval) {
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

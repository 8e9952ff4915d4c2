package test

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

// openWithRetries opens path on f.hosts[0], whose calls can time out.
func (f *fixture) openWithRetries(path string, flags int) (file *fileagent.File) {
	f.waitUntil(func() (err error) {
		file, err = f.hosts[0].Open(path, flags)
		return err
	})
	return file
}

func TestLastCloseOfRedirectionFailsOnFencedHost(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	f.hosts[1].runScript("printf old | tee lock rewritten truncated")
	require.NoError(t, f.startProcess(0).openFile("lock", os.O_RDONLY).Lock(exclusiveFlock))
	program := f.startSuspendedPython(`
descriptors = [os.open(name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC) for name in ("rewritten", "created", "truncated")]
os.close(os.dup(descriptors[2]))

def write_output():
    for descriptor in descriptors[:2]:
        os.write(descriptor, b"report")
    suspend_program()

join_processes([start_process(write_output)])
require_equal([get_errno(os.close, descriptor) for descriptor in descriptors], [errno.EIO] * 3)`)
	f.expireLease(func() {})
	require.NoError(t, program.finishScript())
	f.waitForTree(tree{"lock": "old", "rewritten": "old", "truncated": "old"})
}

func TestCloseRepeatsSaveThatTimedOutAtExitOfChild(t *testing.T) {
	f, setPartitioned := startClusterWithShortTimeout(t, longLease)
	program := f.startSuspendedPython(`
descriptors = []
while get_errno(lambda: descriptors.append(os.open("doc", os.O_WRONLY | os.O_CREAT))):
    pass

def write_output():
    os.write(descriptors[0], b"report")
    suspend_program()

join_processes([start_process(write_output)])
require_equal(get_errno(os.close, descriptors[0]), errno.EIO)`)
	setPartitioned(true)
	require.NoError(t, program.finishScript())
	setPartitioned(false)
	f.waitForTree(tree{"doc": "report"})
}

func TestSyncFailsWhileSaveOfClosedHandleIsPending(t *testing.T) {
	f, setPartitioned := startClusterWithShortTimeout(t, []string{"--lease=5m"})
	f.hosts[1].writeFile("doc", "old")
	synced, written := f.openWithRetries("doc", os.O_RDWR), f.openWithRetries("doc", os.O_RDWR)
	require.NoError(t, written.WriteAll([]byte("new")))
	setPartitioned(true)
	require.ErrorIs(t, written.Close(), syscall.EIO)
	f.waitUntil(func() error { // The kernel reports the last close after close has returned.
		if synced.Sync() == nil {
			return errors.New("fsync succeeds during the partition")
		}
		return nil
	})
	setPartitioned(false)
	f.waitUntil(synced.Sync)
	f.hosts[1].requireContent("doc", "new")
}

func TestSyncReportsOnceThatUnmappedStoresAreLost(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	f.hosts[1].runScript("printf old | tee lock doc")
	require.NoError(t, f.startProcess(0).openFile("lock", os.O_RDONLY).Lock(exclusiveFlock))
	program := f.startSuspendedPython(`
import ctypes
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
synced, mapped = os.open("doc", os.O_RDONLY), os.open("doc", os.O_RDWR)
address = libc.mmap(None, ctypes.c_size_t(3), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, mapped, ctypes.c_long(0))
os.close(mapped)
ctypes.memmove(address, b"new", 3)
suspend_program()
libc.munmap(ctypes.c_void_p(address), ctypes.c_size_t(3))
deadline = time.monotonic() + 30
while get_errno(os.fsync, synced) != errno.EIO:
    assert time.monotonic() < deadline, "no fsync has reported the loss"
    time.sleep(0.1)
os.fsync(synced)`)
	f.expireLease(func() {})
	require.NoError(t, program.finishScript())
}

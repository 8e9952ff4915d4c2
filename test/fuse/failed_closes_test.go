package fuse

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

// openWithRetries opens path on f.Hosts[0], whose calls can time out.
func openWithRetries(f *e2e.Fixture, path string, flags int) (file *fileagent.File) {
	f.WaitUntil(func() (err error) {
		file, err = f.Hosts[0].Open(path, flags)
		return err
	})
	return file
}

func TestLastCloseOfRedirectionFailsOnFencedHost(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	f.Hosts[1].RunScript("printf old | tee lock rewritten truncated")
	require.NoError(t, f.StartProcess(0).OpenFile("lock", os.O_RDONLY).Lock(e2e.ExclusiveFlock))
	program := f.StartSuspendedPython(`
descriptors = [os.open(name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC) for name in ("rewritten", "created", "truncated")]
os.close(os.dup(descriptors[2]))

def write_output():
    for descriptor in descriptors[:2]:
        os.write(descriptor, b"report")
    suspend_program()

join_processes([start_process(write_output)])
require_equal([get_errno(os.close, descriptor) for descriptor in descriptors], [errno.EIO] * 3)`)
	f.ExpireLease(func() {})
	require.NoError(t, program.FinishScript())
	f.WaitForTree(e2e.Tree{"lock": "old", "rewritten": "old", "truncated": "old"})
}

func TestCloseRepeatsSaveThatTimedOutAtExitOfChild(t *testing.T) {
	f, setPartitioned := e2e.StartClusterWithShortTimeout(t, e2e.LongLease)
	program := f.StartSuspendedPython(`
descriptors = []
while get_errno(lambda: descriptors.append(os.open("doc", os.O_WRONLY | os.O_CREAT))):
    pass

def write_output():
    os.write(descriptors[0], b"report")
    suspend_program()

join_processes([start_process(write_output)])
require_equal(get_errno(os.close, descriptors[0]), errno.EIO)`)
	setPartitioned(true)
	require.NoError(t, program.FinishScript())
	setPartitioned(false)
	f.WaitForTree(e2e.Tree{"doc": "report"})
}

func TestSyncFailsWhileSaveOfClosedHandleIsPending(t *testing.T) {
	f, setPartitioned := e2e.StartClusterWithShortTimeout(t, []string{"--lease=5m"})
	f.Hosts[1].MustWriteFile("doc", "old")
	synced, written := openWithRetries(f, "doc", os.O_RDWR), openWithRetries(f, "doc", os.O_RDWR)
	require.NoError(t, written.WriteAll([]byte("new")))
	setPartitioned(true)
	require.ErrorIs(t, written.Close(), syscall.EIO)
	f.WaitUntil(func() error { // The kernel reports the last close after close has returned.
		if synced.Sync() == nil {
			return errors.New("fsync succeeds during the partition")
		}
		return nil
	})
	setPartitioned(false)
	f.WaitUntil(synced.Sync)
	f.Hosts[1].RequireContent("doc", "new")
}

func TestSyncReportsOnceThatUnmappedStoresAreLost(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	f.Hosts[1].RunScript("printf old | tee lock doc")
	require.NoError(t, f.StartProcess(0).OpenFile("lock", os.O_RDONLY).Lock(e2e.ExclusiveFlock))
	program := f.StartSuspendedPython(`
import ctypes
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
synced, mapped = os.open("doc", os.O_RDONLY), os.open("doc", os.O_RDWR)
address = libc.mmap(None, ctypes.c_size_t(3), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, mapped,
    ctypes.c_long(0))
os.close(mapped)
ctypes.memmove(address, b"new", 3)
suspend_program()
libc.munmap(ctypes.c_void_p(address), ctypes.c_size_t(3))
deadline = time.monotonic() + 30
while get_errno(os.fsync, synced) != errno.EIO:
    assert time.monotonic() < deadline, "no fsync has reported the loss"
    time.sleep(0.1)
os.fsync(synced)`)
	f.ExpireLease(func() {})
	require.NoError(t, program.FinishScript())
}

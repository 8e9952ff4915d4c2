package fuse

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// mapAndClose keeps no duplicate of the descriptor, as Python's own mmap does.
const mapAndClose = `
import ctypes
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p

def map_and_close(descriptor):
    address = libc.mmap(None, ctypes.c_size_t(3), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor,
        ctypes.c_long(0))
    os.close(descriptor)
    return address
`

func TestExpiryDiscardsTheTruncationOfAHoldersMappedRewrite(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	f.Hosts[1].RunScript("printf old | tee lock doc")
	program := f.StartSuspendedPython(mapAndClose + `
fcntl.flock(os.open("lock", os.O_RDONLY), fcntl.LOCK_EX)
descriptor = os.open("doc", os.O_RDWR | os.O_TRUNC)
os.ftruncate(descriptor, 3)
map_and_close(descriptor)
suspend_program()`)
	f.ExpireLease(func() { f.Hosts[1].RunScript(`flock lock sh -c '[ "$(cat doc)" = old ]'`) })
	require.NoError(t, program.FinishScript())
	f.WaitForTree(e2e.Tree{"lock": "old", "doc": "old"})
}

func TestHolderWhoseMappingKeepsItsLockIsFenced(t *testing.T) {
	for name, loseLock := range map[string]func(*e2e.Fixture){
		"expiry":  func(f *e2e.Fixture) { f.ExpireLease(func() {}) },
		"restart": func(f *e2e.Fixture) { require.NoError(f.T, f.Cluster.Hosts[0].Restart(f.T.Context())) },
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
			f.Hosts[1].RunScript("printf old | tee index doc")
			program := f.StartSuspendedPython(mapAndClose + `
directory = os.getcwd()
descriptor = os.open("index", os.O_RDWR)
fcntl.flock(descriptor, fcntl.LOCK_EX)
address = map_and_close(descriptor)
suspend_program()
require_eio(lambda: write_file(directory + "/doc", b"stale"))
libc.munmap(ctypes.c_void_p(address), ctypes.c_size_t(3))
write_file(directory + "/later", b"new")`)
			loseLock(f)
			require.NoError(t, program.FinishScript())
			f.Hosts[1].RequireContent("doc", "old")
			f.Hosts[1].RequireContent("later", "new")
		})
	}
}

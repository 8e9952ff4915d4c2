package contract

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// waitForModifyTimeAdvances waits until command, which prints a time, has printed three larger ones.
func waitForModifyTimeAdvances(f *e2e.Fixture, host *e2e.Process, command string) {
	f.T.Helper()
	for range 3 {
		previous := host.RunScript(command)
		f.WaitUntil(func() error {
			if host.RunScript(command) <= previous {
				return fmt.Errorf("%q prints no time after %s", command, previous)
			}
			return nil
		})
	}
}

func TestModifyTimeAdvancesWhileFileHasUnsavedWrites(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	file := f.Hosts[0].StartWrite("scan", os.O_WRONLY|os.O_CREATE, "first")
	waitForModifyTimeAdvances(f, f.Hosts[1], "stat -c %Y scan")
	require.NoError(t, file.Sync())
	require.NoError(t, file.WriteAll([]byte(" second")))
	f.Hosts[1].RunScript("mkdir moved; mv scan moved")
	waitForModifyTimeAdvances(f, f.Hosts[2], "find moved -type f -printf %Ts")
	require.NoError(t, file.Close())
	require.Equal(t, "1000", f.Hosts[1].RunScript("touch -d @1000 moved/scan; stat -c %Y moved/scan"))
	f.WaitForTree(e2e.Tree{"moved/scan": "first second"})
}

func TestPollerTakesOnlyFinishedFile(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	written := make(chan error, 1)
	go func() {
		_, err := f.Hosts[0].TryScript("for page in {1..12}; do printf $page; sleep 1; done | dd of=scan bs=1")
		written <- err
	}()
	f.Hosts[1].RunScript(`until [ -e scan ]; do sleep 0.1; done
		until before=$(stat -c %s-%Y scan); sleep 4; [ $before = $(stat -c %s-%Y scan) ]; do :; done
		cp scan taken; rm scan`)
	require.NoError(t, <-written)
	f.WaitForTree(e2e.Tree{"taken": "123456789101112"})
}

// mappedScan defines map_scan, which sets the size of "scan", maps it and closes its descriptor.
const mappedScan = `
import ctypes
libc, MS_SYNC = ctypes.CDLL(None), 4
libc.mmap.restype = ctypes.c_size_t

def map_scan(size, flags):
    descriptor = os.open(local + "scan", os.O_RDWR | flags)
    os.ftruncate(descriptor, size)
    address = libc.mmap(None, ctypes.c_size_t(size), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor,
        ctypes.c_long(0))
    os.close(descriptor)
    return address

def wait_for_modify_time_advances():
    modify_times, deadline = set(), time.monotonic() + 25  # The kernel writes the page back after 30 s.
    while len(modify_times) < 3:
        assert time.monotonic() < deadline, f"the other host has seen only the times {modify_times}"
        modify_times.add(os.stat(remote + "scan").st_mtime_ns)
        time.sleep(0.1)
`

func TestModifyTimeAdvancesWhileAMappingIsFilledAfterTheClose(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(mappedScan + `
ctypes.memset(map_scan(4096, os.O_CREAT), ord("A"), 4096)
wait_for_modify_time_advances()
require_equal(read_file(remote + "scan"), b"")`)
}

func TestCloseOfAMappedRewritePublishesNoZeros(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(mappedScan + `
write_file(local + "scan", b"old")
map_scan(8, os.O_TRUNC)
require_equal(read_file(remote + "scan"), b"old")`)
}

func TestModifyTimeAdvancesDuringStoresThatBeginLate(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(mappedScan + `
SIZE = 1 << 20
write_file(local + "scan", b"." * SIZE)
address = map_scan(SIZE, 0)
for offset in (0, SIZE - 1):
    ctypes.string_at(address, SIZE)
    time.sleep(2)
    ctypes.memset(address + offset, ord("A"), 1)
    wait_for_modify_time_advances()
    require_equal(libc.msync(ctypes.c_size_t(address), ctypes.c_size_t(SIZE), MS_SYNC), 0)
modify_time = os.stat(remote + "scan").st_mtime_ns
ctypes.string_at(address, SIZE)
time.sleep(2)
require_equal(os.stat(remote + "scan").st_mtime_ns, modify_time)`)
}

func TestModifyTimeStaysWhileAWritableMappingIsOnlyRead(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(`
descriptor = os.open(local + "table", os.O_RDWR | os.O_CREAT)
os.write(descriptor, b"content")
os.fsync(descriptor)
mapping, modify_time = mmap.mmap(descriptor, 0), os.stat(remote + "table").st_mtime_ns
for _ in range(30):
    require_equal((mapping[:], os.stat(remote + "table").st_mtime_ns), (b"content", modify_time))
    time.sleep(0.1)`)
}

package test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

// waitForModifyTimeAdvances waits until command, which prints a time, has printed three larger ones.
func (f *fixture) waitForModifyTimeAdvances(host *process, command string) {
	f.t.Helper()
	for range 3 {
		previous := host.runScript(command)
		f.waitUntil(func() error {
			if host.runScript(command) <= previous {
				return fmt.Errorf("%q prints no time after %s", command, previous)
			}
			return nil
		})
	}
}

func TestModifyTimeAdvancesWhileFileHasUnsavedWrites(t *testing.T) {
	f := useSharedCluster(t)
	file := f.hosts[0].startWrite("scan", os.O_WRONLY|os.O_CREATE, "first")
	f.waitForModifyTimeAdvances(f.hosts[1], "stat -c %Y scan")
	require.NoError(t, file.Sync())
	require.NoError(t, file.WriteAll([]byte(" second")))
	f.hosts[1].runScript("mkdir moved; mv scan moved")
	f.waitForModifyTimeAdvances(f.hosts[2], "find moved -type f -printf %Ts")
	require.NoError(t, file.Close())
	require.Equal(t, "1000", f.hosts[1].runScript("touch -d @1000 moved/scan; stat -c %Y moved/scan"))
	f.waitForTree(tree{"moved/scan": "first second"})
}

func TestPollerTakesOnlyFinishedFile(t *testing.T) {
	f := useSharedCluster(t)
	written := make(chan error, 1)
	go func() {
		_, err := f.hosts[0].tryScript("for page in {1..12}; do printf $page; sleep 1; done | dd of=scan bs=1")
		written <- err
	}()
	f.hosts[1].runScript(`until [ -e scan ]; do sleep 0.1; done
		until before=$(stat -c %s-%Y scan); sleep 4; [ $before = $(stat -c %s-%Y scan) ]; do :; done
		cp scan taken; rm scan`)
	require.NoError(t, <-written)
	f.waitForTree(tree{"taken": "123456789101112"})
}

func TestModifyTimeAdvancesWhileAMappingIsFilledAfterTheClose(t *testing.T) {
	useSharedCluster(t).runPython(`
import ctypes
libc, descriptor = ctypes.CDLL(None), os.open(local + "scan", os.O_RDWR | os.O_CREAT)
libc.mmap.restype = ctypes.c_size_t
os.ftruncate(descriptor, 4096)
address = libc.mmap(None, ctypes.c_size_t(4096), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
os.close(descriptor)
modify_times, deadline = set(), time.monotonic() + 25  # The kernel writes the page back after 30 s.
while len(modify_times) < 3:
    assert time.monotonic() < deadline, f"the other host has seen only the times {modify_times}"
    ctypes.memset(address, ord("A"), 4096)
    modify_times.add(os.stat(remote + "scan").st_mtime_ns)
    time.sleep(0.1)
require_equal(read_file(remote + "scan"), bytes(4096))`)
}

func TestModifyTimeStaysWhileAWritableMappingIsOnlyRead(t *testing.T) {
	useSharedCluster(t).runPython(`
descriptor = os.open(local + "table", os.O_RDWR | os.O_CREAT)
os.write(descriptor, b"content")
os.fsync(descriptor)
mapping, modify_time = mmap.mmap(descriptor, 0), os.stat(remote + "table").st_mtime_ns
for _ in range(30):
    require_equal((mapping[:], os.stat(remote + "table").st_mtime_ns), (b"content", modify_time))
    time.sleep(0.1)`)
}

func TestKnownBugModifyTimeStaysDuringStoresThatBeginLate(t *testing.T) {
	// Any sync on the machine writes the page back.
	devclustertest.LogViolation(t, "hosts/14", useSharedCluster(t).findViolation("True", `
write_file(local + "table", b"content")
mapping = mmap.mmap(os.open(local + "table", os.O_RDWR), 0)
mapping[0:1] = b"A"
mapping.flush()
time.sleep(2)
modify_time = os.stat(remote + "table").st_mtime_ns
mapping[1:2] = b"B"
time.sleep(4)
print(os.stat(remote + "table").st_mtime_ns > modify_time)`))
}

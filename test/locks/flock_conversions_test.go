package locks

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

// upgradeWithLostReplies shares a flock on doc between two hosts. The script of the host with timeout runs upgrade,
// whose suspend starts the loss of replies, and then afterwards. The result is that of the other host's exclusive lock,
// taken between the two.
func upgradeWithLostReplies(t *testing.T, timeout, upgrade, afterwards string) (*e2e.Fixture, error) {
	f, host := startHostWithTimeout(t, timeout)
	f.ImportObject("doc", "base")
	other := f.Hosts[0].OpenFile("doc", os.O_RDWR)
	require.NoError(t, other.Lock(fileagent.Lock{Kind: fileagent.Flock, IsShared: true}))
	script := f.StartSuspendedScript(e2e.FormatPython(fmt.Sprintf(`
libc, descriptor = ctypes.CDLL(None), -1
while descriptor < 0: descriptor = libc.open(b%q, os.O_RDWR)
while libc.flock(descriptor, fcntl.LOCK_SH) < 0: pass`, filepath.Join(host.MountPath, f.Directory, "doc")) + upgrade + `
open("returned", "w").close()
while not os.path.exists("end"): time.sleep(0.1)` + afterwards))
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, f.Cluster.Gateways))
	finished := make(chan error, 1)
	go func() { finished <- script.FinishScript() }()
	waitForPath(f, "returned")
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))
	time.Sleep(3 * time.Second)
	require.NoError(t, other.Close())
	other = f.Hosts[0].OpenFile("doc", os.O_RDWR)
	err := other.Lock(e2e.NonBlockingFlock)
	f.ImportObject("doc", "object")
	require.NoError(t, other.Close())
	f.Hosts[0].MustWriteFile("end", "")
	require.NoError(t, <-finished)
	return f, err
}

func TestInterruptedUpgradeKeepsALaterSharedLock(t *testing.T) {
	_, err := upgradeWithLostReplies(t, "3m", `
signal.signal(signal.SIGUSR1, lambda *_: None)
if (child := os.fork()) == 0: os._exit(libc.flock(descriptor, fcntl.LOCK_EX) != 0)
time.sleep(1)
assert libc.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB) == 0
suspend()
while os.waitpid(child, os.WNOHANG)[0] == 0:
    os.kill(child, signal.SIGUSR1)
    time.sleep(0.1)`, "")
	require.ErrorIs(t, err, syscall.EAGAIN, "one host has a shared lock, and another asked for an exclusive one")
}

// The shared lock has either stayed, with a failed handle, or has gone, and the next lock then refreshes the handle.
func TestUpgradeThatTimedOutLeavesNoStaleSnapshot(t *testing.T) {
	f, err := upgradeWithLostReplies(t, "3s", `
suspend()
assert libc.flock(descriptor, fcntl.LOCK_EX) < 0`, `
libc.flock(descriptor, fcntl.LOCK_EX)
content = ctypes.create_string_buffer(9)
is_read = libc.read(descriptor, content, 8) >= 0
with open("content", "wb") as file: file.write(content.value if is_read else b"error")`)
	expected := "object"
	if err != nil {
		require.ErrorIs(t, err, syscall.EAGAIN)
		expected = "error"
	}
	f.Hosts[0].RequireContent("content", expected)
}

func TestUpgradeThatWaitsGivesUpItsSharedLockAndThenReadsTheNewestVersion(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{GatewayArgs: e2e.LongLease})
	f.ImportObject("doc", "base")
	waiter, other := f.StartProcess(0).OpenFile("doc", os.O_RDWR), f.Hosts[1].OpenFile("doc", os.O_RDWR)
	for _, file := range []*fileagent.File{waiter, other} {
		require.NoError(t, file.Lock(fileagent.Lock{Kind: fileagent.Flock, IsShared: true}))
		e2e.RequireHandleContent(t, file, "base")
	}
	granted := make(chan error, 1)
	go func() { granted <- waiter.Lock(fileagent.Lock{Kind: fileagent.Flock}) }()
	f.WaitUntil(func() error { return other.Lock(e2e.NonBlockingFlock) })
	f.ImportObject("doc", "object")
	require.NoError(t, other.Close())
	require.NoError(t, <-granted)
	e2e.RequireHandleContent(t, waiter, "object")
}

func TestConcurrentCallsOfOneOwnerLeaveNoLock(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{GatewayArgs: e2e.LongLease})
	f.Hosts[0].MustWriteFile("doc", "base")
	f.RunPython(`
import time
from concurrent.futures import ThreadPoolExecutor
own, other = (os.open(directory + "doc", os.O_RDWR) for directory in (local, remote))
def try_lock():
    try: fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError: return False
    fcntl.flock(other, fcntl.LOCK_UN)
    return True
deadline, result = time.monotonic() + 10, b"released"
with ThreadPoolExecutor(3) as pool:
    while time.monotonic() < deadline and result == b"released":
        fcntl.flock(own, fcntl.LOCK_SH)
        list(pool.map(lambda mode: fcntl.flock(own, mode), (fcntl.LOCK_SH, fcntl.LOCK_UN, fcntl.LOCK_SH)))
        fcntl.flock(own, fcntl.LOCK_UN)
        if not (try_lock() or time.sleep(5) or try_lock()): result = b"held"
write_file(local + "result", result)`)
	f.Hosts[0].RequireContent("result", "released")
}

// The order of a grant and a cancellation varies, so the test uses several files.
func TestInterruptedExclusiveWaiterKeepsASharedLockOfItsDescription(t *testing.T) {
	const fileCount = 8
	f, host := startHostWithTimeout(t, "3m")
	var files []*fileagent.File
	for index := range fileCount {
		f.Hosts[0].MustWriteFile(fmt.Sprint(index), "data")
		files = append(files, f.Hosts[0].OpenFile(fmt.Sprint(index), os.O_RDWR))
		require.NoError(t, files[index].Lock(e2e.ExclusiveFlock))
	}
	script := f.StartSuspendedScript(e2e.FormatPython(fmt.Sprintf(`
def start_waiter(descriptor, mode):
    if (child := os.fork()) == 0: os._exit(ctypes.CDLL(None).flock(descriptor, mode) != 0)
    return child
signal.signal(signal.SIGUSR1, lambda *_: None)
descriptors = [os.open(f"%s/{index}", os.O_RDWR) for index in range(%d)]
readers = [start_waiter(descriptor, fcntl.LOCK_SH) for descriptor in descriptors]
time.sleep(0.5)
writers = [start_waiter(descriptor, fcntl.LOCK_EX) for descriptor in descriptors]
time.sleep(0.5)
suspend()
for child in writers: os.kill(child, signal.SIGUSR1)
open("interrupted", "w").close()
for index, child in enumerate(readers):
    if os.waitpid(child, 0)[1] == 0: open(f"{index}.granted", "w").close()
open("returned", "w").close()
while not os.path.exists("end"): time.sleep(0.1)
for child in writers: os.kill(child, signal.SIGKILL)`, filepath.Join(host.MountPath, f.Directory), fileCount)))
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, f.Cluster.Gateways))
	finished := make(chan error, 1)
	go func() { finished <- script.FinishScript() }()
	waitForPath(f, "interrupted")
	time.Sleep(2 * time.Second)
	for _, file := range files {
		require.NoError(t, file.Close())
	}
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))
	waitForPath(f, "returned")
	time.Sleep(2 * time.Second)

	granted := strings.Fields(f.Hosts[0].RunScript("basename -s .granted *.granted"))
	for _, name := range granted {
		require.ErrorIs(t, f.Hosts[0].OpenFile(name, os.O_RDWR).Lock(fileagent.Lock{
			Kind: fileagent.Flock, IsNonBlocking: true,
		}), syscall.EAGAIN, name)
	}
	f.Hosts[0].MustWriteFile("end", "")
	require.NoError(t, <-finished)
}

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

	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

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

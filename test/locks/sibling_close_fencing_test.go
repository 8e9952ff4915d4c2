package locks

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func TestHolderThatWasGrantedAfterCloseOfAnotherDescriptorIsFenced(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	f.Hosts[1].RunScript("printf index > x.idx; printf old > x.dat")
	index, firstByte := f.Hosts[1].OpenFile("x.idx", os.O_RDWR), fileagent.Lock{Kind: fileagent.POSIX, Length: 1}
	require.NoError(t, index.Lock(firstByte))
	script := f.StartSuspendedScript(e2e.FormatPython(`
import errno
index = os.open("x.idx", os.O_RDWR)
thread = threading.Thread(target=fcntl.lockf, args=[index, fcntl.LOCK_EX, 1, 0])
thread.start()
suspend()
second = os.open("x.idx", os.O_RDWR)
fcntl.lockf(second, fcntl.LOCK_EX, 1, 4)
os.close(second)
os.symlink("second", "closed")
thread.join()
os.symlink("index", "granted")
while os.path.isdir(os.environ["signals"]) and not os.path.exists(os.environ["signals"] + "/expired"):
    time.sleep(0.05)
try:
    os.unlink("x.dat")
except OSError as error:
    assert error.errno == errno.EIO, error`))
	f.WaitForLockWaiters(1)
	result := make(chan error, 1)
	go func() { result <- script.FinishScript() }()
	f.WaitForObject("closed", "second")
	require.NoError(t, index.Unlock(firstByte))
	f.WaitForObject("granted", "index")
	f.ExpireLease(func() { require.NoError(t, index.Lock(firstByte)) })
	require.NoError(t, os.WriteFile(script.SignalDirectory+"/expired", nil, 0o600))
	require.NoError(t, <-result)
	f.Hosts[1].RequireContent("x.dat", "old")
}

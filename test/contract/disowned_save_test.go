package contract

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestLostUpdateLeavesTheCopyOfADisplacedSaveIntact(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("claim", "base")
	script := f.StartSuspendedScript(e2e.FormatPython(`
import concurrent.futures
claim, lock = os.open("claim", os.O_RDWR), os.open("lock", os.O_RDWR | os.O_CREAT)
suspend()
fcntl.flock(lock, fcntl.LOCK_EX)
concurrent.futures.ThreadPoolExecutor(1).submit(os.pread, claim, 1, 0).result()
os.pwrite(claim, b"W", 0)
os.close(claim)`))
	release := f.HoldExports("claim")
	f.Hosts[1].MustWriteFile("claim", "saved!")
	f.WaitForHeldRequests(true)
	f.PutObject("claim", "object")
	release()
	f.WaitUntil(func() error {
		return e2e.CompareContent("saved!", []byte(f.Hosts[1].RunScript("find -name 'claim.conflict*' -exec cat {} +")))
	})
	require.NoError(t, script.FinishScript())
	require.Equal(t, "Wase object saved!", f.Hosts[1].RunScript("grep -h . claim* | LC_ALL=C sort | xargs"))
}

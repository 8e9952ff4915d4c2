package test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLostUpdateLeavesTheCopyOfADisplacedSaveIntact(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("claim", "base")
	script := f.startSuspendedScript(formatPython(`
import concurrent.futures
claim, lock = os.open("claim", os.O_RDWR), os.open("lock", os.O_RDWR | os.O_CREAT)
suspend()
fcntl.flock(lock, fcntl.LOCK_EX)
concurrent.futures.ThreadPoolExecutor(1).submit(os.pread, claim, 1, 0).result()
os.pwrite(claim, b"W", 0)
os.close(claim)`))
	release := f.holdExports("claim")
	f.hosts[1].writeFile("claim", "saved!")
	f.waitForHeldRequests(true)
	f.putObject("claim", "object")
	release()
	f.waitUntil(func() error {
		return compareContent("saved!", []byte(f.hosts[1].runScript("find -name 'claim.conflict*' -exec cat {} +")))
	})
	require.NoError(t, script.finishScript())
	require.Equal(t, "Wase object saved!", f.hosts[1].runScript("grep -h . claim* | LC_ALL=C sort | xargs"))
}

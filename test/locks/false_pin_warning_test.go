package locks

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestUnlockOfRemovedFileLeavesNoChunkToPin(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript(e2e.FormatPython(`
import fcntl
writer, reader = os.open("scratch", os.O_RDWR | os.O_CREAT), os.open("scratch", os.O_RDONLY)
fcntl.flock(writer, fcntl.LOCK_EX)
os.unlink("scratch")
os.write(writer, b"content")
fcntl.flock(writer, fcntl.LOCK_UN)
time.sleep(21)  # The mount pins its chunks every 20 s.`))
	log, err := os.ReadFile(f.Cluster.Hosts[0].LogPath)
	require.NoError(t, err)
	require.NotContains(t, string(log), "shard 0")
}

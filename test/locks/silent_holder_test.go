package locks

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// LMDB opens a database with these calls, and trusts its lock file after a refusal.
func TestSharedLockOfADeadHostRefusesNoFirstExclusiveLock(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	f.Hosts[0].MustWriteFile("lock", "state")
	require.NoError(t, f.Hosts[0].OpenFile("lock", os.O_RDWR).Lock(newByteLock(0, true)))
	tryLock := e2e.FormatPython(`import fcntl; fcntl.lockf(open("lock", "r+b"), fcntl.LOCK_EX | fcntl.LOCK_NB)`)
	f.Hosts[1].RequireFailure(tryLock, "BlockingIOError")
	f.Cluster.Hosts[0].Kill()
	f.Hosts[1].RunScript(tryLock)
}

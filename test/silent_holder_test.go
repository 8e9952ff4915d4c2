package test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// LMDB opens a database with these calls, and trusts its lock file after a refusal.
func TestSharedLockOfADeadHostRefusesNoFirstExclusiveLock(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	f.hosts[0].writeFile("lock", "state")
	require.NoError(t, f.hosts[0].openFile("lock", os.O_RDWR).Lock(newByteLock(0, true)))
	tryLock := formatPython(`import fcntl; fcntl.lockf(open("lock", "r+b"), fcntl.LOCK_EX | fcntl.LOCK_NB)`)
	f.hosts[1].requireFailure(tryLock, "BlockingIOError")
	f.cluster.Hosts[0].Kill()
	f.hosts[1].runScript(tryLock)
}

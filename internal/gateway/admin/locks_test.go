package admin_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestLocksAndConflictsHaveTheirCurrentPathsDuringAMove(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 2})
	f.createConflict("t/current/y/doc")
	f.runScript(0, "mkdir t/current/z; echo old >t/current/z/db")
	f.delayWalk("t/current/")
	f.holdLock(0, "t/current/z/db", "")
	f.runScript(1, "mv t/current t/previous; mkdir -p t/current/z; echo new >t/current/z/db")
	f.holdLock(1, "t/current/z/db", "")

	holders := map[string]string{}
	for _, lock := range getReport[[]admin.Lock](f, "locks", "list") {
		holders[lock.Host] = lock.Path
	}
	require.Equal(t, map[string]string{"h0": "t/previous/z/db", "h1": "t/current/z/db"}, holders)
	require.Equal(t, "t/previous/y/doc", getReport[[]admin.Conflict](f, "conflicts", "list")[0].OriginalPath)
	require.Equal(t, "Fenced host h1.", f.requireCommand("locks", "break", "t/current/z/db"))
}

func TestFormerHolderCannotReadOnceItsLockIsBroken(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 2})
	f.runScript(0, "echo old >db")
	file, err := os.OpenFile(filepath.Join(f.Hosts[0].MountPath, "db"), os.O_RDWR|unix.O_DIRECT, 0)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_EX))

	f.requireCommand("locks", "break", "db")
	f.runScript(1, "flock db -c 'echo new >db'")
	_, err = file.ReadAt(make([]byte, 4), 0)
	require.ErrorIs(t, err, unix.EIO)
}

package admin_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestLocksAndConflictsHaveTheirCurrentPathsDuringAMove(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 2})
	f.CreateConflict("t/current/y/doc")
	f.RunScript(0, "mkdir t/current/z; echo old >t/current/z/db")
	f.DelayWalk("t/current/")
	f.HoldLock(0, "t/current/z/db", "")
	f.RunScript(1, "mv t/current t/previous; mkdir -p t/current/z; echo new >t/current/z/db")
	f.HoldLock(1, "t/current/z/db", "")

	holders := map[string]string{}
	for _, lock := range admintest.GetReport[[]admin.Lock](f, "locks", "list") {
		holders[lock.Host] = lock.Path
	}
	require.Equal(t, map[string]string{"h0": "t/previous/z/db", "h1": "t/current/z/db"}, holders)
	require.Equal(t, "t/previous/y/doc", admintest.GetReport[[]admin.Conflict](f, "conflicts", "list")[0].OriginalPath)
	require.Equal(t, "Fenced host h1.", f.RequireCommand("locks", "break", "t/current/z/db"))
}

func TestFormerHolderCannotReadOnceItsLockIsBroken(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 2})
	f.RunScript(0, "echo old >db")
	file, err := os.OpenFile(filepath.Join(f.Hosts[0].MountPath, "db"), os.O_RDWR|unix.O_DIRECT, 0)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_EX))

	f.RequireCommand("locks", "break", "db")
	f.RunScript(1, "flock db -c 'echo new >db'")
	_, err = file.ReadAt(make([]byte, 4), 0)
	require.ErrorIs(t, err, unix.EIO)
}

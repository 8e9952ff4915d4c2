package locks

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

// SQLite makes these calls, and takes the error of the stat for an absent journal.
func TestTimeoutOfALookupFailsTheLockedHandlesOfItsProcess(t *testing.T) {
	f, host := startHostWithTimeout(t, "3s")
	f.Hosts[0].MustWriteFile("db-journal", "hot")
	program := f.StartProcessOnMount(host.MountPath)
	var database *fileagent.File
	f.Hosts[0].MustWriteFile("db", "data")
	f.WaitUntil(func() (err error) {
		if database, err = program.Open("db", os.O_RDWR); err != nil {
			return err
		}
		return database.Lock(newByteLock(0, true))
	})
	f.Hosts[0].MustWriteFile("other", "other data")
	unrelated := f.StartProcessOnMount(host.MountPath).OpenFile("other", os.O_RDWR)
	require.NoError(t, unrelated.Lock(newByteLock(0, true)))
	unlocked := program.OpenFile("other", os.O_RDONLY)
	e2e.RequireHandleContent(t, database, "data")
	statJournal := func() error {
		_, err := program.Stat("db-journal")
		return err
	}
	require.NoError(t, host.SetBlockedPeers(t.Context(), f.Cluster.Gateways, f.Cluster.Gateways))
	require.ErrorIs(t, statJournal(), syscall.EIO)
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))
	f.WaitUntil(statJournal)
	_, err := database.ReadRange(0, 4)
	require.ErrorIs(t, err, syscall.EIO)
	e2e.RequireHandleContent(t, unrelated, "other data")
	e2e.RequireHandleContent(t, unlocked, "other data")

	_ = database.Close() // It repeats the error.
	database = program.OpenFile("db", os.O_RDWR)
	require.NoError(t, database.Lock(newByteLock(0, true)))
	e2e.RequireHandleContent(t, database, "data")
}

func TestTimeoutFailsTheLockedHandlesThatItsProcessHasInherited(t *testing.T) {
	for name, variant := range map[string]struct{ beforeFork, afterFork, expected string }{
		"inherited flock":        {"fcntl.flock(data, fcntl.LOCK_EX)", "", "errno.EIO"},
		"own POSIX lock":         {"", "fcntl.lockf(second, fcntl.LOCK_EX)", "errno.EIO"},
		"POSIX lock of a parent": {"fcntl.lockf(data, fcntl.LOCK_EX)", "", "0"},
	} {
		t.Run(name, func(t *testing.T) {
			f, host := startHostWithTimeout(t, "3s")
			f.Hosts[0].RunScript("printf data > db; printf hot > db-journal")
			script := f.StartSuspendedScript(e2e.FormatPython(`
import errno
directory = "` + filepath.Join(host.MountPath, f.Directory) + `/"
data, second = (os.open(directory + "db", os.O_RDWR) for _ in range(2))
` + variant.beforeFork + `
if os.fork():
    os._exit(os.waitstatus_to_exitcode(os.wait()[1]))
` + variant.afterFork + `
suspend()
assert not os.access(directory + "db-journal", os.F_OK)
open("timed-out", "w").close()
while not os.access(directory + "db-journal", os.F_OK): pass
try:
    result = os.pwrite(data, b"D", 0) - 1
except OSError as error:
    result = error.errno
os._exit(result != ` + variant.expected + `)`))
			require.NoError(t, host.SetBlockedPeers(t.Context(), f.Cluster.Gateways, f.Cluster.Gateways))
			finished := make(chan error, 1)
			go func() { finished <- script.FinishScript() }()
			f.WaitUntil(func() error {
				_, err := f.Hosts[0].Stat("timed-out")
				return err
			})
			require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))
			require.NoError(t, <-finished)
		})
	}
}

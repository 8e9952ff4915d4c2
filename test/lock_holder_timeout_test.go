package test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

// SQLite makes these calls, and takes the error of the stat for an absent journal.
func TestTimeoutOfALookupFailsTheLockedHandlesOfItsProcess(t *testing.T) {
	f, host := startHostWithTimeout(t, "3s")
	f.hosts[0].writeFile("db-journal", "hot")
	program := f.startProcessOnMount(host.MountPath)
	var database *fileagent.File
	f.hosts[0].writeFile("db", "data")
	f.waitUntil(func() (err error) {
		if database, err = program.Open("db", os.O_RDWR); err != nil {
			return err
		}
		return database.Lock(newByteLock(0, true))
	})
	f.hosts[0].writeFile("other", "other data")
	unrelated := f.startProcessOnMount(host.MountPath).openFile("other", os.O_RDWR)
	require.NoError(t, unrelated.Lock(newByteLock(0, true)))
	unlocked := program.openFile("other", os.O_RDONLY)
	requireHandleContent(t, database, "data")
	statJournal := func() error {
		_, err := program.Stat("db-journal")
		return err
	}
	require.NoError(t, host.SetBlockedPeers(t.Context(), f.cluster.Gateways, f.cluster.Gateways))
	require.ErrorIs(t, statJournal(), syscall.EIO)
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))
	f.waitUntil(statJournal)
	_, err := database.ReadRange(0, 4)
	require.ErrorIs(t, err, syscall.EIO)
	requireHandleContent(t, unrelated, "other data")
	requireHandleContent(t, unlocked, "other data")

	_ = database.Close() // It repeats the error.
	database = program.openFile("db", os.O_RDWR)
	require.NoError(t, database.Lock(newByteLock(0, true)))
	requireHandleContent(t, database, "data")
}

func TestTimeoutFailsTheLockedHandlesThatItsProcessHasInherited(t *testing.T) {
	for name, variant := range map[string]struct{ beforeFork, afterFork, expected string }{
		"inherited flock":        {"fcntl.flock(data, fcntl.LOCK_EX)", "", "errno.EIO"},
		"own POSIX lock":         {"", "fcntl.lockf(second, fcntl.LOCK_EX)", "errno.EIO"},
		"POSIX lock of a parent": {"fcntl.lockf(data, fcntl.LOCK_EX)", "", "0"},
	} {
		t.Run(name, func(t *testing.T) {
			f, host := startHostWithTimeout(t, "3s")
			f.hosts[0].runScript("printf data > db; printf hot > db-journal")
			script := f.startSuspendedScript(formatPython(`
import errno
directory = "` + filepath.Join(host.MountPath, f.directory) + `/"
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
			require.NoError(t, host.SetBlockedPeers(t.Context(), f.cluster.Gateways, f.cluster.Gateways))
			finished := make(chan error, 1)
			go func() { finished <- script.finishScript() }()
			f.waitUntil(func() error {
				_, err := f.hosts[0].Stat("timed-out")
				return err
			})
			require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))
			require.NoError(t, <-finished)
		})
	}
}

package test

import (
	"os"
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

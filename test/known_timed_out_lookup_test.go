package test

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

// SQLite makes these calls, and takes the error of the stat for an absent journal.
func TestKnownBugLockHolderContinuesAfterItsLookupHasTimedOut(t *testing.T) {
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
	statJournal := func() error {
		_, err := program.Stat("db-journal")
		return err
	}
	require.NoError(t, host.SetBlockedPeers(t.Context(), f.cluster.Gateways, f.cluster.Gateways))
	require.ErrorIs(t, statJournal(), syscall.EIO)
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))
	f.waitUntil(statJournal)
	var violation error
	if _, err := database.ReadRange(0, 4); err == nil {
		violation = errors.New("the lock is still usable after a lookup under it has failed")
	}
	devclustertest.ExpectViolation(t, "lock-changes/04", violation)
}

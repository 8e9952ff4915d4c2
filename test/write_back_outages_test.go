package test

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func TestWriteBackWithoutLeaseIsSavedAfterPartition(t *testing.T) {
	f, setPartitioned := startClusterWithShortTimeout(t, nil)
	f.hosts[1].runScript("printf 'old old' > doc; printf x > probe")
	file, probe := f.openWithRetries("doc", os.O_RDWR), f.openWithRetries("probe", os.O_WRONLY)
	f.waitUntil(func() error { return file.WriteRange(4, []byte("new")) })
	f.waitUntil(func() error { return file.StoreMapped([]byte("new")) })
	setPartitioned(true)
	f.waitUntil(func() error {
		if probe.WriteRange(0, []byte("x")) == nil {
			return errors.New("the host still trusts its lease")
		}
		return nil
	})
	require.ErrorIs(t, file.SyncMapping(), syscall.EIO)
	setPartitioned(false)
	f.waitUntil(file.Sync)
	f.waitForTree(tree{"doc": "new new", "probe": "x"})
}

// storeAfterTimeoutOfSave returns a handle that has stored "one" and then "two", and whose msync has timed out after each.
func storeAfterTimeoutOfSave(t *testing.T) (f *fixture, file *fileagent.File, setPartitioned func(bool)) {
	f, setPartitioned = startClusterWithShortTimeout(t, longLease)
	f.hosts[1].writeFile("doc", "old")
	file = f.openWithRetries("doc", os.O_RDWR)
	f.waitUntil(func() error { return file.StoreMapped([]byte("one")) })
	setPartitioned(true)
	require.ErrorIs(t, file.SyncMapping(), syscall.EIO)
	require.NoError(t, file.StoreMapped([]byte("two")))
	require.ErrorIs(t, file.SyncMapping(), syscall.EIO)
	return f, file, setPartitioned
}

func TestWriteBackAfterTimeoutOfSaveIsSavedAfterPartition(t *testing.T) {
	f, file, setPartitioned := storeAfterTimeoutOfSave(t)
	setPartitioned(false)
	var content []byte
	f.waitUntil(func() (err error) {
		content, err = file.ReadRange(0, 3)
		return err
	})
	require.Equal(t, "two", string(content))
	f.waitUntil(file.Sync)
	f.waitForTree(tree{"doc": "two"})
}

func TestWriteBackOfKilledProcessAfterTimeoutOfSaveBecomesConflictCopy(t *testing.T) {
	f, _, setPartitioned := storeAfterTimeoutOfSave(t)
	require.NoError(t, f.hosts[0].Kill())
	setPartitioned(false)
	f.hosts = f.hosts[1:]
	f.waitForTree(tree{"doc": "one", "doc.conflict": "two"})
}

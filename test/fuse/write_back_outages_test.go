package fuse

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func TestWriteBackWithoutLeaseIsSavedAfterPartition(t *testing.T) {
	f, setPartitioned := e2e.StartClusterWithShortTimeout(t, nil)
	f.Hosts[1].RunScript("printf 'old old' > doc; printf x > probe")
	file, probe := openWithRetries(f, "doc", os.O_RDWR), openWithRetries(f, "probe", os.O_WRONLY)
	f.WaitUntil(func() error { return file.WriteRange(4, []byte("new")) })
	f.WaitUntil(func() error { return file.StoreMapped([]byte("new")) })
	setPartitioned(true)
	f.WaitUntil(func() error {
		if probe.WriteRange(0, []byte("x")) == nil {
			return errors.New("the host still trusts its lease")
		}
		return nil
	})
	require.ErrorIs(t, file.SyncMapping(), syscall.EIO)
	setPartitioned(false)
	f.WaitUntil(file.Sync)
	f.WaitForTree(e2e.Tree{"doc": "new new", "probe": "x"})
}

// storeAfterTimeoutOfSave returns a handle that has stored "one" and then "two", and whose msync has timed out after
// each.
func storeAfterTimeoutOfSave(t *testing.T) (f *e2e.Fixture, file *fileagent.File, setPartitioned func(bool)) {
	f, setPartitioned = e2e.StartClusterWithShortTimeout(t, e2e.LongLease)
	f.Hosts[1].MustWriteFile("doc", "old")
	file = openWithRetries(f, "doc", os.O_RDWR)
	f.WaitUntil(func() error { return file.StoreMapped([]byte("one")) })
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
	f.WaitUntil(func() (err error) {
		content, err = file.ReadRange(0, 3)
		return err
	})
	require.Equal(t, "two", string(content))
	f.WaitUntil(file.Sync)
	f.WaitForTree(e2e.Tree{"doc": "two"})
}

func TestWriteBackOfKilledProcessAfterTimeoutOfSaveBecomesConflictCopy(t *testing.T) {
	f, _, setPartitioned := storeAfterTimeoutOfSave(t)
	require.NoError(t, f.Hosts[0].Kill())
	setPartitioned(false)
	f.Hosts = f.Hosts[1:]
	f.WaitForTree(e2e.Tree{"doc": "one", "doc.conflict": "two"})
}

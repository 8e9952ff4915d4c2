package disk

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func createFile(t *testing.T) (fs *FS, file vfs.File, path string) {
	directory := t.TempDir()
	fs, err := Open(directory, true)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, fs.Close()) })
	path = filepath.Join(directory, "file")
	file, err = fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write([]byte("synced"))
	require.NoError(t, err)
	require.NoError(t, file.SyncData())
	return fs, file, path
}

func requireContent(t *testing.T, path, expected string) {
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
}

func applyFaults(t *testing.T, fs *FS, path string, faults Faults) {
	require.NoError(t, SetFaults(filepath.Dir(path), faults))
	require.Eventually(t, func() bool { return *fs.faulty.faults.Load() == faults }, time.Minute, time.Millisecond)
}

func TestUnsyncedWritesStayInTheProcessAcrossCloseAndRename(t *testing.T) {
	fs, file, path := createFile(t)
	_, err := file.Write([]byte(" unsynced"))
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.NoError(t, fs.Rename(path, path+".new"))
	requireContent(t, path+".new", "synced")

	reader, err := fs.Open(path + ".new")
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	requireContent(t, path+".new", "synced unsynced")
}

func TestFullDiskRefusesGrowthAndPermitsOverwrites(t *testing.T) {
	fs, file, path := createFile(t)
	defer file.Close()
	applyFaults(t, fs, path, Faults{Full: true})
	_, err := fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	require.ErrorIs(t, err, syscall.ENOSPC)
	_, err = file.Write([]byte("!"))
	require.ErrorIs(t, err, syscall.ENOSPC)
	_, err = file.WriteAt([]byte("S"), 0)
	require.NoError(t, err)

	applyFaults(t, fs, path, Faults{})
	_, err = file.Write([]byte("!"))
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	requireContent(t, path, "Synced!")
}

func TestSlowDiskDelaysSync(t *testing.T) {
	fs, file, path := createFile(t)
	defer file.Close()
	applyFaults(t, fs, path, Faults{Delay: 80 * time.Millisecond})
	start := time.Now()
	require.NoError(t, file.Sync())
	require.GreaterOrEqual(t, time.Since(start), 80*time.Millisecond)
}

func TestDataDirectoryIsPrivate(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Chmod(directory, 0o755))
	_, err := Open(directory, false)
	require.NoError(t, err)
	info, err := os.Stat(directory)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o700), info.Mode().Perm())
}

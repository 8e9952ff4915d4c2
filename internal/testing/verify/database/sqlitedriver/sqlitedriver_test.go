package sqlitedriver

import (
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/testing/verify/database"
)

func TestOnlyWrongBytesCountAsCorruption(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	path := filepath.Join(t.TempDir(), "test"+database.Extension)
	insertRow := func(beforeSecondRow func()) (isCorrupt bool, err error) {
		connection, err := database.Open(path)
		require.NoError(t, err)
		defer os.Remove(path)
		defer connection.Close()
		return detectCorruption(func() error {
			_, err := connection.InsertRow(1)
			require.NoError(t, err)
			beforeSecondRow()
			_, err = connection.InsertRow(2)
			return err
		})
	}

	isCorrupt, err := insertRow(func() { failReads(t, path) })
	require.ErrorContains(t, err, "malformed")
	require.False(t, isCorrupt)

	isCorrupt, err = insertRow(func() {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		const changeCounterOffset, tablePageOffset = 24, 4096
		content[changeCounterOffset]++
		content[tablePageOffset] = 0xff
		require.NoError(t, os.WriteFile(path, content, 0o600))
	})
	require.ErrorContains(t, err, "malformed")
	require.True(t, isCorrupt)
}

// failReads replaces each descriptor of path with one of this process's memory, whose unmapped first page reads as EIO.
func failReads(t *testing.T, path string) {
	memory, err := os.OpenFile("/proc/self/mem", os.O_RDWR, 0)
	require.NoError(t, err)
	defer memory.Close()
	expected, err := os.Stat(path)
	require.NoError(t, err)
	for descriptor := range 256 {
		if actual, err := os.Stat("/proc/self/fd/" + strconv.Itoa(descriptor)); err == nil && os.SameFile(actual, expected) {
			require.NoError(t, unix.Dup3(int(memory.Fd()), descriptor, unix.O_CLOEXEC))
		}
	}
}

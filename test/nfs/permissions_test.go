package nfs

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCallsWithoutAnOpenObeyTheChmodOfAnotherHost(t *testing.T) {
	f := newFixture(t)
	f.writeFile("doc", "content")
	mounted := f.mountHost(0)
	mounted.runSource(`writer = os.open("doc", os.O_RDWR)`)
	require.NoError(t, os.Chmod(f.getPath("doc"), 0o600))
	mounted.runSource(`
		set_user(1002)
		assert_equal(get_errno(os.utime, writer), "EACCES")
		assert_equal(get_errno(os.truncate, f"/proc/self/fd/{writer}", 0), "EACCES")`)
	f.requireContent("doc", "content")
}

func TestChmodOfAnotherUserThanTheWriterReachesTheWinnerOfARace(t *testing.T) {
	f := newFixture(t)
	f.writeFile("doc", "first")
	require.NoError(t, os.Chown(f.getPath("doc"), 1001, 1001))
	mounted := f.mountHost(0)
	mounted.runSource(`writer = os.open("doc", os.O_RDWR); os.write(writer, b"+"); os.fsync(writer)`)
	f.writeFile("doc", "second")
	mounted.runSource(`set_user(1001); os.fchmod(writer, 0o600)`)
	info, err := os.Stat(f.getPath("doc"))
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode())
}

func TestUploadedProgramHasNoSetuidBit(t *testing.T) {
	f := newFixture(t)
	metadata := map[string]string{"file-permissions": "0106755"}
	_, err := f.bucket.PutWithMetadata(t.Context(), "program", []byte("code"), metadata)
	require.NoError(t, err)
	f.waitUntil(func() error { return f.checkContent("program", "code") })
	f.mountHost(0).runSource(`assert_equal(os.stat("program").st_mode, 0o100755)`)
}

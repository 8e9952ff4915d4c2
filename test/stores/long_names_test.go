package stores

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

var (
	longestPortableName = strings.Repeat("n", keymap.MaxPortableNameBytes)
	unportableName      = longestPortableName + "n"
)

func TestLongDirectoryNameIsRefusedOnMinIO(t *testing.T) {
	f := e2e.StartMinIOCluster(t)
	host := f.Hosts[0]
	require.NoError(t, host.Mkdir(longestPortableName))
	require.ErrorIs(t, host.Mkdir(unportableName), syscall.ENAMETOOLONG)
	require.ErrorIs(t, host.Rename(longestPortableName, unportableName), syscall.ENAMETOOLONG)
	host.MustWriteFile(unportableName, "file")
}

func TestLongFileNameIsRefusedOnSeaweedFS(t *testing.T) {
	f := e2e.StartSeaweedFSCluster(t, func(*e2e.Fixture) {})
	host := f.Hosts[0]
	host.MustWriteFile(longestPortableName, "file")
	require.ErrorIs(t, host.WriteFile(unportableName, []byte("file")), syscall.ENAMETOOLONG)
	require.ErrorIs(t, host.Rename(longestPortableName, unportableName), syscall.ENAMETOOLONG)
	require.Contains(t, host.RunScript("LC_ALL=C ln n* "+unportableName+" 2>&1 || true"), "too long")

	file := host.StartWrite(longestPortableName, os.O_WRONLY, "edit")
	f.PutObject(longestPortableName, "object")
	require.NoError(t, file.Close())
	f.RunTool("sync", f.Directory)
	require.Len(t, host.RunScript("ls *.conflict-*"), keymap.MaxPortableNameBytes)
	require.NoError(t, host.Mkdir(unportableName))
}

package test

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/keymap"
)

var (
	longestPortableName = strings.Repeat("n", keymap.MaxPortableNameBytes)
	unportableName      = longestPortableName + "n"
)

func TestLongDirectoryNameIsRefusedOnMinIO(t *testing.T) {
	f := startMinIOCluster(t)
	host := f.hosts[0]
	require.NoError(t, host.Mkdir(longestPortableName))
	require.ErrorIs(t, host.Mkdir(unportableName), syscall.ENAMETOOLONG)
	require.ErrorIs(t, host.Rename(longestPortableName, unportableName), syscall.ENAMETOOLONG)
	host.writeFile(unportableName, "file")
}

func TestLongFileNameIsRefusedOnSeaweedFS(t *testing.T) {
	f := startSeaweedFSCluster(t, func(*fixture) {})
	host := f.hosts[0]
	host.writeFile(longestPortableName, "file")
	require.ErrorIs(t, host.WriteFile(unportableName, []byte("file")), syscall.ENAMETOOLONG)
	require.ErrorIs(t, host.Rename(longestPortableName, unportableName), syscall.ENAMETOOLONG)
	require.Contains(t, host.runScript("LC_ALL=C ln n* "+unportableName+" 2>&1 || true"), "too long")

	file := host.startWrite(longestPortableName, os.O_WRONLY, "edit")
	f.putObject(longestPortableName, "object")
	require.NoError(t, file.Close())
	f.runTool("sync", f.directory)
	require.Len(t, host.runScript("ls *.conflict-*"), keymap.MaxPortableNameBytes)
	require.NoError(t, host.Mkdir(unportableName))
}

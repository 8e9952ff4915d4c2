package fuse

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestExclusiveCreateFailsForNamesThatTheHostHasNotSeen(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[1].MustWriteFile("first", "")
	f.Hosts[0].RunScript("echo -n old > file; mkdir directory; ln -s absent symlink")
	for _, name := range []string{"file", "directory", "symlink", "file"} {
		_, err := f.Hosts[1].Open(name, e2e.ExclusiveCreateFlags)
		require.ErrorIs(t, err, syscall.EEXIST, name)
	}
	f.Hosts[1].RequireContent("file", "old")
}

func TestExclusiveCreateResolvesAnEarlierComponentWithTheSameName(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[1].MustWriteFile("first", "")
	f.Hosts[0].RunScript("mkdir a b; ln -s b symlink")
	for path, resolvedPath := range map[string]string{"a/a": "a/a", "symlink/b": "b/b"} {
		require.NoError(t, f.Hosts[1].StartWrite(path, e2e.ExclusiveCreateFlags, "new").Close())
		f.Hosts[0].RequireContent(resolvedPath, "new")
	}
}

package test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExclusiveCreateFailsForNamesThatTheHostHasNotSeen(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[1].writeFile("first", "")
	f.hosts[0].runScript("echo -n old > file; mkdir directory; ln -s absent symlink")
	for _, name := range []string{"file", "directory", "symlink", "file"} {
		_, err := f.hosts[1].Open(name, exclusiveCreateFlags)
		require.ErrorIs(t, err, syscall.EEXIST, name)
	}
	f.hosts[1].requireContent("file", "old")
}

func TestExclusiveCreateResolvesAnEarlierComponentWithTheSameName(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[1].writeFile("first", "")
	f.hosts[0].runScript("mkdir a b; ln -s b symlink")
	for path, resolvedPath := range map[string]string{"a/a": "a/a", "symlink/b": "b/b"} {
		require.NoError(t, f.hosts[1].startWrite(path, exclusiveCreateFlags, "new").Close())
		f.hosts[0].requireContent(resolvedPath, "new")
	}
}

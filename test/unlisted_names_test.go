package test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestNamesThatSeaweedFSDoesNotListAreRefused(t *testing.T) {
	f := startSeaweedFSCluster(t, func(*fixture) {})
	host := f.hosts[0]
	host.writeFile("doc", "file")
	for _, name := range []string{".uploads", "a\x01b", "a\ufffeb"} {
		require.ErrorIs(t, host.Mkdir(name), syscall.ENOTSUP)
		require.ErrorIs(t, host.WriteFile(name, []byte("file")), syscall.ENOTSUP)
		require.ErrorIs(t, host.Rename("doc", name), syscall.ENOTSUP)
	}
	require.ErrorIs(t, host.Mkdir(".uploads-2027"), syscall.ENOTSUP)
	host.writeFile(".uploads.tar.a1B2c3", "temporary")
	require.NoError(t, host.Rename(".uploads.tar.a1B2c3", "uploads\t.tar"))
}

func TestKnownBugObjectBelowUploadsIsNotListedOnSeaweedFS(t *testing.T) {
	f := startSeaweedFSCluster(t, func(f *fixture) {
		f.putObject("index", "listed")
		f.putObject(".uploads/doc", "hidden")
	})
	f.runTool("sync", f.directory)
	var violation error
	if f.hosts[0].runScript("find . -name doc") == "" {
		violation = errors.New("the mount does not list .uploads/doc")
	}
	devclustertest.ExpectViolation(t, "operations/02", violation)
}

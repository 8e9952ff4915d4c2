package stores

import (
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestNamesThatSeaweedFSDoesNotListAreRefused(t *testing.T) {
	f := e2e.StartSeaweedFSCluster(t, func(*e2e.Fixture) {})
	host := f.Hosts[0]
	host.MustWriteFile("doc", "file")
	for _, name := range []string{".uploads", "a\x01b", "a\ufffeb"} {
		require.ErrorIs(t, host.Mkdir(name), syscall.ENOTSUP)
		require.ErrorIs(t, host.WriteFile(name, []byte("file")), syscall.ENOTSUP)
		require.ErrorIs(t, host.Rename("doc", name), syscall.ENOTSUP)
	}
	require.ErrorIs(t, host.Mkdir(".uploads-2027"), syscall.ENOTSUP)
	host.MustWriteFile(".uploads.tar.a1B2c3", "temporary")
	require.NoError(t, host.Rename(".uploads.tar.a1B2c3", "uploads\t.tar"))
}

func TestKnownBugObjectBelowUploadsIsNotListedOnSeaweedFS(t *testing.T) {
	f := e2e.StartSeaweedFSCluster(t, func(f *e2e.Fixture) {
		f.PutObject("index", "listed")
		f.PutObject(".uploads/doc", "hidden")
	})
	f.RunTool("sync", f.Directory)
	var violation error
	if f.Hosts[0].RunScript("find . -name doc") == "" {
		violation = errors.New("the mount does not list .uploads/doc")
	}
	devclustertest.ExpectViolation(t, "operations/02", violation)
}

package locks

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestAbsentHostKeepsBaseFromAdvanceUnderSidecarLock(t *testing.T) {
	const baseSize = 300_000
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	releaseExports := f.HoldExports("")
	base := e2e.GenerateContent(1, baseSize)
	f.Hosts[1].RunScript("printf first > doc; printf lock > doc.lock")
	file, sidecar := f.Hosts[0].OpenFile("doc", os.O_RDWR), f.Hosts[0].OpenFile("doc.lock", os.O_RDONLY)
	f.Hosts[1].MustWriteFile("doc", base)
	require.NoError(t, sidecar.Lock(e2e.ExclusiveFlock))
	e2e.RequireHandleContent(t, file, base)
	require.NoError(t, errors.Join(sidecar.Unlock(e2e.ExclusiveFlock), file.WriteRange(0, []byte("edit"))))
	f.ExpireLease(func() {
		f.Hosts[1].MustWriteFile("doc", "other")
		releaseExports()
		f.RunTool("drain")
		// This chunk's grace period begins after that of the base.
		f.Hosts[1].MustWriteFile("unheld", e2e.GenerateContent(3, baseSize+3))
		f.Hosts[1].MustWriteFile("unheld", "other")
		f.WaitForCollection(baseSize + 3)
	})
	require.ErrorIs(t, file.Close(), syscall.EIO, "the edit has lost to a file save")
	f.WaitForTree(e2e.Tree{
		"doc": "other", "doc.lock": "lock", "unheld": "other", "doc.conflict": "edit" + base[len("edit"):],
	})
}

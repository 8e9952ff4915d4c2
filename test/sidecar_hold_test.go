package test

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestAbsentHostKeepsBaseFromAdvanceUnderSidecarLock(t *testing.T) {
	const baseSize = 300_000
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	releaseExports := f.holdExports("")
	base := generateContent(1, baseSize)
	f.hosts[1].runScript("printf first > doc; printf lock > doc.lock")
	file, sidecar := f.hosts[0].openFile("doc", os.O_RDWR), f.hosts[0].openFile("doc.lock", os.O_RDONLY)
	f.hosts[1].writeFile("doc", base)
	require.NoError(t, sidecar.Lock(exclusiveFlock))
	requireHandleContent(t, file, base)
	require.NoError(t, errors.Join(sidecar.Unlock(exclusiveFlock), file.WriteRange(0, []byte("edit"))))
	f.expireLease(func() {
		f.hosts[1].writeFile("doc", "other")
		releaseExports()
		f.runTool("drain")
		// This chunk's grace period begins after that of the base.
		f.hosts[1].writeFile("unheld", generateContent(3, baseSize+3))
		f.hosts[1].writeFile("unheld", "other")
		f.waitForCollection(baseSize + 3)
	})
	require.ErrorIs(t, file.Close(), syscall.EIO, "the edit has lost to a file save")
	f.waitForTree(tree{"doc": "other", "doc.lock": "lock", "unheld": "other", "doc.conflict": "edit" + base[len("edit"):]})
}

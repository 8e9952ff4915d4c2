package test

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestKnownBugUnlinkAfterARenameAndAnEditDropsAnUnreadPut(t *testing.T) {
	f := useSharedCluster(t)
	reader := f.startProcess(0)
	f.importObject("doc", "base")
	reader.requireContent("doc", "base")
	f.importObject("doc", "object")
	require.NoError(t, errors.Join(f.hosts[1].Rename("doc", "done"), f.hosts[1].startWrite("done", os.O_WRONLY, "O").Close(), reader.Unlink("done")))
	devclustertest.ExpectViolation(t, "desktop/02", f.syncAndCompare(tree{"done.conflict": "object"}))
}

func TestKnownBugUnlinkAfterAnEditAndARenameDropsAnUnreadPut(t *testing.T) {
	f := useSharedCluster(t)
	reader := f.startProcess(0)
	f.importObject("doc", "base")
	reader.requireContent("doc", "base")
	f.importObject("doc", "object")
	require.NoError(t, errors.Join(f.hosts[1].startWrite("doc", os.O_WRONLY, "O").Close(), reader.Rename("doc", "done"), reader.Unlink("done")))
	devclustertest.ExpectViolation(t, "desktop/02", f.syncAndCompare(tree{"done.conflict": "object"}))
}

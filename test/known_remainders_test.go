package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestKnownBugRollbackOfADirectoryCopiesThePutThatItMovedAway(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("current/doc", "first")
	require.NoError(t, f.hosts[0].Rename("current", "previous"))
	f.runTool("sync", f.directory)
	f.importObject("current/doc", "second")
	f.runTool("sync", f.directory)
	f.hosts[0].runScript("mv current rejected; mv previous current")
	devclustertest.ExpectViolation(t, "retest-sync/03", f.syncAndCompare(tree{"current/doc": "first", "rejected/doc": "second"}))
	f.waitForTree(tree{"current/doc": "first", "current/doc.conflict": "second", "rejected/doc": "second"})
}

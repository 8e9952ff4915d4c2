package test

import (
	"fmt"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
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

func TestKnownBugTemporaryFileThatLosesItsRenameGetsNoTags(t *testing.T) {
	f := startMinimalCluster(t)
	f.importProtectedObject("doc")
	f.hosts[0].writeFile("doc.tmp", "edited")
	f.importObject("doc", "plain")
	require.NoError(t, f.hosts[0].Rename("doc.tmp", "doc"))
	f.waitForTree(tree{"doc": "plain", "doc.conflict": "edited"})

	var violation error
	if tagCount := aws.ToInt32(f.headObject(f.hosts[0].runScript("ls doc.conflict-*")).TagCount); tagCount != 1 {
		violation = fmt.Errorf("the conflict copy has %d tags, expected 1", tagCount)
	}
	devclustertest.ExpectViolation(t, "objects/03", violation)
}

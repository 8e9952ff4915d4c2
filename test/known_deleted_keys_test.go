package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

// The scan can remove the subdirectory before the rename, so this test only logs.
func TestKnownBugRenameWithoutAFeedKeepsAnEmptiedSubdirectory(t *testing.T) {
	f, expected := importTreeWithoutFeed(t, 20, 1)
	f.deleteObject("old/5/0")
	delete(expected, "new/5/0")
	require.NoError(t, f.hosts[0].Rename("old", "new"))
	violation := f.syncAndCompare(expected)
	if violation != nil {
		expected["new/5/"] = ""
		f.waitForTree(expected)
	}
	devclustertest.LogViolation(t, "review/01", violation)
}

// The scan can import the delete before the PUT, so this test only logs.
func TestKnownBugPutDirectlyAfterADeleteKeepsTheFormerMode(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("mkdir -m 700 inbox; echo public > inbox/doc; chmod 666 inbox/doc")
	f.runTool("sync", f.directory)
	f.setStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	f.deleteObject("inbox/doc")
	f.putObject("inbox/doc", "private")
	f.setStoreFaults(control.Faults{})
	f.waitForOutput(f.hosts[0], "cat inbox/doc", "private")
	f.runTool("sync", f.directory)
	devclustertest.LogViolation(t, "review/02", compareContent("600", []byte(f.hosts[0].runScript("stat -c %a inbox/doc"))))
}

package test

import (
	"testing"

	"github.com/stretchr/testify/require"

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

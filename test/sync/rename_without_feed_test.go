package sync

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestDirectoryRenameWithoutAFeedMovesEveryKey(t *testing.T) {
	const fileCount = 100
	f := e2e.StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: append([]string{"--queue-url="}, e2e.LongLease...),
	})
	f.RunTool("sync", f.Directory)
	for key, body := range e2e.BuildClaimTree("old", fileCount) {
		f.PutObject(key, body)
	}
	f.WaitUntil(func() error { return f.Hosts[0].Rename("old", "new") })
	require.NoError(t, f.SyncAndCompare(e2e.BuildClaimTree("new", fileCount)))
}

// importTreeWithoutFeed returns a cluster that has imported the keys of expected below "old/". Its scan sends one
// request a second.
func importTreeWithoutFeed(t *testing.T, directoryCount, filesPerDirectory int) (f *e2e.Fixture, expected e2e.Tree) {
	f = e2e.StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: append([]string{"--queue-url=", "--scan-rate=100"}, e2e.LongLease...),
	})
	expected = e2e.Tree{}
	for index := range directoryCount * filesPerDirectory {
		key := fmt.Sprintf("%d/%d", index%directoryCount, index/directoryCount)
		f.PutObject("old/"+key, "object")
		expected["new/"+key] = "object"
	}
	f.RunTool("import", f.Directory)
	return f, expected
}

func TestDirectoryRenameWithoutAFeedListsOnlyChangedSubdirectories(t *testing.T) {
	const directoryCount = 300
	f, expected := importTreeWithoutFeed(t, directoryCount, 1)
	for _, key := range []string{"top", "1/0", "2/added", "3/nested/deep/added", "added/0"} {
		f.PutObject("old/"+key, "changed")
		expected["new/"+key] = "changed"
	}
	f.PutObject("old/4/kept", "changed")
	expected["new/4/kept"] = "changed"
	f.DeleteObject("old/4/0")
	delete(expected, "new/4/0")
	countListings := f.StartRequestCounter("ListObjectVersions")
	require.NoError(t, f.Hosts[0].Rename("old", "new"))
	require.Less(t, countListings(), directoryCount)
	require.NoError(t, f.SyncAndCompare(expected))
}

func TestKnownBugDirectoryRenameWithoutAFeedListsEachLargeSubdirectory(t *testing.T) {
	f, _ := importTreeWithoutFeed(t, 60, 25)
	countListings := f.StartRequestCounter("ListObjectVersions")
	require.NoError(t, f.Hosts[0].Rename("old", "new"))
	var violation error
	if count := countListings(); count >= 20 {
		violation = fmt.Errorf("the rename of an imported tree waited for %d listings", count)
	}
	devclustertest.ExpectViolation(t, "retest-gateway/05", violation)
}

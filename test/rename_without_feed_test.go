package test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestDirectoryRenameWithoutAFeedMovesEveryKey(t *testing.T) {
	const fileCount = 100
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: append([]string{"--queue-url="}, longLease...)})
	f.runTool("sync", f.directory)
	for key, body := range buildClaimTree("old", fileCount) {
		f.putObject(key, body)
	}
	f.waitUntil(func() error { return f.hosts[0].Rename("old", "new") })
	require.NoError(t, f.syncAndCompare(buildClaimTree("new", fileCount)))
}

// importTreeWithoutFeed returns a cluster that has imported the keys of expected below "old/". Its scan sends one request a second.
func importTreeWithoutFeed(t *testing.T, directoryCount, filesPerDirectory int) (f *fixture, expected tree) {
	f = startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: append([]string{"--queue-url=", "--scan-rate=100"}, longLease...)})
	expected = tree{}
	for index := range directoryCount * filesPerDirectory {
		key := fmt.Sprintf("%d/%d", index%directoryCount, index/directoryCount)
		f.putObject("old/"+key, "object")
		expected["new/"+key] = "object"
	}
	f.runTool("import", f.directory)
	return f, expected
}

func TestDirectoryRenameWithoutAFeedListsOnlyChangedSubdirectories(t *testing.T) {
	const directoryCount = 300
	f, expected := importTreeWithoutFeed(t, directoryCount, 1)
	for _, key := range []string{"top", "1/0", "2/added", "3/nested/deep/added", "added/0"} {
		f.putObject("old/"+key, "changed")
		expected["new/"+key] = "changed"
	}
	f.putObject("old/4/kept", "changed")
	expected["new/4/kept"] = "changed"
	f.deleteObject("old/4/0")
	delete(expected, "new/4/0")
	countListings := f.startRequestCounter("ListObjectVersions")
	require.NoError(t, f.hosts[0].Rename("old", "new"))
	require.Less(t, countListings(), directoryCount)
	require.NoError(t, f.syncAndCompare(expected))
}

func TestKnownBugDirectoryRenameWithoutAFeedListsEachLargeSubdirectory(t *testing.T) {
	f, _ := importTreeWithoutFeed(t, 60, 25)
	countListings := f.startRequestCounter("ListObjectVersions")
	require.NoError(t, f.hosts[0].Rename("old", "new"))
	var violation error
	if count := countListings(); count >= 20 {
		violation = fmt.Errorf("the rename of an imported tree waited for %d listings", count)
	}
	devclustertest.ExpectViolation(t, "retest-gateway/05", violation)
}

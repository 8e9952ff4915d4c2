package sync

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/bench"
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

// With more than 1,000 keys, the move looks for earlier deletes itself.
func TestLargeMoveSendsTwoHeadsAndOneCopyForEachFile(t *testing.T) {
	const fileCount = 1500
	arguments := []string{"--eager-import-rate=1000000"} // No file is then unverified.
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: arguments})
	f.Hosts[0].RunScript("mkdir old")
	err := bench.RunParallel(t.Context(), "uploading", 32, fileCount, func(_, index int) error {
		_, err := f.Bucket.PutObject(t.Context(), fmt.Sprint("old/", index), []byte(fmt.Sprint(index)))
		return err
	})
	require.NoError(t, err)
	f.WaitUntil(func() error {
		entries, err := f.Hosts[0].ReadDirectory("old")
		if err == nil && len(entries) != fileCount {
			err = fmt.Errorf("the directory has %d entries, expected %d", len(entries), fileCount)
		}
		return err
	})
	expected := e2e.Tree{}
	for index := range fileCount {
		expected[fmt.Sprint("new/", index)] = fmt.Sprint(index)
	}
	countRequests := bench.StartRequestMeter(t.Context(), &f.Cluster.Info)
	f.Hosts[0].RunScript("mv old new")
	f.WaitUntil(func() error { return f.CompareBucket(expected) })
	counts := countRequests()
	// Hedged requests and the checks for lost events add a few.
	require.Less(t, counts["HeadObject"], int64(fileCount*5/2))
	require.InDelta(t, fileCount, counts["CopyObject"], 10)
	f.WaitForTree(expected)
}

// The cut link keeps the rename between its two shards while the export to the old key ends.
func TestExportThatEndsDuringARenameBetweenShardsKeepsTheOldKey(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 3, Hosts: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	directories := f.CreateLedDirectories()
	oldKey, newKey := directories[0]+"/doc", directories[1]+"/doc"
	holdWrites := func(keyPrefix string) {
		f.ApplyToGateways(control.Rule{
			Action: control.Hold, Operations: e2e.WriteOperations, KeyPrefix: f.Bucket.Prefix + keyPrefix,
		})
	}
	f.RunTool("sync", f.Directory)
	holdWrites("")
	f.Hosts[0].MustWriteFile(oldKey, "file")
	f.WaitForHeldRequests(true)

	restoreLink := f.CutLink()
	renameResult := make(chan error, 1)
	go func() { renameResult <- f.Hosts[0].Rename(oldKey, newKey) }()
	time.Sleep(500 * time.Millisecond) // A later rename finds the export finished, which must also keep the old key.
	holdWrites(newKey)
	f.WaitForObject(oldKey, "file")
	restoreLink()
	require.NoError(t, <-renameResult)

	// The export and the delete of another file take longer than a delete of the old key would.
	otherKey := directories[0] + "/other"
	f.Hosts[0].MustWriteFile(otherKey, "file")
	f.WaitForObject(otherKey, "file")
	require.NoError(t, f.Hosts[0].Unlink(otherKey))
	expected := e2e.Tree{oldKey: "file", directories[0] + "/": "", directories[1] + "/": "", directories[2] + "/": ""}
	f.WaitUntil(func() error { return f.CompareBucket(expected) })
	f.SetStoreFaults(control.Faults{})
	f.WaitForTree(e2e.Tree{newKey: "file", directories[0] + "/": "", directories[1] + "/": "", directories[2] + "/": ""})
}

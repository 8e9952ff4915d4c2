package sync

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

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

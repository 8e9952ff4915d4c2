package test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// With more than 1,000 keys, the move looks for earlier deletes itself.
func TestLargeMoveSendsTwoHeadsAndOneCopyForEachFile(t *testing.T) {
	const fileCount = 1500
	arguments := []string{"--eager-import-rate=1000000"} // No file is then unverified.
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: arguments})
	f.hosts[0].runScript("mkdir old")
	err := bench.RunParallel(t.Context(), "uploading", 32, fileCount, func(_, index int) error {
		_, err := f.bucket.PutObject(t.Context(), fmt.Sprint("old/", index), []byte(fmt.Sprint(index)))
		return err
	})
	require.NoError(t, err)
	f.waitUntil(func() error {
		entries, err := f.hosts[0].ReadDirectory("old")
		if err == nil && len(entries) != fileCount {
			err = fmt.Errorf("the directory has %d entries, expected %d", len(entries), fileCount)
		}
		return err
	})
	expected := tree{}
	for index := range fileCount {
		expected[fmt.Sprint("new/", index)] = fmt.Sprint(index)
	}
	countRequests := bench.StartRequestMeter(t.Context(), &f.cluster.Info)
	f.hosts[0].runScript("mv old new")
	f.waitUntil(func() error { return f.compareBucket(expected) })
	counts := countRequests()
	// Hedged requests and the checks for lost events add a few.
	require.Less(t, counts["HeadObject"], int64(fileCount*5/2))
	require.InDelta(t, fileCount, counts["CopyObject"], 10)
	f.waitForTree(expected)
}

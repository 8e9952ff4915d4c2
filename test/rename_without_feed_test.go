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

func TestKnownBugDirectoryRenameWithoutAFeedListsEverySubdirectory(t *testing.T) {
	const directoryCount = 200
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: append([]string{"--queue-url="}, longLease...)})
	for index := range directoryCount {
		f.putObject(fmt.Sprintf("old/%d/document", index), "object")
	}
	f.runTool("sync", f.directory)
	countListings := f.startRequestCounter("ListObjectVersions")
	require.NoError(t, f.hosts[0].Rename("old", "new"))
	var violation error
	if count := countListings(); count >= directoryCount {
		violation = fmt.Errorf("the rename of an imported tree waited for %d listings", count)
	}
	devclustertest.ExpectViolation(t, "retest-gateway/05", violation)
}

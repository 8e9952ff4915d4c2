package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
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

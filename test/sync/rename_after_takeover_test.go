package sync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// Once their leaders have stopped, only the host knows that the PUT preceded a temporary file on another shard.
func TestTakeoverKeepsTheOrderOfAnImportAndATemporaryFile(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 3, Hosts: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	directories := f.CreateLedDirectories()
	document, temporary := directories[0]+"/doc", directories[1]+"/doc.tmp"
	f.ImportObject(document, "object")
	f.Hosts[0].MustWriteFile(temporary, "file")
	f.TakeOver()
	f.Cluster.Gateways[0].Stop()
	require.NoError(t, f.Hosts[0].Rename(temporary, document))
	f.WaitForTree(e2e.Tree{document: "file", directories[0] + "/": "", directories[1] + "/": "", directories[2] + "/": ""})
}

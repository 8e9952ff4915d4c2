package operations

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestRacesAreDecidedAcrossRecovery(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	for _, name := range []string{"scan.tmp", "log", "log.1", "state", "edited"} {
		f.Hosts[0].MustWriteFile(name, name)
	}
	f.WaitForObject("edited", "edited")
	f.Hosts[0].RequireContent("state", "state")
	f.Hosts[0].RequireContent("edited", "edited")
	f.RunTool("sync", f.Directory)
	f.Cluster.Gateways[1].Kill()
	f.Cluster.Gateways[2].Kill()
	f.PutObject("scan", "object")
	f.AppendToObject("edited", " by a client") // keeps the metadata of the export
	f.RunTool("recover", "--lost", "2,3")

	f.WaitForOutput(f.Hosts[0], "touch probe && rm probe && stat -c %s scan", "6")
	// A lookup of the last second can belong to the rename call.
	f.Hosts[0].RunScript("sleep 1.5; mv scan.tmp scan; mv log.1 log.2; mv log log.1")
	f.Hosts[0].MustWriteFile("state", "new state")
	f.Hosts[0].MustWriteFile("edited", "stale")
	require.NoError(t, f.SyncAndCompare(e2e.Tree{
		"scan": "scan.tmp", e2e.RetainedPrefix + "scan": "object", "log.1": "log", "log.2": "log.1",
		"state": "new state", "edited": "stale", "edited.conflict": "edited by a client",
	}))
}

func TestRacesOfMovedDirectoriesAreDecidedAcrossRecovery(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.Hosts[0].RunScript(
		"mkdir batch staging new current; for name in batch staging new current; do printf $name > $name/scan; done")
	f.RunTool("sync", f.Directory)
	f.Cluster.Gateways[1].Kill()
	f.Cluster.Gateways[2].Kill()
	f.PutObject("scan", "first object")
	f.PutObject("live/scan", "second object")
	f.RunTool("recover", "--lost", "2,3")

	f.WaitForOutput(f.Hosts[0], "touch probe && rm probe && stat -c %s scan", "12")
	f.Hosts[0].RunScript("mv batch done; mv live old; mv staging live; mv current previous; mv new current")
	f.RunTool("sync", f.Directory)
	f.Hosts[0].RunScript("mv done/scan scan; rm -r done old previous")
	f.WaitForTree(e2e.Tree{
		"scan": "batch", e2e.RetainedPrefix + "scan": "first object",
		"live/scan": "staging", e2e.RetainedPrefix + "live/scan": "second object", "current/scan": "new",
	})
}

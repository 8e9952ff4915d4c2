package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestRacesAreDecidedAcrossRecovery(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	for _, name := range []string{"scan.tmp", "log", "log.1", "state", "edited"} {
		f.hosts[0].writeFile(name, name)
	}
	f.waitForConfirmedAge("edited", 0)
	f.hosts[0].requireContent("state", "state")
	f.hosts[0].requireContent("edited", "edited")
	f.runTool("sync", f.directory)
	f.cluster.Gateways[1].Kill()
	f.cluster.Gateways[2].Kill()
	f.putObject("scan", "object")
	f.appendToObject("edited", " by a client") // keeps the metadata of the export
	f.runTool("recover", "--lost", "2,3")

	f.waitForOutput(f.hosts[0], "touch probe && rm probe && stat -c %s scan", "6")
	f.hosts[0].runScript("sleep 1.5; mv scan.tmp scan; mv log.1 log.2; mv log log.1") // A lookup of the last second can belong to the rename call.
	f.hosts[0].writeFile("state", "new state")
	f.hosts[0].writeFile("edited", "stale")
	require.NoError(t, f.syncAndCompare(tree{
		"scan": "scan.tmp", "scan.conflict": "object", "log.1": "log", "log.2": "log.1",
		"state": "new state", "edited": "stale", "edited.conflict": "edited by a client",
	}))
}

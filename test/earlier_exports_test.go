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
	f.waitForObject("edited", "edited")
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
		"scan": "scan.tmp", retainedPrefix + "scan": "object", "log.1": "log", "log.2": "log.1",
		"state": "new state", "edited": "stale", "edited.conflict": "edited by a client",
	}))
}

func TestRacesOfMovedDirectoriesAreDecidedAcrossRecovery(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.hosts[0].runScript("mkdir batch staging new current; for name in batch staging new current; do printf $name > $name/scan; done")
	f.runTool("sync", f.directory)
	f.cluster.Gateways[1].Kill()
	f.cluster.Gateways[2].Kill()
	f.putObject("scan", "first object")
	f.putObject("live/scan", "second object")
	f.runTool("recover", "--lost", "2,3")

	f.waitForOutput(f.hosts[0], "touch probe && rm probe && stat -c %s scan", "12")
	f.hosts[0].runScript("mv batch done; mv live old; mv staging live; mv current previous; mv new current")
	f.runTool("sync", f.directory)
	f.hosts[0].runScript("mv done/scan scan; rm -r done old previous")
	f.waitForTree(tree{
		"scan": "batch", retainedPrefix + "scan": "first object",
		"live/scan": "staging", retainedPrefix + "live/scan": "second object", "current/scan": "new",
	})
}

package test

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestKnownBugRewriteAfterRecoveryCopiesAnObjectThatWasRead(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.importObject("state", "object")
	f.runTool("sync", f.directory)
	f.hosts[0].requireContent("state", "object")
	f.cluster.Gateways[1].Kill()
	f.cluster.Gateways[2].Kill()
	f.runTool("recover", "--lost", "2,3")
	f.waitForOutput(f.hosts[0], "touch probe && rm probe", "")
	f.hosts[0].writeFile("state", "new state")
	devclustertest.ExpectViolation(t, "procedures/19", f.syncAndCompare(tree{"state": "new state"}))
}

package test

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestObjectThatIsRenamedBackKeepsItsInheritedPermissions(t *testing.T) {
	skipUnlessRoot(t)
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Hosts: 1, Stores: 1, GatewayArgs: append([]string{"--export-delay=3s"}, longLease...)})
	f.hosts[0].runScript("mkdir -m 700 inbox")
	f.importObject("inbox/doc", "body")
	f.hosts[0].runScript("mv inbox/doc inbox/busy; mv inbox/busy inbox/doc; chmod 755 inbox")
	f.runTool("drain")
	f.startSuccessorCluster()
	f.requirePermissions(map[string]string{"inbox": "0:0 755", "inbox/doc": "0:0 600"})
}

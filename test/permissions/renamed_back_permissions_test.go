package permissions

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestObjectThatIsRenamedBackKeepsItsInheritedPermissions(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Hosts: 1, Stores: 1, GatewayArgs: append([]string{"--export-delay=3s"}, e2e.LongLease...),
	})
	f.Hosts[0].RunScript("mkdir -m 700 inbox")
	f.ImportObject("inbox/doc", "body")
	f.Hosts[0].RunScript("mv inbox/doc inbox/busy; mv inbox/busy inbox/doc; chmod 755 inbox")
	f.RunTool("drain")
	f.StartSuccessorCluster()
	f.RequirePermissions(map[string]string{"inbox": "0:0 755", "inbox/doc": "0:0 600"})
}

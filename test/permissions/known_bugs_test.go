package permissions

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// See journal/bugs/inherited-permissions-that-stay-unknown.md.

func expectOpenedFile(f *e2e.Fixture, bug, path string) {
	mode := f.Hosts[0].RunScript("stat -c %a " + path)
	devclustertest.ExpectViolation(f.T, bug, e2e.CompareContent("600", []byte(mode)))
}

func TestKnownBugNewClusterOpensAnUnreadObjectOfAWidenedDirectory(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartClusterWithUnlistedDirectory(t)
	f.PutObjectWithUserMetadata("data/", "", privateMarkerMetadata)
	f.PutObject("data/doc", "secret")
	waitForLaterStoreTime(f, "data/doc")
	f.StartProcess(0).RunScript("chmod 755 data")
	waitForMarkerMode(f, "data/", "755")
	f.StartSuccessorCluster()
	expectOpenedFile(f, "unread object in a new cluster", "data/doc")
}

func TestKnownBugClusterThatIsLostAfterAWiderMarkerPutOpensItsFiles(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 700 data")
	f.ImportObject("data/doc", "secret")
	f.RunTool("sync", f.Directory)
	waitForLaterStoreTime(f, "data/doc")
	f.ApplyToGateways(control.Rule{
		Action: control.Deny, Operations: e2e.WriteOperations, KeyPrefix: permissionRecordPrefix,
	})
	f.PutObjectWithUserMetadata("data/", "", map[string]string{"file-permissions": "0040755"})
	for _, gateway := range f.Cluster.Gateways {
		gateway.Kill()
	}
	f.SetStoreFaults(control.Faults{})
	f.StartSuccessorCluster()
	expectOpenedFile(f, "wider marker before the loss of a cluster", "data/doc")
}

func TestKnownBugVersionThatIsErasedBeforeItsImportPassesOnNoPermissions(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Cluster.Gateways[0].Kill()
	f.PutObjectWithUserMetadata("doc", "first", map[string]string{"file-permissions": "0100600"})
	erased := *f.HeadObject("doc").VersionId
	f.PutObject("doc", "second")
	f.DeleteVersionPermanently("doc", erased)
	f.RestartFirstGateway()
	f.WaitForOutput(f.Hosts[0], "cat doc", "second")
	expectOpenedFile(f, "erased private version", "doc")
}

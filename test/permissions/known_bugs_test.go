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

func TestKnownBugUnreadObjectOfTheSecondOfAChmodInheritsTheNewMode(t *testing.T) {
	f := e2e.StartClusterWithUnlistedDirectory(t)
	f.PutObjectWithUserMetadata("data/", "", privateMarkerMetadata)
	f.PutObject("data/doc", "secret")
	f.PutObjectWithUserMetadata("data/", "", publicMarkerMetadata)
	for !f.HeadObject("data/").LastModified.Equal(*f.HeadObject("data/doc").LastModified) {
		f.PutObjectWithUserMetadata("data/", "", privateMarkerMetadata)
		f.DeleteObject("data/doc")
		f.PutObject("data/doc", "secret")
		f.PutObjectWithUserMetadata("data/", "", publicMarkerMetadata)
	}
	f.Hosts = []*e2e.Process{f.StartProcess(0)}
	expectOpenedFile(f, "unread object of the second of a chmod", "data/doc")
}

func TestKnownBugClusterThatIsLostAfterTheDeleteOfAMarkerOpensItsFiles(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 700 data")
	f.ImportObject("data/doc", "secret")
	f.RunTool("sync", f.Directory)
	f.Cluster.Gateways[0].Kill()
	f.DeleteObject("data/")
	f.StartSuccessorCluster()
	expectOpenedFile(f, "deleted marker before the loss of a cluster", "data/doc")
}

func TestKnownBugVersionThatIsErasedWithoutAnEventPassesOnNoPermissions(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Cluster.Gateways[0].Kill()
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	f.PutObjectWithUserMetadata("doc", "first", map[string]string{"file-permissions": "0100600"})
	erased := *f.HeadObject("doc").VersionId
	f.PutObject("doc", "second")
	f.DeleteVersionPermanently("doc", erased)
	f.SetStoreFaults(control.Faults{})
	f.RestartFirstGateway()
	f.RunTool("sync", f.Directory)
	expectOpenedFile(f, "erased private version", "doc")
}

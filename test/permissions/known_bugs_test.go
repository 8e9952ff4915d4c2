package permissions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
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

func TestKnownBugRecordThatAMirrorDeletesWithoutAnEventOpensItsFile(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	overwritePrivateFile(f, "doc")
	waitForPermissionRecords(f, 1)
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	client := s3client.New(&f.Cluster.Info, permissionRecordPrefix)
	versionsByName, err := client.ListVersions(t.Context())
	require.NoError(t, err)
	for name := range versionsByName {
		_, err := client.DeleteObject(t.Context(), name)
		require.NoError(t, err)
	}
	f.StartSuccessorCluster()
	expectOpenedFile(f, "deleted permission record", "doc")
}

func TestKnownBugRetainedCopyOfARemovedDirectoryPassesToRoot(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir open; chown 1001:1001 open")
	f.ImportObject("open/doc", "upload")
	f.ApplyToGateways(control.Rule{
		Action: control.Deny, Operations: e2e.WriteOperations, KeyPrefix: keymap.RetainedPrefix,
	})
	f.Hosts[0].RunScript(e2e.FormatAsUser(1001, "printf saved > open/doc; rm open/doc") + "; rmdir open")
	f.SetStoreFaults(control.Faults{})
	f.WaitForRetainedCopies(e2e.RetainedCopies{"open/doc": {"upload"}})
	keysByPath, err := f.ListRetainedKeys()
	require.NoError(t, err)
	retained := &e2e.Fixture{T: t, Bucket: f.OpenRetainedBucket()}
	owner := retained.HeadObject(keysByPath["open/doc"][0]).Metadata["file-owner"]
	devclustertest.ExpectViolation(t, "copy of a removed directory", e2e.CompareContent("1001", []byte(owner)))
}

func expectOwner(f *e2e.Fixture, bug, path, expected string) {
	owner := f.Hosts[0].RunScript("stat -c %u " + path)
	devclustertest.ExpectViolation(f.T, bug, e2e.CompareContent(expected, []byte(owner)))
}

func TestKnownBugFirstMarkerOfAClientTakesReadUploadsInANewCluster(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartSmallCluster(t)
	f.ImportObject("data/doc", "public")
	waitForLaterStoreTime(f, "data/doc")
	f.PutObjectWithUserMetadata("data/", "", map[string]string{"file-permissions": "0040755", "file-owner": "1001"})
	f.RunTool("sync", f.Directory)
	f.RequirePermissions(map[string]string{"data/doc": "0:0 644"})
	f.StartSuccessorCluster()
	expectOwner(f, "first marker of a client", "data/doc", "0")
}

func TestKnownBugChmodThatChangesNothingIsUnknownToANewCluster(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 755 inbox")
	f.ImportObject("inbox/case/old", "public")
	waitForLaterStoreTime(f, "inbox/case/old")
	f.Hosts[0].RunScript("chown 1001 inbox")
	f.RunTool("sync", f.Directory)
	f.Hosts[0].RunScript("chmod 755 inbox/case")
	f.RunTool("sync", f.Directory)
	f.ImportObject("inbox/case/new", "public")
	f.RequirePermissions(map[string]string{"inbox/case/new": "0:0 644"})
	f.StartSuccessorCluster()
	expectOwner(f, "chmod that changes nothing", "inbox/case/new", "0")
}

// See journal/bugs/copies-and-postponed-changes-that-stay-open.md.
func TestKnownBugChmodBeforeTheExportOfARetainedCopyLeavesItsBits(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 755 data")
	f.ImportObject("data/doc", "upload")
	f.ApplyToGateways(control.Rule{
		Action: control.Deny, Operations: e2e.WriteOperations, KeyPrefix: keymap.RetainedPrefix,
	})
	f.Hosts[0].RunScript("chmod 700 data; printf saved > data/doc; chmod 755 data")
	f.SetStoreFaults(control.Faults{})
	f.WaitForRetainedCopies(e2e.RetainedCopies{"data/doc": {"upload"}})
	keysByPath, err := f.ListRetainedKeys()
	require.NoError(t, err)
	retained := &e2e.Fixture{T: t, Bucket: f.OpenRetainedBucket()}
	mode := retained.HeadObject(keysByPath["data/doc"][0]).Metadata["file-permissions"]
	devclustertest.ExpectViolation(t, "chmod before the export of a copy", e2e.CompareContent("0100600", []byte(mode)))
}

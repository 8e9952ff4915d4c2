package permissions

import (
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

const permissionRecordPrefix = bucket.ReservedPrefix + "permissions/"

func countPermissionRecords(f *e2e.Fixture) int {
	input := &s3.ListObjectsV2Input{Bucket: f.Bucket.Bucket, Prefix: new(permissionRecordPrefix)}
	records, err := f.Bucket.SDK.ListObjectsV2(f.T.Context(), input)
	require.NoError(f.T, err)
	return len(records.Contents)
}

func waitForPermissionRecords(f *e2e.Fixture, expectedCount int) {
	f.WaitUntil(func() error {
		return e2e.CompareContent(fmt.Sprint(expectedCount), fmt.Append(nil, countPermissionRecords(f)))
	})
}

func holdPermissionRecords(f *e2e.Fixture) {
	f.ApplyToGateways(control.Rule{
		Action: control.Hold, Operations: e2e.WriteOperations, KeyPrefix: permissionRecordPrefix,
	})
}

func TestKeptPermissionsSurviveTheLossOfTheClusterDirectlyAfterTheImport(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	overwritePrivateFile(f, "overwritten")
	f.StartSuccessorCluster()
	f.RequirePermissions(map[string]string{"overwritten": "1001:1001 600"})
	require.Equal(t, []string{"newer"}, f.ReadAllVersions()["overwritten"])
}

func TestInheritedPermissionsSurviveTheLossOfTheClusterDirectlyAfterAChmod(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 700 inbox")
	f.ImportObject("inbox/doc", "body")
	f.ImportObject("inbox/year/doc", "body")
	f.Hosts[0].RunScript("chmod 777 inbox")
	f.RunTool("sync", f.Directory)
	f.StartSuccessorCluster()
	f.RequirePermissions(map[string]string{
		"inbox": "0:0 777", "inbox/doc": "0:0 600", "inbox/year": "0:0 700", "inbox/year/doc": "0:0 600",
	})
}

func TestWiderMarkerWaitsForThePermissionsOfItsEntriesAcrossACrash(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 700 inbox")
	f.ImportObject("inbox/doc", "body")
	f.RunTool("sync", f.Directory)
	f.ApplyToGateways(control.Rule{
		Action: control.Deny, Operations: e2e.WriteOperations, KeyPrefix: permissionRecordPrefix,
	})
	f.Hosts[0].RunScript("chmod 777 inbox")
	f.RestartFirstGateway()
	f.WaitForClusterStatus(func(report *admin.Status) bool {
		return len(report.StuckKeys) == 1 && strings.HasSuffix(report.StuckKeys[0].Key, "inbox/")
	})
	require.Equal(t, "0040700", f.HeadObject("inbox/").Metadata["file-permissions"])
	f.SetStoreFaults(control.Faults{})
	f.RunTool("sync", f.Directory)
	f.StartSuccessorCluster()
	f.RequirePermissions(map[string]string{"inbox": "0:0 777", "inbox/doc": "0:0 600"})
}

func TestWiderRootWaitsForThePermissionsOfItsEntries(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("chmod 700 ..")
	input := &s3.PutObjectInput{Bucket: f.Bucket.Bucket, Key: new("doc"), Body: strings.NewReader("body")}
	_, err := f.Bucket.SDK.PutObject(t.Context(), input)
	require.NoError(t, err)
	f.WaitForOutput(f.Hosts[0], "stat -c %a ../doc", "600")
	f.Hosts[0].RunScript("chmod 777 ..")
	f.StartSuccessorCluster()
	f.RequirePermissions(map[string]string{"..": "0:0 777", "../doc": "0:0 600"})
}

func TestWiderMarkerOfAnObjectClientLeavesRecords(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 700 inbox")
	f.ImportObject("inbox/doc", "body")
	f.RunTool("sync", f.Directory)
	f.PutObjectWithUserMetadata("inbox/", "", map[string]string{"file-permissions": "0040755"})
	waitForPermissionRecords(f, 1)
	f.StartSuccessorCluster()
	f.RequirePermissions(map[string]string{"inbox": "0:0 755", "inbox/doc": "0:0 600"})
}

func TestPutOverAPrivateFileIsNotImportedBeforeItsRecord(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("echo -n old > doc; chmod 600 doc")
	f.RunTool("drain")
	holdPermissionRecords(f)
	f.PutObject("doc", "new")
	f.WaitForHeldRequests(true)
	f.Hosts[0].RequireContent("doc", "old")
	f.SetStoreFaults(control.Faults{})
	f.WaitForOutput(f.Hosts[0], "cat doc", "new")
}

func TestPutUnderOrdinaryPermissionsNeedsNoRecord(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("echo -n old > public; chown 1001:1001 public; chmod 644 public; mkdir -m 700 inbox")
	f.RunTool("drain")
	for _, body := range []string{"first", "second"} {
		for _, key := range []string{"public", "new", "inbox/doc"} {
			f.ImportObject(key, body)
		}
	}
	f.Hosts[0].RunScript("chmod 500 inbox")
	f.RunTool("sync", f.Directory)
	require.Zero(t, countPermissionRecords(f))
}

func TestDeleteOfAPrivateVersionByItsIDRemovesItsBytes(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	overwritePrivateFile(f, "doc")
	version := f.PutObject("doc", "withdrawn")
	f.WaitForOutput(f.Hosts[0], "cat doc", "withdrawn")
	f.RunTool("drain")
	f.DeleteVersionPermanently("doc", version)
	f.RunTool("sync", f.Directory)
	f.Hosts[0].RequireContent("doc", "newer")
	require.Equal(t, []string{"newer"}, f.ReadAllVersions()["doc"])
	f.StartSuccessorCluster()
	f.RequirePermissions(map[string]string{"doc": "1001:1001 600"})
}

func TestUploadThatSpansADrainKeepsItsNameAndThePermissionsOfItsFile(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	overwritePrivateFile(f, "doc")
	_, err := f.Bucket.PutMultipart(t.Context(), "doc", []byte("upload"), func() { f.RunTool("drain") })
	require.NoError(t, err)
	f.WaitForTree(e2e.Tree{"doc": "upload"})
	f.DeleteNoncurrentVersions()
	f.StartSuccessorCluster()
	f.RequirePermissions(map[string]string{"doc": "1001:1001 600"})
}

func TestPutUnderTheOldPrefixOfAMoveKeepsRecordedPermissions(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 755 job")
	overwritePrivateFile(f, "job/doc")
	release := f.HoldExports("done/")
	f.Hosts[0].RunScript("mv job done")
	f.PutObject("job/doc", "later")
	f.WaitForOutput(f.Hosts[0], "cat job/doc", "later")
	release()
	f.RequirePermissions(map[string]string{"job/doc": "1001:1001 600", "done/doc": "1001:1001 600"})
}

func TestRestoreDirectlyAfterAnUnlinkKeepsPermissionsThatNoVersionStores(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	overwritePrivateFile(f, "doc")
	version := *f.HeadObject("doc").VersionId
	require.NoError(t, f.Hosts[0].Unlink("doc"))
	f.RunTool("sync", f.Directory)
	f.RunTool("restore", f.Directory+"/doc", "--version", version)
	f.RequirePermissions(map[string]string{"doc": "1001:1001 600"})
}

func TestMarkerWithoutPermissionsOverAPrivateDirectoryGetsThem(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 700 inbox")
	f.RunTool("sync", f.Directory)
	f.PutObject("inbox/", "")
	waitForStoredMode(f, "inbox/")
	f.DeleteNoncurrentVersions()
	f.StartSuccessorCluster()
	f.RequirePermissions(map[string]string{"inbox": "0:0 700"})
}

func TestExportOfAMarkerOpensNoDirectoryThatAnObjectClientHasClosed(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 777 inbox")
	f.RunTool("sync", f.Directory)
	release := f.HoldExports("inbox/")
	f.Hosts[0].RunScript("chmod 775 inbox")
	f.WaitForHeldRequests(true)
	f.PutObjectWithUserMetadata("inbox/", "", map[string]string{"file-permissions": "0040750"})
	release()
	f.WaitForOutput(f.Hosts[0], "stat -c %a inbox", "750")
	f.WaitUntil(func() error {
		return e2e.CompareContent("0040750", []byte(f.HeadObject("inbox/").Metadata["file-permissions"]))
	})
}

func TestPrivateDirectoryDirectlyAfterAWiderMarkerKeepsItsKeysPrivate(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 700 inbox")
	f.RunTool("sync", f.Directory)
	f.PutObjectWithUserMetadata("inbox/", "", map[string]string{"file-permissions": "0040755"})
	f.WaitForOutput(f.Hosts[0], "stat -c %a inbox", "755")
	f.Hosts[0].RunScript("mkdir -m 700 inbox/private")
	f.ImportObject("inbox/private/doc", "body")
	f.Hosts[0].RunScript("chmod 700 inbox")
	f.ImportObject("inbox/doc", "body")
	f.RequirePermissions(map[string]string{"inbox/private/doc": "0:0 600", "inbox/doc": "0:0 600"})
}

func TestPutOfEqualBytesDuringThePermissionRecordOfItsKeyKeepsItsMetadata(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 700 opened")
	f.ImportObject("opened/doc", "body")
	holdPermissionRecords(f)
	f.Hosts[0].RunScript("chmod 755 opened")
	f.WaitForHeldRequests(true)
	f.PutObjectWithUserMetadata("opened/doc", "body", map[string]string{"state": "approved"})
	f.SetStoreFaults(control.Faults{})
	f.RunTool("sync", f.Directory)
	require.Equal(t, "approved", f.HeadObject("opened/doc").Metadata["state"])
	require.Equal(t, "opened/doc 600", f.Hosts[0].RunScript("stat -c '%n %a' opened/*"))
	f.StartSuccessorCluster()
	f.RequirePermissions(map[string]string{"opened/doc": "0:0 600"})
}

func TestPermissionCheckKeepsTheAuthorOfAnUnexportedRename(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartMinimalCluster(t, "--export-delay=20s", "--permission-check-interval=1s")
	f.Hosts[0].RunScript("mkdir -m 700 inbox; mkdir -m 755 public")
	f.ImportObject("inbox/doc", "body")
	f.RunTool("sync", f.Directory)
	f.Hosts[0].RunScript("mv inbox/doc public")
	waitForStoredMode(f, "public/doc")
	require.Regexp(t, "^0@", f.HeadObject("public/doc").Metadata["duplexfs-author"])
}

package test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

const permissionRecordPrefix = bucket.ReservedPrefix + "permissions/"

func (f *fixture) countPermissionRecords() int {
	input := &s3.ListObjectsV2Input{Bucket: f.bucket.Bucket, Prefix: new(permissionRecordPrefix)}
	records, err := f.bucket.SDK.ListObjectsV2(f.t.Context(), input)
	require.NoError(f.t, err)
	return len(records.Contents)
}

func (f *fixture) waitForPermissionRecords(expectedCount int) {
	f.waitUntil(func() error {
		return compareContent(fmt.Sprint(expectedCount), fmt.Append(nil, f.countPermissionRecords()))
	})
}

func (f *fixture) holdPermissionRecords() {
	f.applyToGateways(control.Rule{
		Action: control.Hold, Operations: writeOperations, KeyPrefix: permissionRecordPrefix,
	})
}

func TestKeptPermissionsSurviveTheLossOfTheClusterDirectlyAfterTheImport(t *testing.T) {
	f := startSmallCluster(t)
	f.overwritePrivateFile("overwritten")
	f.startSuccessorCluster()
	f.requirePermissions(map[string]string{"overwritten": "1001:1001 600"})
	require.Equal(t, []string{"newer"}, f.readAllVersions()["overwritten"])
}

func TestInheritedPermissionsSurviveTheLossOfTheClusterDirectlyAfterAChmod(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("mkdir -m 700 inbox")
	f.importObject("inbox/doc", "body")
	f.importObject("inbox/year/doc", "body")
	f.hosts[0].runScript("chmod 777 inbox")
	f.runTool("sync", f.directory)
	f.startSuccessorCluster()
	f.requirePermissions(map[string]string{
		"inbox": "0:0 777", "inbox/doc": "0:0 600", "inbox/year": "0:0 700", "inbox/year/doc": "0:0 600",
	})
}

func TestWiderMarkerWaitsForThePermissionsOfItsEntriesAcrossACrash(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("mkdir -m 700 inbox")
	f.importObject("inbox/doc", "body")
	f.runTool("sync", f.directory)
	f.applyToGateways(control.Rule{
		Action: control.Deny, Operations: writeOperations, KeyPrefix: permissionRecordPrefix,
	})
	f.hosts[0].runScript("chmod 777 inbox")
	f.restartFirstGateway()
	f.waitForClusterStatus(func(report *admin.Status) bool {
		return len(report.StuckKeys) == 1 && strings.HasSuffix(report.StuckKeys[0].Key, "inbox/")
	})
	require.Equal(t, "0040700", f.headObject("inbox/").Metadata["file-permissions"])
	f.setStoreFaults(control.Faults{})
	f.runTool("sync", f.directory)
	f.startSuccessorCluster()
	f.requirePermissions(map[string]string{"inbox": "0:0 777", "inbox/doc": "0:0 600"})
}

func TestWiderRootWaitsForThePermissionsOfItsEntries(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("chmod 700 ..")
	input := &s3.PutObjectInput{Bucket: f.bucket.Bucket, Key: new("doc"), Body: strings.NewReader("body")}
	_, err := f.bucket.SDK.PutObject(t.Context(), input)
	require.NoError(t, err)
	f.waitForOutput(f.hosts[0], "stat -c %a ../doc", "600")
	f.hosts[0].runScript("chmod 777 ..")
	f.startSuccessorCluster()
	f.requirePermissions(map[string]string{"..": "0:0 777", "../doc": "0:0 600"})
}

func TestWiderMarkerOfAnObjectClientLeavesRecords(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("mkdir -m 700 inbox")
	f.importObject("inbox/doc", "body")
	f.runTool("sync", f.directory)
	f.putObjectWithUserMetadata("inbox/", "", map[string]string{"file-permissions": "0040755"})
	f.waitForPermissionRecords(1)
	f.startSuccessorCluster()
	f.requirePermissions(map[string]string{"inbox": "0:0 755", "inbox/doc": "0:0 600"})
}

func TestPutOverAPrivateFileIsNotImportedBeforeItsRecord(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("echo -n old > doc; chmod 600 doc")
	f.runTool("drain")
	f.holdPermissionRecords()
	f.putObject("doc", "new")
	f.waitForHeldRequests(true)
	f.hosts[0].requireContent("doc", "old")
	f.setStoreFaults(control.Faults{})
	f.waitForOutput(f.hosts[0], "cat doc", "new")
}

func TestPutUnderOrdinaryPermissionsNeedsNoRecord(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("echo -n old > public; chown 1001:1001 public; chmod 644 public; mkdir -m 700 inbox")
	f.runTool("drain")
	for _, body := range []string{"first", "second"} {
		for _, key := range []string{"public", "new", "inbox/doc"} {
			f.importObject(key, body)
		}
	}
	f.hosts[0].runScript("chmod 500 inbox")
	f.runTool("sync", f.directory)
	require.Zero(t, f.countPermissionRecords())
}

func TestDeleteOfAPrivateVersionByItsIDRemovesItsBytes(t *testing.T) {
	f := startSmallCluster(t)
	f.overwritePrivateFile("doc")
	version := f.putObject("doc", "withdrawn")
	f.waitForOutput(f.hosts[0], "cat doc", "withdrawn")
	f.runTool("drain")
	f.deleteVersionPermanently("doc", version)
	f.runTool("sync", f.directory)
	f.hosts[0].requireContent("doc", "newer")
	require.Equal(t, []string{"newer"}, f.readAllVersions()["doc"])
	f.startSuccessorCluster()
	f.requirePermissions(map[string]string{"doc": "1001:1001 600"})
}

func TestUploadThatSpansADrainKeepsItsNameAndThePermissionsOfItsFile(t *testing.T) {
	f := startSmallCluster(t)
	f.overwritePrivateFile("doc")
	_, err := f.bucket.PutMultipart(t.Context(), "doc", []byte("upload"), func() { f.runTool("drain") })
	require.NoError(t, err)
	f.waitForTree(tree{"doc": "upload"})
	f.deleteNoncurrentVersions()
	f.startSuccessorCluster()
	f.requirePermissions(map[string]string{"doc": "1001:1001 600"})
}

func TestPutUnderTheOldPrefixOfAMoveKeepsRecordedPermissions(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("mkdir -m 755 job")
	f.overwritePrivateFile("job/doc")
	release := f.holdExports("done/")
	f.hosts[0].runScript("mv job done")
	f.putObject("job/doc", "later")
	f.waitForOutput(f.hosts[0], "cat job/doc", "later")
	release()
	f.requirePermissions(map[string]string{"job/doc": "1001:1001 600", "done/doc": "1001:1001 600"})
}

func TestRestoreDirectlyAfterAnUnlinkKeepsPermissionsThatNoVersionStores(t *testing.T) {
	f := startSmallCluster(t)
	f.overwritePrivateFile("doc")
	version := *f.headObject("doc").VersionId
	require.NoError(t, f.hosts[0].Unlink("doc"))
	f.runTool("sync", f.directory)
	f.runTool("restore", f.directory+"/doc", "--version", version)
	f.requirePermissions(map[string]string{"doc": "1001:1001 600"})
}

func TestMarkerWithoutPermissionsOverAPrivateDirectoryGetsThem(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("mkdir -m 700 inbox")
	f.runTool("sync", f.directory)
	f.putObject("inbox/", "")
	f.waitForStoredMode("inbox/")
	f.deleteNoncurrentVersions()
	f.startSuccessorCluster()
	f.requirePermissions(map[string]string{"inbox": "0:0 700"})
}

func TestExportOfAMarkerOpensNoDirectoryThatAnObjectClientHasClosed(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("mkdir -m 777 inbox")
	f.runTool("sync", f.directory)
	release := f.holdExports("inbox/")
	f.hosts[0].runScript("chmod 775 inbox")
	f.waitForHeldRequests(true)
	f.putObjectWithUserMetadata("inbox/", "", map[string]string{"file-permissions": "0040750"})
	release()
	f.waitForOutput(f.hosts[0], "stat -c %a inbox", "750")
	f.waitUntil(func() error {
		return compareContent("0040750", []byte(f.headObject("inbox/").Metadata["file-permissions"]))
	})
}

func TestPrivateDirectoryDirectlyAfterAWiderMarkerKeepsItsKeysPrivate(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("mkdir -m 700 inbox")
	f.runTool("sync", f.directory)
	f.putObjectWithUserMetadata("inbox/", "", map[string]string{"file-permissions": "0040755"})
	f.waitForOutput(f.hosts[0], "stat -c %a inbox", "755")
	f.hosts[0].runScript("mkdir -m 700 inbox/private")
	f.importObject("inbox/private/doc", "body")
	f.hosts[0].runScript("chmod 700 inbox")
	f.importObject("inbox/doc", "body")
	f.requirePermissions(map[string]string{"inbox/private/doc": "0:0 600", "inbox/doc": "0:0 600"})
}

func TestPutOfEqualBytesDuringThePermissionRecordOfItsKeyKeepsItsMetadata(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("mkdir -m 700 opened")
	f.importObject("opened/doc", "body")
	f.holdPermissionRecords()
	f.hosts[0].runScript("chmod 755 opened")
	f.waitForHeldRequests(true)
	f.putObjectWithUserMetadata("opened/doc", "body", map[string]string{"state": "approved"})
	f.setStoreFaults(control.Faults{})
	f.runTool("sync", f.directory)
	require.Equal(t, "approved", f.headObject("opened/doc").Metadata["state"])
	require.Equal(t, "opened/doc 600", f.hosts[0].runScript("stat -c '%n %a' opened/*"))
	f.startSuccessorCluster()
	f.requirePermissions(map[string]string{"opened/doc": "0:0 600"})
}

func TestPermissionCheckKeepsTheAuthorOfAnUnexportedRename(t *testing.T) {
	skipUnlessRoot(t)
	f := startMinimalCluster(t, "--export-delay=20s", "--permission-check-interval=1s")
	f.hosts[0].runScript("mkdir -m 700 inbox; mkdir -m 755 public")
	f.importObject("inbox/doc", "body")
	f.runTool("sync", f.directory)
	f.hosts[0].runScript("mv inbox/doc public")
	f.waitForStoredMode("public/doc")
	require.Regexp(t, "^0@", f.headObject("public/doc").Metadata["duplexfs-author"])
}

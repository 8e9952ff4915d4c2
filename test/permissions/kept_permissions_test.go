package permissions

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// overwritePrivateFile leaves a 1001:1001 0600 file whose permissions no version stores. It first overwrites others
// alike.
func overwritePrivateFile(f *e2e.Fixture, name string, others ...string) {
	f.Hosts[0].RunScript("echo -n old > " + name + "; chown 1001:1001 " + name + "; chmod 600 " + name)
	f.RunTool("drain")
	versions, err := f.Bucket.ListVersions(f.T.Context())
	require.NoError(f.T, err)
	for _, key := range append(others, name) {
		f.ImportObject(key, "newer")
		for _, version := range versions[key] {
			_, err := f.Bucket.SDK.DeleteObject(f.T.Context(), &s3.DeleteObjectInput{
				Bucket: f.Bucket.Bucket, Key: f.Bucket.GetFullKey(key), VersionId: &version.ID,
			})
			require.NoError(f.T, err)
		}
	}
}

func TestNewClusterHasThePermissionsOfADrainedOne(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	overwritePrivateFile(f, "overwritten")
	f.Hosts[0].RunScript(
		"chown 1000:2000 ..; chmod 750 ..; mkdir -m 700 inbox opened; chown 1001:1001 inbox opened; mkdir -m 755 closed")
	for _, key := range []string{"inbox/claim/photo", "inbox/doc", "opened/doc", "closed/doc"} {
		f.ImportObject(key, "body")
	}
	f.Hosts[0].RunScript("mv inbox/claim .; chmod 755 opened; chmod 700 closed")
	f.RunTool("drain")
	versions := f.ReadAllVersions()
	require.Len(t, versions["inbox/doc"], 1, "the object inherits the same permissions again")
	require.Len(t, versions["opened/doc"], 1, "a record has the permissions")
	require.Len(t, versions["closed/doc"], 1, "the object inherits narrower permissions")
	f.StartSuccessorCluster()
	f.RequirePermissions(map[string]string{
		"..": "1000:2000 750", "overwritten": "1001:1001 600", "claim": "1001:1001 700", "claim/photo": "1001:1001 600",
		"inbox/doc": "1001:1001 600", "opened/doc": "1001:1001 600",
	})
	f.Hosts[0].RequireContent("overwritten", "newer")
}

// waitForStoredMode waits until the current object of each of names states a mode.
func waitForStoredMode(f *e2e.Fixture, names ...string) {
	for _, name := range names {
		f.WaitUntil(func() error {
			object, err := f.Bucket.SDK.HeadObject(f.T.Context(), &s3.HeadObjectInput{
				Bucket: f.Bucket.Bucket, Key: f.Bucket.GetFullKey(name),
			})
			if err == nil && object.Metadata["file-permissions"] == "" {
				return fmt.Errorf("object %q has no permissions", name)
			}
			return err
		})
	}
}

func TestKeptPermissionsReachTheBucketWithoutADrain(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Hosts: 1, Stores: 1, GatewayArgs: append([]string{"--permission-check-interval=3s"}, e2e.LongLease...),
	})
	f.Hosts[0].RunScript("echo -n old > public; chown 1001:1001 public; chmod 644 public")
	overwritePrivateFile(f, "overwritten", "public")
	require.Equal(t, 1, countPermissionRecords(f), "the loss of its owner does not expose the public file")
	f.StartSuccessorCluster()
	f.RequirePermissions(map[string]string{"overwritten": "1001:1001 600"})
	f.Hosts[0].RequireContent("overwritten", "newer")
}

func TestInheritedPermissionsReachTheBucketWithoutADrain(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 700 inbox opened; chown 1001:1001 inbox opened")
	for _, key := range []string{"inbox/claim/photo", "opened/doc", "opened/year/doc"} {
		f.ImportObject(key, "body")
	}
	f.Hosts[0].RunScript("mv inbox/claim .; chmod 755 opened")
	waitForStoredMode(f, "claim/", "claim/photo", "opened/year/")
	f.WaitUntil(func() error {
		return e2e.CompareContent("0040755", []byte(f.HeadObject("opened/").Metadata["file-permissions"]))
	})
	f.StartSuccessorCluster()
	f.RequirePermissions(map[string]string{
		"claim": "1001:1001 700", "claim/photo": "1001:1001 600", "opened/doc": "1001:1001 600",
		"opened/year": "1001:1001 700", "opened/year/doc": "1001:1001 600",
	})
}

func TestObjectInAnArchiveTierIsNotCopiedForItsPermissions(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	proxy.AddResponseHeader("opened/doc", "X-Amz-Archive-Status", "ARCHIVE_ACCESS")
	f.Hosts[0].RunScript("mkdir -m 700 opened")
	f.ImportObject("opened/doc", "body")
	f.Hosts[0].RunScript("chmod 755 opened")
	require.NotContains(t, f.RunTool("drain"), "opened/doc")
	require.Len(t, f.ReadAllVersions()["opened/doc"], 1)
	records, err := f.Bucket.SDK.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{
		Bucket: f.Bucket.Bucket, Prefix: new(bucket.ReservedPrefix + "permissions/"),
	})
	require.NoError(t, err)
	require.Len(t, records.Contents, 1, "drain may omit the object only if a record has its permissions")
	record, err := f.Bucket.SDK.HeadObject(t.Context(), &s3.HeadObjectInput{
		Bucket: f.Bucket.Bucket, Key: records.Contents[0].Key,
	})
	require.NoError(t, err)
	require.Equal(t, "0100600", record.Metadata["file-permissions"])
}

func TestNewClusterHasThePermissionsOfAnArchivedObject(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 700 opened; chown 1001:1001 opened")
	putArchived := func(key string) {
		_, err := f.Bucket.SDK.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: f.Bucket.Bucket, Key: f.Bucket.GetFullKey(key), Body: strings.NewReader("body"),
			StorageClass: types.StorageClassGlacier,
		})
		require.NoError(t, err)
	}
	putArchived("opened/doc")
	putArchived("opened/reused")
	f.RunTool("sync", f.Directory)
	f.Hosts[0].RunScript("ls -l opened; chmod 755 opened")
	f.RunTool("drain")
	f.DeleteObject("opened/reused")
	f.WaitForAbsence(0, "opened/reused") // A delete that is imported with the next PUT keeps the file private.
	putArchived("opened/reused")
	f.StartSuccessorCluster()
	f.RequirePermissions(map[string]string{"opened/doc": "1001:1001 600", "opened/reused": "1001:1001 644"})
}

func TestPutKeepsPermissionsThatNoGatewayHasRead(t *testing.T) {
	f := e2e.StartClusterWithUnlistedDirectory(t)
	directories := []string{"unused", "in-use", "listed-before", "listed-after", "moved"}
	for _, directory := range directories {
		f.PutObject(directory+"/other", "body")
	}
	f.Hosts = []*e2e.Process{f.StartProcess(0)}
	private := map[string]string{"file-owner": "1001", "file-group": "2000", "file-permissions": "0100600"}
	expected := map[string]string{}
	for _, directory := range directories {
		if directory == "in-use" {
			f.WaitForOutput(f.Hosts[0], "cat in-use/other", "body")
			// A gateway that has read the first version keeps the file private if it imports the delete with the next PUT.
			f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
		}
		f.PutObjectWithUserMetadata(directory+"/replaced", "first", private)
		f.PutObjectWithUserMetadata(directory+"/replaced", "second", map[string]string{"file-group": "3000"})
		f.PutObjectWithUserMetadata(directory+"/deleted", "first", private)
		f.DeleteObject(directory + "/deleted")
		if directory == "listed-before" {
			f.RunTool("import", f.Directory+"/"+directory)
		}
		f.PutObject(directory+"/replaced", "third")
		f.PutObject(directory+"/deleted", "second")
		f.SetStoreFaults(control.Faults{})
		if directory == "listed-before" || directory == "listed-after" {
			f.RunTool("sync", f.Directory+"/"+directory)
		}
		if directory == "moved" {
			f.Hosts[0].RunScript("mv moved renamed")
			directory = "renamed"
			f.WaitForObject("renamed/replaced", "third")
		}
		expected[directory+"/replaced"], expected[directory+"/deleted"] = "1001:3000 600", "0:0 644"
	}
	f.RequirePermissions(expected)
}

func TestLongUnreadHistoryKeepsPermissions(t *testing.T) {
	f := e2e.StartClusterWithUnlistedDirectory(t)
	f.PutObjectWithUserMetadata("unused/private", "first", map[string]string{
		"file-owner": "1001", "file-group": "2000", "file-permissions": "0100600",
	})
	for range 70 {
		f.PutObject("unused/private", "later")
		f.PutObject("unused/plain", "later")
	}
	f.Hosts = []*e2e.Process{f.StartProcess(0)}
	f.RequirePermissions(map[string]string{"unused/private": "1001:2000 600", "unused/plain": "0:0 644"})
}

func TestPutDirectlyAfterADeleteInheritsWhatDoesNotExposeTheFile(t *testing.T) {
	cases := []struct{ name, directory, deleted, expected string }{
		{"public-in-private", "1001:1001 700", "1002:1002 666", "1001:1001 600"},
		{"setuid-in-public", "0:0 755", "1002:1002 4755", "0:0 644"},
		{"private-in-public", "0:0 755", "1002:1002 600", "1002:1002 600"},
		{"private-of-same-owner", "1001:1001 755", "1001:1001 600", "1001:1001 600"},
		{"group-writable-in-public", "0:0 755", "1002:1002 660", "1002:1002 640"},
		{"readable-in-writable", "1001:1001 770", "1002:1002 644", "1001:1001 640"},
		{"other-group-of-same-owner", "0:0 755", "0:50 640", "0:50 640"},
		{"other-writing-group-of-same-owner", "0:0 755", "0:50 660", "0:50 640"},
		{"other-group-in-private", "0:0 700", "0:50 640", "0:0 600"},
	}
	f := e2e.StartSmallCluster(t)
	expected := map[string]string{"replaced": "1002:1002 666"}
	f.Hosts[0].RunScript("echo -n old > replaced; chown 1002:1002 replaced; chmod 666 replaced")
	for _, c := range cases {
		f.Hosts[0].RunScript(
			fmt.Sprintf("set -- %s %s %s; mkdir $1; echo -n old > $1/doc; chown $2 $1; chmod $3 $1; chown $4 $1/doc; "+
				"chmod $5 $1/doc", c.name, c.directory, c.deleted))
		expected[c.name+"/doc"] = c.expected
	}
	f.RunTool("sync", f.Directory)
	f.Cluster.Gateways[0].Kill()
	f.PutObject("replaced", "new")
	for _, c := range cases {
		f.DeleteObject(c.name + "/doc")
		f.PutObject(c.name+"/doc", "new")
	}
	f.RestartFirstGateway()
	for path := range expected {
		f.WaitForOutput(f.Hosts[0], "cat "+path, "new")
	}
	f.RequirePermissions(expected)
}

func TestPutAfterTheDeleteOfALockedFileInheritsItsMode(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 700 inbox; echo -n old > inbox/doc; chmod 666 inbox/doc")
	f.RunTool("sync", f.Directory)
	holder := f.StartProcess(0).OpenFile("inbox/doc", os.O_RDWR)
	require.NoError(t, holder.Lock(e2e.ExclusiveFlock))
	f.DeleteObject("inbox/doc")
	f.WaitForAbsence(0, "inbox/doc")
	f.ImportObject("inbox/doc", "new")
	f.RequirePermissions(map[string]string{"inbox/doc": "0:0 600"})
	contender := f.Hosts[0].OpenFile("inbox/doc", os.O_RDWR)
	require.ErrorIs(t, contender.Lock(e2e.NonBlockingFlock), syscall.EAGAIN)
	require.NoError(t, holder.WriteRange(0, []byte("own")))
	require.NoError(t, holder.Unlock(e2e.ExclusiveFlock))
	require.NoError(t, contender.Lock(e2e.NonBlockingFlock))
	require.Equal(t, "newown", f.Hosts[0].RunScript("cat inbox/doc inbox/doc.conflict-*"))
}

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

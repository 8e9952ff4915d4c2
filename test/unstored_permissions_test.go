package test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

// startSuccessorCluster kills the gateways, and gives f a host of a new cluster on the same bucket.
func (f *fixture) startSuccessorCluster() *devcluster.Cluster {
	for _, gateway := range f.cluster.Gateways {
		gateway.Kill()
	}
	info := &f.cluster.Info
	store := &devcluster.ExternalStore{Endpoint: info.S3Endpoint, Region: "us-east-1", Bucket: info.Bucket, AccessKey: info.AccessKey, SecretKey: info.SecretKey}
	successor := devclustertest.Start(f.t, devcluster.Config{
		Gateways: 1, Hosts: 1, ExternalStore: store, Transfer: devcluster.TransferAtOnce, GatewayArgs: longLease,
	})
	f.hosts = []*process{f.startProcessOnMount(successor.Info.Mounts[0].Path)}
	return successor
}

// overwritePrivateFile leaves a 1001:1001 0600 file whose permissions no version stores. It first overwrites others alike.
func (f *fixture) overwritePrivateFile(name string, others ...string) {
	f.hosts[0].runScript("echo -n old > " + name + "; chown 1001:1001 " + name + "; chmod 600 " + name)
	f.runTool("drain")
	versions, err := f.bucket.ListVersions(f.t.Context())
	require.NoError(f.t, err)
	for _, key := range append(others, name) {
		f.importObject(key, "newer")
		for _, version := range versions[key] {
			_, err := f.bucket.SDK.DeleteObject(f.t.Context(), &s3.DeleteObjectInput{Bucket: f.bucket.Bucket, Key: f.bucket.GetFullKey(key), VersionId: &version.ID})
			require.NoError(f.t, err)
		}
	}
}

func TestNewClusterHasThePermissionsOfADrainedOne(t *testing.T) {
	f := startSmallCluster(t)
	f.overwritePrivateFile("overwritten")
	f.hosts[0].runScript("chown 1000:2000 ..; chmod 750 ..; mkdir -m 700 inbox opened; chown 1001:1001 inbox opened; mkdir -m 755 closed")
	for _, key := range []string{"inbox/claim/photo", "inbox/doc", "opened/doc", "closed/doc"} {
		f.importObject(key, "body")
	}
	f.hosts[0].runScript("mv inbox/claim .; chmod 755 opened; chmod 700 closed")
	f.runTool("drain")
	versions := f.readAllVersions()
	require.Len(t, versions["inbox/doc"], 1, "the object inherits the same permissions again")
	require.Len(t, versions["opened/doc"], 1, "a record has the permissions")
	require.Len(t, versions["closed/doc"], 1, "the object inherits narrower permissions")
	f.startSuccessorCluster()
	f.requirePermissions(map[string]string{
		"..": "1000:2000 750", "overwritten": "1001:1001 600", "claim": "1001:1001 700", "claim/photo": "1001:1001 600",
		"inbox/doc": "1001:1001 600", "opened/doc": "1001:1001 600",
	})
	f.hosts[0].requireContent("overwritten", "newer")
}

// waitForStoredMode waits until the current object of each of names states a mode.
func (f *fixture) waitForStoredMode(names ...string) {
	for _, name := range names {
		f.waitUntil(func() error {
			object, err := f.bucket.SDK.HeadObject(f.t.Context(), &s3.HeadObjectInput{Bucket: f.bucket.Bucket, Key: f.bucket.GetFullKey(name)})
			if err == nil && object.Metadata["file-permissions"] == "" {
				return fmt.Errorf("object %q has no permissions", name)
			}
			return err
		})
	}
}

func TestKeptPermissionsReachTheBucketWithoutADrain(t *testing.T) {
	skipUnlessRoot(t)
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Hosts: 1, Stores: 1, GatewayArgs: append([]string{"--permission-check-interval=3s"}, longLease...)})
	f.hosts[0].runScript("echo -n old > public; chown 1001:1001 public; chmod 644 public")
	f.overwritePrivateFile("overwritten", "public")
	require.Equal(t, 1, f.countPermissionRecords(), "the loss of its owner does not expose the public file")
	f.startSuccessorCluster()
	f.requirePermissions(map[string]string{"overwritten": "1001:1001 600"})
	f.hosts[0].requireContent("overwritten", "newer")
}

func TestInheritedPermissionsReachTheBucketWithoutADrain(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("mkdir -m 700 inbox opened; chown 1001:1001 inbox opened")
	for _, key := range []string{"inbox/claim/photo", "opened/doc", "opened/year/doc"} {
		f.importObject(key, "body")
	}
	f.hosts[0].runScript("mv inbox/claim .; chmod 755 opened")
	f.waitForStoredMode("claim/", "claim/photo", "opened/year/")
	f.waitUntil(func() error {
		return compareContent("0040755", []byte(f.headObject("opened/").Metadata["file-permissions"]))
	})
	f.startSuccessorCluster()
	f.requirePermissions(map[string]string{
		"claim": "1001:1001 700", "claim/photo": "1001:1001 600", "opened/doc": "1001:1001 600", "opened/year": "1001:1001 700", "opened/year/doc": "1001:1001 600",
	})
}

func TestObjectInAnArchiveTierIsNotCopiedForItsPermissions(t *testing.T) {
	f, proxy := startProxiedCluster(t)
	proxy.addResponseHeader("opened/doc", "X-Amz-Archive-Status", "ARCHIVE_ACCESS")
	f.hosts[0].runScript("mkdir -m 700 opened")
	f.importObject("opened/doc", "body")
	f.hosts[0].runScript("chmod 755 opened")
	require.NotContains(t, f.runTool("drain"), "opened/doc")
	require.Len(t, f.readAllVersions()["opened/doc"], 1)
	records, err := f.bucket.SDK.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: f.bucket.Bucket, Prefix: new(bucket.ReservedPrefix + "permissions/")})
	require.NoError(t, err)
	require.Len(t, records.Contents, 1, "drain may omit the object only if a record has its permissions")
	record, err := f.bucket.SDK.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: f.bucket.Bucket, Key: records.Contents[0].Key})
	require.NoError(t, err)
	require.Equal(t, "0100600", record.Metadata["file-permissions"])
}

func TestNewClusterHasThePermissionsOfAnArchivedObject(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("mkdir -m 700 opened; chown 1001:1001 opened")
	putArchived := func(key string) {
		_, err := f.bucket.SDK.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: f.bucket.Bucket, Key: f.bucket.GetFullKey(key), Body: strings.NewReader("body"), StorageClass: types.StorageClassGlacier,
		})
		require.NoError(t, err)
	}
	putArchived("opened/doc")
	putArchived("opened/reused")
	f.runTool("sync", f.directory)
	f.hosts[0].runScript("ls -l opened; chmod 755 opened")
	f.runTool("drain")
	f.deleteObject("opened/reused")
	putArchived("opened/reused")
	f.startSuccessorCluster()
	f.requirePermissions(map[string]string{"opened/doc": "1001:1001 600", "opened/reused": "1001:1001 644"})
}

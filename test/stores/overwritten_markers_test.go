package stores

import (
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestNewClusterHasTheChmodOfAClientsMarkerOnSeaweedFS(t *testing.T) {
	f := e2e.StartSeaweedFSCluster(t, func(*e2e.Fixture) {})
	f.PutObject("medical/", "")
	f.PutObject("medical/report", "diagnosis")
	f.RunTool("sync", f.Directory)
	f.Hosts[0].RunScript("ls medical; chown 1001:1001 medical; chmod 750 medical")
	f.RunTool("sync", f.Directory)
	for index, argument := range f.Cluster.Gateways[0].Args {
		if argument == "--s3-endpoint" { // The last one is that of the proxy.
			f.Cluster.Info.S3Endpoint = f.Cluster.Gateways[0].Args[index+1]
		}
	}
	f.StartSuccessorCluster()
	f.RequirePermissions(map[string]string{"medical": "1001:1001 750"})
}

// overwritePrivateMarker creates the directory medical as 1001:1001 0700. An object client then replaces its marker
// with one without metadata.
func overwritePrivateMarker(f *e2e.Fixture) {
	t := f.T
	f.Hosts[0].RunScript("mkdir -m 700 medical; chown 1001:1001 medical; echo diagnosis > medical/report")
	f.RunTool("sync", f.Directory)
	current := f.PutObject("medical/", "")
	key := f.Directory + "/medical/"
	listing, err := f.Bucket.SDK.ListObjectVersions(t.Context(),
		&s3.ListObjectVersionsInput{Bucket: f.Bucket.Bucket, Prefix: &key})
	require.NoError(t, err)
	for _, version := range listing.Versions {
		if strings.HasSuffix(*version.Key, "/") && *version.VersionId != current { // MinIO keeps one version.
			_, err = f.Bucket.SDK.DeleteObject(t.Context(),
				&s3.DeleteObjectInput{Bucket: f.Bucket.Bucket, Key: version.Key, VersionId: version.VersionId})
			require.NoError(t, err)
		}
	}
}

func checkPrivateMarker(f *e2e.Fixture) error {
	marker, err := f.Bucket.SDK.HeadObject(f.T.Context(),
		&s3.HeadObjectInput{Bucket: f.Bucket.Bucket, Key: new(f.Directory + "/medical/")})
	if err == nil && (marker.Metadata["file-permissions"] != "0040700" || marker.Metadata["file-owner"] != "1001") {
		return fmt.Errorf("the marker has the metadata %v, expected mode 0700 and owner 1001", marker.Metadata)
	}
	return err
}

func TestOverwrittenMarkerGetsItsPermissionsBackOnMinIO(t *testing.T) {
	f := e2e.StartMinIOCluster(t)
	overwritePrivateMarker(f)
	f.RunTool("sync", f.Directory)
	f.WaitUntil(func() error { return checkPrivateMarker(f) })
	f.RequirePermissions(map[string]string{"medical": "1001:1001 700"})
}

func TestDrainStoresThePermissionsOfAnOverwrittenMarkerOnMinIO(t *testing.T) {
	f := e2e.StartMinIOCluster(t)
	overwritePrivateMarker(f)
	f.RunTool("drain")
	require.NoError(t, checkPrivateMarker(f))
}

// A suspension of versioning gives the simulated store the overwrite in place of MinIO.
func TestRecoveryKeepsThePermissionsOfAnOverwrittenMarker(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.Hosts[0].RunScript("ls")
	runWithoutVersioning(f, func() {
		f.PutObjectWithUserMetadata("medical/", "",
			map[string]string{"file-permissions": "0040700", "file-owner": "1001", "file-group": "1001"})
	})
	f.WaitForOutput(f.Hosts[0], "stat -c '%u:%g %a' medical", "1001:1001 700")
	f.ImportObject("medical/report", "diagnosis")
	f.Hosts[0].RunScript("touch medical/report")
	f.RunTool("sync", f.Directory)
	f.RunTool("node", "wait") // The survivor must have every change.
	f.Cluster.Gateways[1].Kill()
	f.Cluster.Gateways[2].Kill()
	runWithoutVersioning(f, func() { f.PutObject("medical/", "") })
	f.RunTool("recover", "--lost", "2,3")
	require.NoError(t, checkPrivateMarker(f))
	f.WaitForOutput(f.Hosts[0], "stat -c '%u:%g %a' medical", "1001:1001 700")
}

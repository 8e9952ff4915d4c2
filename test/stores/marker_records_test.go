package stores

import (
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// purgeVersions permanently deletes the versions and delete markers of each key in the bucket that satisfies
// isSelected.
func purgeVersions(f *e2e.Fixture, isSelected func(key string) bool) {
	listing, err := f.Bucket.SDK.ListObjectVersions(f.T.Context(), &s3.ListObjectVersionsInput{Bucket: f.Bucket.Bucket})
	require.NoError(f.T, err)
	purgeVersion := func(key, version *string) {
		if isSelected(*key) {
			_, err := f.Bucket.SDK.DeleteObject(f.T.Context(), &s3.DeleteObjectInput{
				Bucket: f.Bucket.Bucket, Key: key, VersionId: version,
			})
			require.NoError(f.T, err)
		}
	}
	for _, version := range listing.Versions {
		purgeVersion(version.Key, version.VersionId)
	}
	for _, marker := range listing.DeleteMarkers {
		purgeVersion(marker.Key, marker.VersionId)
	}
}

func isMarkerRecord(key string) bool { return strings.HasPrefix(key, bucket.ReservedPrefix+"markers/") }

func TestNewClusterHasThePermissionsOfADirectoryOnSeaweedFS(t *testing.T) {
	f := e2e.StartSeaweedFSCluster(t, func(*e2e.Fixture) {})
	f.Hosts[0].RunScript("mkdir -m 755 private; echo secret > private/doc")
	f.RunTool("sync", f.Directory)
	f.Hosts[0].RunScript("chown 1001:1001 private; chmod 700 private")
	f.RunTool("sync", f.Directory)
	for index, argument := range f.Cluster.Gateways[0].Args {
		if argument == "--s3-endpoint" { // The last one is that of the proxy.
			f.Cluster.Info.S3Endpoint = f.Cluster.Gateways[0].Args[index+1]
		}
	}
	f.StartSuccessorCluster()
	f.RequirePermissions(map[string]string{"private": "1001:1001 700"})
}

// putPrivateObject writes claims/scan, which inherits 1001:1001 0640, and returns a time after that.
func putPrivateObject(f *e2e.Fixture) (moment string) {
	f.Hosts[0].RunScript("mkdir -p claims; chmod 750 claims; chown 1001:1001 claims")
	f.RunTool("sync", f.Directory)
	f.Hosts[0].RunScript("sleep 1.5") // The store's times have whole seconds.
	f.PutObject("claims/scan", "secret")
	f.RunTool("sync", f.Directory)
	return f.Hosts[0].RunScript("date -u +%FT%T.%NZ; sleep 1.5")
}

func TestRestoreRevertsTheModeOfADirectoryOnSeaweedFS(t *testing.T) {
	f := e2e.StartSeaweedFSCluster(t, func(*e2e.Fixture) {})
	f.Hosts[0].RunScript("mkdir -m 700 claims claims/spool claims/spool/empty")
	moment := putPrivateObject(f)
	f.Hosts[0].RunScript("chmod -R 777 claims")
	f.RunTool("restore", f.Directory+"/claims", "--at", moment)
	f.RequirePermissions(map[string]string{
		"claims": "1001:1001 750", "claims/scan": "1001:1001 640", "claims/spool": "0:0 700", "claims/spool/empty": "0:0 700",
	})
	require.NotContains(t, f.RunTool("restore", f.Directory+"/claims", "--at", moment), "claims/")
}

func TestRestoreGivesARemovedDirectoryItsPermissionsOnMinIO(t *testing.T) {
	f := e2e.StartMinIOCluster(t)
	moment := putPrivateObject(f)
	f.Hosts[0].RunScript("rm -r claims")
	f.RunTool("sync", f.Directory)
	purgeVersions(f, func(key string) bool { return strings.HasSuffix(key, "/claims/") }) // as MinIO does
	f.RunTool("restore", f.Directory+"/claims", "--at", moment)
	f.RequirePermissions(map[string]string{"claims": "1001:1001 750", "claims/scan": "1001:1001 640"})
}

func TestRestoreBringsBackRemovedEmptyDirectoriesOnMinIO(t *testing.T) {
	f := e2e.StartMinIOCluster(t)
	f.Hosts[0].RunScript(
		"umask 077; mkdir -p claims/spool/empty claims/earlier claims-other/empty; chown 1001:1001 claims/spool")
	f.RunTool("sync", f.Directory)
	f.Hosts[0].RunScript("rmdir claims/earlier")
	moment := putPrivateObject(f)
	f.Hosts[0].RunScript("mkdir claims/later")
	f.RunTool("sync", f.Directory)
	f.Hosts[0].RunScript("rm -r claims claims-other")
	f.RunTool("sync", f.Directory)
	// MinIO purges these versions too.
	purgeVersions(f, func(key string) bool { return strings.Contains(key, "/claims") && strings.HasSuffix(key, "/") })
	require.Contains(t, f.RunTool("restore", f.Directory+"/claims", "--at", moment, "--dry-run"), "claims/spool/empty/")
	require.Empty(t, f.Hosts[0].RunScript("ls"))
	f.RunTool("restore", f.Directory+"/claims", "--at", moment)
	require.Equal(t, "./claims\n./claims/scan\n./claims/spool\n./claims/spool/empty",
		f.Hosts[0].RunScript("find . -mindepth 1 | sort"))
	f.RunTool("restore", f.Directory+"/claims-other/empty", "--at", moment)
	f.RequirePermissions(map[string]string{
		"claims/spool": "1001:1001 700", "claims/spool/empty": "0:0 700", "claims-other": "0:0 700",
		"claims-other/empty": "0:0 700",
	})
	require.NotContains(t, f.RunTool("restore", f.Directory+"/claims", "--at", moment), "claims/")
}

func TestRestoreRefusesADirectoryThatWouldNotBeListedOnMinIO(t *testing.T) {
	f := e2e.StartMinIOCluster(t)
	f.PutObject("claims/implicit/empty/", "")
	f.Hosts[0].RunScript("mkdir -p claims/out/empty claims/spool")
	f.RunTool("sync", f.Directory)
	f.Hosts[0].RunScript("chmod 700 claims/implicit/empty")
	moment := putPrivateObject(f)
	f.Hosts[0].RunScript("rm -r claims/implicit claims/out claims/spool")
	f.RunTool("sync", f.Directory)
	purgeVersions(f, func(key string) bool { // as MinIO does
		return strings.Contains(key, "/claims/") && strings.HasSuffix(key, "/") && !strings.HasSuffix(key, "/claims/")
	})
	f.Hosts[0].RunScript("echo file > claims/implicit; echo file > claims/out")
	f.RunTool("sync", f.Directory)
	output, err := exec.CommandContext(t.Context(), f.Cluster.Config.Binary, "restore", f.Directory+"/claims", "--at",
		moment, "--cluster", f.Cluster.InfoPath()).CombinedOutput()
	require.Error(t, err, "%s", output)
	require.Contains(t, string(output), `claims/implicit" cannot be a directory`)
	require.Contains(t, string(output), `claims/out" cannot be a directory`)
	require.Equal(t, "claims/implicit f\nclaims/out f\nclaims/scan f\nclaims/spool d",
		f.Hosts[0].RunScript(`find claims -mindepth 1 -printf '%p %y\n' | sort`))
}

func TestGatewayStartsIfObjectLockProtectsMarkersOnMinIO(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t, "--queue-url=")
	minIO := &e2e.MinIOProxy{Fixture: f, Store: proxy.Store}
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodDelete && strings.HasSuffix(request.URL.Path, "/") {
			writer.Header().Set("X-Amz-Request-Id", "1")
			e2e.WriteStoreError(writer, http.StatusBadRequest, "InvalidRequest")
			return
		}
		minIO.ServeHTTP(writer, request)
	})
	f.RestartFirstGateway()
	f.Hosts[0].RunScript("mkdir claims; echo -n body > claims/scan")
	f.WaitForObject("claims/scan", "body")
}

func TestRestoreAfterARecursiveDeleteKeepsADirectoryPrivateOnMinIO(t *testing.T) {
	f := e2e.StartMinIOCluster(t)
	moment := putPrivateObject(f)
	f.DeleteObject("claims/scan")
	purgeVersions(f, func(key string) bool { return strings.HasSuffix(key, "/claims/") }) // as MinIO does
	f.RunTool("restore", f.Directory+"/claims", "--at", moment)
	f.RequirePermissions(map[string]string{"claims": "1001:1001 750", "claims/scan": "1001:1001 640"})
}

package test

import (
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
)

// purgeVersions permanently deletes the versions and delete markers of each key in the bucket that satisfies isSelected.
func (f *fixture) purgeVersions(isSelected func(key string) bool) {
	listing, err := f.bucket.SDK.ListObjectVersions(f.t.Context(), &s3.ListObjectVersionsInput{Bucket: f.bucket.Bucket})
	require.NoError(f.t, err)
	purgeVersion := func(key, version *string) {
		if isSelected(*key) {
			_, err := f.bucket.SDK.DeleteObject(f.t.Context(), &s3.DeleteObjectInput{Bucket: f.bucket.Bucket, Key: key, VersionId: version})
			require.NoError(f.t, err)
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
	f := startSeaweedFSCluster(t, func(*fixture) {})
	f.hosts[0].runScript("mkdir -m 755 private; echo secret > private/doc")
	f.runTool("sync", f.directory)
	f.hosts[0].runScript("chown 1001:1001 private; chmod 700 private")
	f.runTool("sync", f.directory)
	for index, argument := range f.cluster.Gateways[0].Args {
		if argument == "--s3-endpoint" { // The last one is that of the proxy.
			f.cluster.Info.S3Endpoint = f.cluster.Gateways[0].Args[index+1]
		}
	}
	f.startSuccessorCluster()
	f.requirePermissions(map[string]string{"private": "1001:1001 700"})
}

// putPrivateObject writes claims/scan, which inherits 1001:1001 0640, and returns a time after that.
func (f *fixture) putPrivateObject() (moment string) {
	f.hosts[0].runScript("mkdir -p claims; chmod 750 claims; chown 1001:1001 claims")
	f.runTool("sync", f.directory)
	f.hosts[0].runScript("sleep 1.5") // The store's times have whole seconds.
	f.putObject("claims/scan", "secret")
	f.runTool("sync", f.directory)
	return f.hosts[0].runScript("date -u +%FT%T.%NZ; sleep 1.5")
}

func TestRestoreRevertsTheModeOfADirectoryOnSeaweedFS(t *testing.T) {
	f := startSeaweedFSCluster(t, func(*fixture) {})
	f.hosts[0].runScript("mkdir -m 700 claims claims/spool claims/spool/empty")
	moment := f.putPrivateObject()
	f.hosts[0].runScript("chmod -R 777 claims")
	f.runTool("restore", f.directory+"/claims", "--at", moment)
	f.requirePermissions(map[string]string{"claims": "1001:1001 750", "claims/scan": "1001:1001 640", "claims/spool": "0:0 700", "claims/spool/empty": "0:0 700"})
	require.NotContains(t, f.runTool("restore", f.directory+"/claims", "--at", moment), "claims/")
}

func TestRestoreGivesARemovedDirectoryItsPermissionsOnMinIO(t *testing.T) {
	f := startMinIOCluster(t)
	moment := f.putPrivateObject()
	f.hosts[0].runScript("rm -r claims")
	f.runTool("sync", f.directory)
	f.purgeVersions(func(key string) bool { return strings.HasSuffix(key, "/claims/") }) // as MinIO does
	f.runTool("restore", f.directory+"/claims", "--at", moment)
	f.requirePermissions(map[string]string{"claims": "1001:1001 750", "claims/scan": "1001:1001 640"})
}

func TestRestoreBringsBackRemovedEmptyDirectoriesOnMinIO(t *testing.T) {
	f := startMinIOCluster(t)
	f.hosts[0].runScript("umask 077; mkdir -p claims/spool/empty claims/earlier claims-other/empty; chown 1001:1001 claims/spool")
	f.runTool("sync", f.directory)
	f.hosts[0].runScript("rmdir claims/earlier")
	moment := f.putPrivateObject()
	f.hosts[0].runScript("mkdir claims/later")
	f.runTool("sync", f.directory)
	f.hosts[0].runScript("rm -r claims claims-other")
	f.runTool("sync", f.directory)
	f.purgeVersions(func(key string) bool { return strings.Contains(key, "/claims") && strings.HasSuffix(key, "/") }) // as MinIO does
	require.Contains(t, f.runTool("restore", f.directory+"/claims", "--at", moment, "--dry-run"), "claims/spool/empty/")
	require.Empty(t, f.hosts[0].runScript("ls"))
	f.runTool("restore", f.directory+"/claims", "--at", moment)
	require.Equal(t, "./claims\n./claims/scan\n./claims/spool\n./claims/spool/empty", f.hosts[0].runScript("find . -mindepth 1 | sort"))
	f.runTool("restore", f.directory+"/claims-other/empty", "--at", moment)
	f.requirePermissions(map[string]string{"claims/spool": "1001:1001 700", "claims/spool/empty": "0:0 700", "claims-other": "0:0 700", "claims-other/empty": "0:0 700"})
	require.NotContains(t, f.runTool("restore", f.directory+"/claims", "--at", moment), "claims/")
}

func TestRestoreRefusesADirectoryThatWouldNotBeListedOnMinIO(t *testing.T) {
	f := startMinIOCluster(t)
	f.putObject("claims/implicit/empty/", "")
	f.hosts[0].runScript("mkdir -p claims/out/empty claims/spool")
	f.runTool("sync", f.directory)
	f.hosts[0].runScript("chmod 700 claims/implicit/empty")
	moment := f.putPrivateObject()
	f.hosts[0].runScript("rm -r claims/implicit claims/out claims/spool")
	f.runTool("sync", f.directory)
	f.purgeVersions(func(key string) bool { // as MinIO does
		return strings.Contains(key, "/claims/") && strings.HasSuffix(key, "/") && !strings.HasSuffix(key, "/claims/")
	})
	f.hosts[0].runScript("echo file > claims/implicit; echo file > claims/out")
	f.runTool("sync", f.directory)
	output, err := exec.CommandContext(t.Context(), f.cluster.Config.Binary, "restore", f.directory+"/claims", "--at", moment, "--cluster", f.cluster.InfoPath()).CombinedOutput()
	require.Error(t, err, "%s", output)
	require.Contains(t, string(output), `claims/implicit" cannot be a directory`)
	require.Contains(t, string(output), `claims/out" cannot be a directory`)
	require.Equal(t, "claims/implicit f\nclaims/out f\nclaims/scan f\nclaims/spool d", f.hosts[0].runScript(`find claims -mindepth 1 -printf '%p %y\n' | sort`))
}

func TestGatewayStartsIfObjectLockProtectsMarkersOnMinIO(t *testing.T) {
	f, proxy := startProxiedCluster(t, "--queue-url=")
	minIO := &minIOProxy{f, proxy.store}
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodDelete && strings.HasSuffix(request.URL.Path, "/") {
			writer.Header().Set("X-Amz-Request-Id", "1")
			writeStoreError(writer, http.StatusBadRequest, "InvalidRequest")
			return
		}
		minIO.ServeHTTP(writer, request)
	})
	f.restartFirstGateway()
	f.hosts[0].runScript("mkdir claims; echo -n body > claims/scan")
	f.waitForObject("claims/scan", "body")
}

package admin_test

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
)

func TestRestoreResetsAnImplicitDirectoryWhoseObjectAProgramHasChanged(t *testing.T) {
	f := startFixtureAsRoot(t, smallCluster)
	f.runScript(0, "mkdir -m 750 claims; chown 1001 claims")
	f.markTime()
	f.putObject("claims/edited/form", "uploaded")
	f.putObject("claims/renamed/form", "uploaded")
	f.requireCommand("sync", "/")
	f.runScript(0, "cd claims; echo approved >>edited/form; mv renamed/form renamed/approved; mkdir -m 700 private; echo secret >private/form")
	moment := f.markTime()
	f.runScript(0, "chown -R 9 claims; chmod -R 777 claims")
	f.requireCommand("restore", "claims", "--at", moment)
	f.requirePermissions(map[string]string{"claims/edited": "1001 750", "claims/renamed": "1001 750", "claims/private": "0 700"})
}

func TestRestoreUsesThePermissionsThatARewrittenMarkerKeeps(t *testing.T) {
	f := startFixtureAsRoot(t, smallCluster)
	f.runScript(0, "mkdir -m 751 claims; chown 1001 claims")
	f.requireCommand("sync", "/")
	f.putObject("claims/", "")
	f.markTime()
	f.putObject("claims/scan", "private")
	f.putObject("claims/case/scan", "private")
	moment := f.markTime()
	f.runScript(0, "rm claims/scan; chmod 777 claims/case")
	f.requireCommand("sync", "/")
	f.putObject("claims/case/", "")
	f.requireCommand("restore", "claims", "--at", moment)
	f.requirePermissions(map[string]string{"claims/scan": "1001 640", "claims/case": "1001 751"})
}

func TestRestoreOfARemovedDirectoryIgnoresItsLaterMarker(t *testing.T) {
	f := startFixtureAsRoot(t, smallCluster)
	f.runScript(0, "mkdir -m 750 claims; chown 1001 claims")
	f.markTime()
	f.putObject("claims/case/form", "uploaded")
	moment := f.markTime()
	f.runScript(0, "chown 9 claims/case; chmod 777 claims/case")
	f.requireCommand("sync", "/")
	f.runScript(0, "rm -r claims/case")
	f.requireCommand("restore", "claims", "--at", moment)
	f.requirePermissions(map[string]string{"claims/case": "1001 750", "claims/case/form": "1001 640"})
}

func TestRestoreReportsADirectoryWhoseMarkerHasExpired(t *testing.T) {
	f := startFixtureAsRoot(t, smallCluster)
	f.runScript(0, "mkdir -m 700 claims; echo secret >claims/scan")
	moment := f.markTime()
	marker, err := f.bucket.Head(t.Context(), "claims/", "")
	require.NoError(t, err)
	f.runScript(0, "chmod -R 777 claims")
	f.requireCommand("sync", "/")
	store := s3.New(s3.Options{
		BaseEndpoint: &f.Info.S3Endpoint, Region: f.Info.Region, UsePathStyle: true,
		Credentials: credentials.NewStaticCredentialsProvider(f.Info.AccessKey, f.Info.SecretKey, ""),
	})
	_, err = store.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &f.Info.Bucket, Key: &marker.Key, VersionId: new(string(marker.Version))})
	require.NoError(t, err)
	f.requireCommandError("keys that could not be restored: 1", "restore", "claims", "--at", moment)
	f.requirePermissions(map[string]string{"claims/scan": "0 644"})
}

func TestRestoreSucceedsAfterADeleteOfAnAbsentMarker(t *testing.T) {
	f := startFixtureAsRoot(t, smallCluster)
	f.putObject("claims/year/scan", "body")
	moment := f.markTime()
	for _, key := range []string{"claims/year/scan", "claims/year/"} {
		_, err := f.bucket.Delete(t.Context(), key, bucket.Condition{Unconditional: true})
		require.NoError(t, err)
	}
	f.requireCommand("restore", "claims", "--at", moment)
	require.Equal(t, "body", f.runScript(0, "cat claims/year/scan"))
}

func TestRestoreReportsAnOpenedDirectoryAfterADeleteOfAnAbsentMarker(t *testing.T) {
	f := startFixtureAsRoot(t, smallCluster)
	for _, key := range []string{"claims/opened/scan", "claims/closed/scan", "top/claims/opened/scan"} {
		f.putObject(key, "body")
	}
	moment := f.markTime()
	for _, key := range []string{"claims/opened/", "claims/closed/", "top/"} {
		_, err := f.bucket.Delete(t.Context(), key, bucket.Condition{Unconditional: true})
		require.NoError(t, err)
	}
	f.requireCommand("sync", "/")
	f.runScript(0, "chmod 777 claims/opened top/claims/opened; chmod 700 claims/closed")
	f.requireCommandError("keys that could not be restored: 2", "restore", "claims", "--at", moment)
	f.requirePermissions(map[string]string{"claims/opened": "0 755", "claims/closed": "0 700"})
	f.requireCommandError("keys that could not be restored: 1", "restore", "top/claims", "--at", moment)
}

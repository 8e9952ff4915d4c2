package restore_test

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
)

func TestRestoreResetsAnImplicitDirectoryWhoseObjectAProgramHasChanged(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
	f.RunScript(0, "mkdir -m 750 claims; chown 1001 claims")
	f.MarkTime()
	f.PutObject("claims/edited/form", "uploaded")
	f.PutObject("claims/renamed/form", "uploaded")
	f.RequireCommand("sync", "/")
	f.RunScript(0,
		"cd claims; echo approved >>edited/form; mv renamed/form renamed/approved; mkdir -m 700 private; "+
			"echo secret >private/form")
	moment := f.MarkTime()
	f.RunScript(0, "chown -R 9 claims; chmod -R 777 claims")
	f.RequireCommand("restore", "claims", "--at", moment)
	f.RequirePermissions(map[string]string{
		"claims/edited": "1001 750", "claims/renamed": "1001 750", "claims/private": "0 700",
	})
}

func TestRestoreUsesThePermissionsThatARewrittenMarkerKeeps(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
	f.RunScript(0, "mkdir -m 751 claims; chown 1001 claims")
	f.RequireCommand("sync", "/")
	f.PutObject("claims/", "")
	f.MarkTime()
	f.PutObject("claims/scan", "private")
	f.PutObject("claims/case/scan", "private")
	moment := f.MarkTime()
	f.RunScript(0, "rm claims/scan; chmod 777 claims/case")
	f.RequireCommand("sync", "/")
	f.PutObject("claims/case/", "")
	f.RequireCommand("restore", "claims", "--at", moment)
	f.RequirePermissions(map[string]string{"claims/scan": "1001 640", "claims/case": "1001 751"})
}

func TestRestoreOfARemovedDirectoryIgnoresItsLaterMarker(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
	f.RunScript(0, "mkdir -m 750 claims; chown 1001 claims")
	f.MarkTime()
	f.PutObject("claims/case/form", "uploaded")
	moment := f.MarkTime()
	f.RunScript(0, "chown 9 claims/case; chmod 777 claims/case")
	f.RequireCommand("sync", "/")
	f.RunScript(0, "rm -r claims/case")
	f.RequireCommand("restore", "claims", "--at", moment)
	f.RequirePermissions(map[string]string{"claims/case": "1001 750", "claims/case/form": "1001 640"})
}

func TestRestoreReportsADirectoryWhoseMarkerHasExpired(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
	f.RunScript(0, "mkdir -m 700 claims; echo secret >claims/scan")
	moment := f.MarkTime()
	marker, err := f.Bucket.Head(t.Context(), "claims/", "")
	require.NoError(t, err)
	f.RunScript(0, "chmod -R 777 claims")
	f.RequireCommand("sync", "/")
	store := s3.New(s3.Options{
		BaseEndpoint: &f.Info.S3Endpoint, Region: f.Info.Region, UsePathStyle: true,
		Credentials: credentials.NewStaticCredentialsProvider(f.Info.AccessKey, f.Info.SecretKey, ""),
	})
	_, err = store.DeleteObject(t.Context(), &s3.DeleteObjectInput{
		Bucket: &f.Info.Bucket, Key: &marker.Key, VersionId: new(string(marker.Version)),
	})
	require.NoError(t, err)
	f.RequireCommandError("keys that could not be restored: 1", "restore", "claims", "--at", moment)
	f.RequirePermissions(map[string]string{"claims/scan": "0 644"})
}

func TestRestoreSucceedsAfterADeleteOfAnAbsentMarker(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
	f.PutObject("claims/year/scan", "body")
	moment := f.MarkTime()
	for _, key := range []string{"claims/year/scan", "claims/year/"} {
		_, err := f.Bucket.Delete(t.Context(), key, bucket.Condition{Unconditional: true})
		require.NoError(t, err)
	}
	f.RequireCommand("restore", "claims", "--at", moment)
	require.Equal(t, "body", f.RunScript(0, "cat claims/year/scan"))
}

func TestRestoreReportsAnOpenedDirectoryAfterADeleteOfAnAbsentMarker(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
	for _, key := range []string{"claims/opened/scan", "claims/closed/scan", "top/claims/opened/scan"} {
		f.PutObject(key, "body")
	}
	moment := f.MarkTime()
	for _, key := range []string{"claims/opened/", "claims/closed/", "top/"} {
		_, err := f.Bucket.Delete(t.Context(), key, bucket.Condition{Unconditional: true})
		require.NoError(t, err)
	}
	f.RequireCommand("sync", "/")
	f.RunScript(0, "chmod 777 claims/opened top/claims/opened; chmod 700 claims/closed")
	f.RequireCommandError("keys that could not be restored: 2", "restore", "claims", "--at", moment)
	f.RequirePermissions(map[string]string{"claims/opened": "0 755", "claims/closed": "0 700"})
	f.RequireCommandError("keys that could not be restored: 1", "restore", "top/claims", "--at", moment)
}

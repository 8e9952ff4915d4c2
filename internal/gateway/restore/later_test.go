package restore_test

import (
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

// putOverUnexportedPermissions leaves a PUT of "doc" that has kept the mode 0600, which no version stores. It returns a
// time after that PUT.
func putOverUnexportedPermissions(t *testing.T, hasOlderVersion bool) (f *admintest.Fixture, moment string) {
	f = admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
	if hasOlderVersion {
		f.PutObject("doc", "public")
		f.MarkTime()
	}
	f.DenyExports("doc")
	f.RunScript(0, "umask 077; : >>doc; chmod 600 doc")
	f.PutObject("doc", "private")
	require.Equal(t, "private", f.RunScript(0, `until [ "$(cat 0<>doc)" = private ]; do sleep 0.1; done; cat doc`))
	f.SetStoreFaults(control.Faults{})
	moment = f.MarkTime()
	f.RequirePermissions(map[string]string{"doc": "0 600"})
	return f, moment
}

func deletePermissionRecords(f *admintest.Fixture) {
	request := bucket.VersionsRequest{Prefix: bucket.ReservedPrefix + "permissions/"}
	page, err := f.Bucket.ListVersions(f.T.Context(), request)
	require.NoError(f.T, err)
	for _, record := range page.Versions { // The gateways would remove a delete marker.
		require.NoError(f.T, f.Bucket.RemoveReservedVersion(f.T.Context(), record.Key, record.Version))
	}
}

func TestRestoreKeepsPermissionsThatOnlyALaterVersionStores(t *testing.T) {
	t.Parallel()
	for name, variant := range map[string]struct {
		// hasRecord is false for a version that an earlier release has imported.
		hasRecord bool
		damage    string
	}{
		"record and save":   {true, "echo damage >doc"},
		"record and unlink": {true, "rm doc"},
		"record and chmod":  {true, "chmod 666 doc"},
		"save":              {false, "echo damage >doc"},
		"touch":             {false, "touch -d 2020-01-01 doc"},
	} {
		t.Run(name, func(t *testing.T) {
			f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
			f.RunScript(0, "umask 077; echo first >doc")
			f.MarkTime()
			expired := admintest.GetReport[admin.History](f, "history", "doc").Versions[0].ID
			f.PutObject("doc", "private")
			moment := f.MarkTime()
			f.RequirePermissions(map[string]string{"doc": "0 600"})
			if !variant.hasRecord {
				deletePermissionRecords(f)
			}
			f.RunScript(0, variant.damage)
			f.RequireCommand("sync", "/")
			objects := s3client.New(&f.Info, "")
			_, err := objects.SDK.DeleteObject(t.Context(), &s3.DeleteObjectInput{
				Bucket: objects.Bucket, Key: new("doc"), VersionId: new(string(expired)),
			})
			require.NoError(t, err)

			output, err := f.RunCommand("restore", "doc", "--at", moment)
			if variant.hasRecord {
				require.NoError(t, err)
			} else {
				require.Contains(t, output, "restored with restricted permissions")
				f.RequireCommand("restore", "doc", "--at", moment)
			}
			require.Equal(t, "600\nprivate", f.RunScript(0, "stat -c %a doc; cat doc"))
		})
	}
}

func TestRestoreAfterAnUnlinkKeepsUnexportedPermissionsWithoutADrain(t *testing.T) {
	t.Parallel()
	for name, hasOlderVersion := range map[string]bool{"chmod": true, "create": false} {
		t.Run(name, func(t *testing.T) {
			f, moment := putOverUnexportedPermissions(t, hasOlderVersion)
			f.RunScript(0, "rm doc")
			f.RequireCommand("restore", "doc", "--at", moment)
			f.RequirePermissions(map[string]string{"doc": "0 600"})
		})
	}
}

func TestRestoreRevertsAChmodThatHasClosedAnObject(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
	f.RunScript(0, "ls")
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{MinDelay: 4 * time.Second, MaxDelay: 4 * time.Second}})
	f.PutObject("doc", "public")
	_, err := s3client.New(&f.Info, "").PutMultipart(t.Context(), "upload", []byte("public"), func() {})
	require.NoError(t, err)
	// The late import gives it another mtime than its version has.
	f.RunScript(0, `until [ "$(ls | wc -l)" = 2 ]; do sleep 0.1; done; cat *`)
	moment := f.MarkTime()
	f.RunScript(0, "chown 1001 *; chmod 000 *")
	f.RequireCommand("restore", "/", "--at", moment)
	f.RequirePermissions(map[string]string{"doc": "0 644", "upload": "0 644"})
}

func TestRestoreCombinesTheStatedAndTheKeptPermissionsOfAPut(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
	mode, owner := map[string]string{"file-permissions": "0100640"}, map[string]string{"file-owner": "1002"}
	putsByKey := map[string][]map[string]string{
		"d/mode": {mode}, "d/owner": {owner}, "d/both": {mode, owner, nil}, "d/malformed": {{"file-permissions": "rw"}},
		"d/new": {mode, nil},
	}
	f.RunScript(0,
		"mkdir d; chown 2000:2000 d; cd d; echo first | tee mode owner both malformed; chown 1001:1001 *; chmod 660 *")
	f.MarkTime()
	for key, puts := range putsByKey {
		for _, metadata := range puts {
			_, err := s3client.New(&f.Info, "").PutWithMetadata(t.Context(), key, []byte("second"), metadata)
			require.NoError(t, err)
			f.RequireCommand("sync", "/")
		}
	}
	moment := f.MarkTime()
	const describeFiles = "cd d; stat -c '%n %u:%g %a' both malformed mode new owner"
	const expected = "both 1002:1001 640\nmalformed 1001:1001 600\nmode 1001:1001 640\nnew 2000:2000 640\nowner " +
		"1002:1001 660"
	require.Equal(t, expected, f.RunScript(0, describeFiles))
	for _, damage := range []string{"chown 3000:3000 d/*", "rm d/*"} {
		f.RunScript(0, damage)
		f.RequireCommand("restore", "d", "--at", moment)
		require.Equal(t, expected, f.RunScript(0, describeFiles), damage)
	}
}

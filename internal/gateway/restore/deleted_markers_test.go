package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
)

func deleteKey(f *admintest.Fixture, key string) {
	f.MarkTime()
	_, err := f.Bucket.Delete(f.T.Context(), key, bucket.Condition{Unconditional: true})
	require.NoError(f.T, err)
	f.MarkTime()
}

func TestRestoreReportsADirectoryWhoseInheritedOwnerIsUnknown(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
	f.RunScript(0, "mkdir -m 755 inbox; echo kept >inbox/notes; chown 1001:1001 inbox")
	deleteKey(f, "inbox/")
	f.PutObject("inbox/case/scan", "uploaded")
	moment := f.MarkTime()
	f.RequirePermissions(map[string]string{"inbox/case": "1001 755"})
	f.RunScript(0, "chmod 777 inbox/case")
	output, err := f.RunCommand("restore", "inbox", "--at", moment)
	require.Error(t, err, output)
	require.Contains(t, output, "inbox/case/: the key is restored with the narrowest permissions")
	f.RequirePermissions(map[string]string{"inbox/case": "0 755"})
	f.RequireCommand("restore", "inbox", "--at", moment)
}

func TestRestoreIgnoresTheDeleteOfAMarkerThatNeverExisted(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
	f.PutObject("inbox/scan", "uploaded")
	f.MarkTime()
	f.RunScript(0, "echo saved >inbox/notes; cat inbox/scan; rm inbox/scan")
	deleteKey(f, "inbox/")
	moment := f.MarkTime()
	f.RunScript(0, "chmod 711 inbox")
	f.RequireCommand("restore", "inbox", "--at", moment)
	f.RequirePermissions(map[string]string{"inbox": "0 755"})
}

func TestRestoreGivesAVanishedDirectoryNoLaterOwnerOfItsParent(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
	f.PutObject("inbox/case/scan", "uploaded")
	f.MarkTime()
	f.RunScript(0, "echo edited >>inbox/case/scan")
	f.MarkTime()
	f.RunScript(0, "chown 1001:1001 inbox")
	moment := f.MarkTime()
	f.RequirePermissions(map[string]string{"inbox/case": "0 755"})
	deleteKey(f, "inbox/case/scan")
	f.WaitForText("^inbox$", func() string { return f.RunScript(0, "find inbox || true") })
	output, err := f.RunCommand("restore", "inbox", "--at", moment)
	require.Error(t, err, output)
	require.Contains(t, output, "inbox/case/: the key is restored with the narrowest permissions")
	f.RequirePermissions(map[string]string{"inbox/case": "0 755", "inbox/case/scan": "0 644"})
	f.RequireCommand("restore", "inbox", "--at", moment)
}

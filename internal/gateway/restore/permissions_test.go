package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/restore"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
)

func TestRestoreUsesTheFormerPermissionsOfTheRoot(t *testing.T) {
	t.Parallel()
	for name, variant := range map[string]struct{ setup, directory, file string }{
		"own":     {"chown 1001:1001 .; chmod 750 .", "1001 750", "1001 640"},
		"default": {"", "0 755", "0 644"},
	} {
		t.Run(name, func(t *testing.T) {
			f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
			f.RunScript(0, variant.setup)
			f.MarkTime()
			f.PutObject("year/doc", "private")
			moment := f.MarkTime()
			f.RunScript(0, "chmod -R 777 .")
			f.RequireCommand("restore", "/", "--at", moment, "--dry-run")
			require.Equal(t, "777", f.RunScript(0, "stat -c %a ."))
			f.RequireCommand("restore", "/", "--at", moment)
			f.RequirePermissions(map[string]string{".": variant.directory, "year": variant.directory, "year/doc": variant.file})
		})
	}
}

func TestRestoreKeepsTheInheritedPermissionsOfAMovedDirectory(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
	f.RunScript(0, "mkdir -m 755 archive; mkdir -m 700 inbox; chown 1001:1001 inbox")
	f.MarkTime()
	f.PutObject("inbox/case/scan", "private")
	f.RequireCommand("sync", "/")
	f.RunScript(0, "echo private >inbox/case/notes; mv inbox/case archive")
	moment := f.MarkTime()
	f.RunScript(0, "rm -r archive/case")
	f.RequireCommand("restore", "archive", "--at", moment)
	f.RequirePermissions(map[string]string{"archive/case": "1001 700", "archive/case/scan": "1001 600"})
}

func TestRestoreIgnoresAWiderMarkerThatFollowedTheFile(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
	f.RunScript(0, "mkdir -m 700 inbox; chown 1001:1001 inbox")
	f.MarkTime()
	f.PutObject("inbox/case/scan", "private")
	f.MarkTime()
	f.RunScript(0, "stat inbox/case/scan; chmod 755 inbox inbox/case")
	moment := f.MarkTime()
	f.RunScript(0, "rm inbox/case/scan")
	f.RequireCommand("restore", "inbox/case/scan", "--at", moment)
	f.RequirePermissions(map[string]string{"inbox/case/scan": "1001 600"})
}

func TestSecondRestoreAfterAChmodOfTheDirectoryChangesNothing(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
	f.RunScript(0, "mkdir -m 700 inbox")
	f.MarkTime()
	first := f.PutObject("inbox/scan", "first")
	f.PutObject("inbox/scan", "second")
	arguments := []string{"restore", "inbox/scan", "--version", string(first.Version)}
	require.Len(t, admintest.GetReport[restore.Report](f, arguments...).Keys, 1)
	f.RunScript(0, "stat inbox/scan; chmod 755 inbox")
	f.RequireCommand("drain")
	require.Empty(t, admintest.GetReport[restore.Report](f, arguments...).Keys)
	f.RequirePermissions(map[string]string{"inbox/scan": "0 600"})
}

func TestRestoreReportsAnUploadWhoseDirectoryHasHadTwoOwners(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
	f.PutObject("inbox/scan", "uploaded")
	f.MarkTime()
	f.RunScript(0, "ls -l inbox; chown 1002:1002 inbox")
	moment := f.MarkTime()
	f.RunScript(0, "rm inbox/scan")
	output, err := f.RunCommand("restore", "/", "--at", moment)
	require.Error(t, err)
	require.Contains(t, output+err.Error(), "its directory has had several")
	f.RequirePermissions(map[string]string{"inbox/scan": "0 644"})
}

func TestRestoreKeepsADirectoryPrivateWhoseMarkerAClientHadDeleted(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
	f.RunScript(0, "mkdir -m 700 inbox")
	f.MarkTime()
	f.PutObject("inbox/scan", "uploaded")
	f.MarkTime()
	_, err := f.Bucket.Delete(t.Context(), "inbox/", bucket.Condition{Unconditional: true})
	require.NoError(t, err)
	moment := f.MarkTime()
	f.RunScript(0, "chown 1001 inbox")
	f.RequireCommand("restore", "inbox", "--at", moment)
	f.RequirePermissions(map[string]string{"inbox": "0 700"})
}

func TestRestoreOfATimeWithinARecursiveDeleteKeepsTheDirectoryPrivate(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
	f.RunScript(0, "mkdir -m 700 claim; echo secret >claim/doc; chown -R 1001 claim")
	f.MarkTime()
	_, err := f.Bucket.Delete(t.Context(), "claim/", bucket.Condition{Unconditional: true})
	require.NoError(t, err)
	f.MarkTime()
	moment := f.MarkTime()
	_, err = f.Bucket.Delete(t.Context(), "claim/doc", bucket.Condition{Unconditional: true})
	require.NoError(t, err)
	f.RequireCommand("sync", "/")
	f.RequireCommand("restore", "claim", "--at", moment)
	f.RequirePermissions(map[string]string{"claim": "1001 700"})
}

package admin_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile"
	"duplexfs.dev/duplexfs/internal/gateway/restore"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func startFixtureAsRoot(t *testing.T, config devcluster.Config) *fixture {
	if t.Parallel(); os.Geteuid() != 0 {
		t.Skip("only root can change owners")
	}
	return startFixture(t, config)
}

func (f *fixture) requirePermissions(expected map[string]string) {
	f.t.Helper()
	actual := map[string]string{}
	for path := range expected {
		actual[path] = f.runScript(0, `stat -c '%u %a' "$1"`, path)
	}
	require.Equal(f.t, expected, actual)
}

func (f *fixture) putArchivedObject(key string) {
	_, err := f.bucket.Put(f.t.Context(), key, &bucket.Metadata{Headers: map[string]string{"x-amz-storage-class": "GLACIER"}}, bucket.Condition{}, []byte("body"))
	require.NoError(f.t, err)
}

// denyPermissionRecords keeps the gateways from storing the permissions that objects lack.
func (f *fixture) denyPermissionRecords() {
	f.setStoreFaults(control.Faults{Rules: []control.Rule{{Action: control.Deny, Operations: []string{"PutObject"}, KeyPrefix: bucket.ReservedPrefix + "permissions/"}}})
}

func TestRecoveryKeepsPermissionsThatNoObjectStores(t *testing.T) {
	t.Parallel()
	for name, refusesRecords := range map[string]bool{"records": false, "refused records": true} {
		t.Run(name, func(t *testing.T) { recoverUnstoredPermissions(t, refusesRecords) })
	}
}

func recoverUnstoredPermissions(t *testing.T, refusesRecords bool) {
	f := startFixtureAsRoot(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.runScript(0, "mkdir -m 700 opened closed; chown 1001:1001 . opened closed; chmod 751 .")
	f.putObject("opened/year/doc", "private")
	unchanged := []model.ObjectRef{f.putObject("closed/doc", "private"), f.putObject("opened/doc", "private")}
	f.denyPermissionRecords() // So only the recovery can store them.
	f.putArchivedObject("opened/archived")
	_, err := f.bucket.Delete(t.Context(), reconcile.RootKey, bucket.Condition{Unconditional: true}) // as in cluster version 2
	require.NoError(t, err)
	f.requireCommand("sync", "/")
	f.requireCommand("node", "wait")
	f.runScript(0, "ls -lR >/dev/null; chmod 755 opened")
	f.requireCommand("node", "wait")
	f.loseMajority()
	if !refusesRecords {
		f.setStoreFaults(control.Faults{})
	}
	report := f.requireCommand("recover", "--lost", "2,3")
	require.Equal(t, refusesRecords, strings.Contains(report, "opened/archived"), report)
	f.requirePermissions(map[string]string{
		".": "1001 751", "opened": "1001 755", "opened/doc": "1001 600", "opened/archived": "1001 600",
		"opened/year": "1001 700", "opened/year/doc": "1001 600", "closed/doc": "1001 600",
	})
	require.Equal(t, "private", f.runScript(0, "cat opened/doc"))
	for _, object := range unchanged {
		current, err := f.bucket.Head(t.Context(), object.Key, "")
		require.NoError(t, err)
		require.Equal(t, object.Version, current.Version)
	}
}

func TestDrainFailsWhileTheRecordOfAnArchivedObjectIsRefused(t *testing.T) {
	f := startFixtureAsRoot(t, smallCluster)
	f.runScript(0, "mkdir -m 700 opened")
	f.putArchivedObject("opened/archived")
	f.requireCommand("sync", "/")
	f.denyPermissionRecords()
	f.runScript(0, "stat opened/archived; chmod 755 opened")
	output, err := f.runCommand("drain")
	require.Error(t, err)
	require.Contains(t, output+err.Error(), "opened/archived")
	f.setStoreFaults(control.Faults{})
	f.requireCommand("sync", "/")
	f.requireCommand("drain")
	object, err := f.bucket.Head(bucket.WithPermissionRecords(t.Context()), "opened/archived", "")
	require.NoError(t, err)
	require.Equal(t, "0100600", object.Metadata.User["file-permissions"])
}

func TestRestoreUsesTheFormerPermissionsOfTheRoot(t *testing.T) {
	t.Parallel()
	for name, variant := range map[string]struct{ setup, directory, file string }{
		"own":     {"chown 1001:1001 .; chmod 750 .", "1001 750", "1001 640"},
		"default": {"", "0 755", "0 644"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixtureAsRoot(t, smallCluster)
			f.runScript(0, variant.setup)
			f.markTime()
			f.putObject("year/doc", "private")
			moment := f.markTime()
			f.runScript(0, "chmod -R 777 .")
			f.requireCommand("restore", "/", "--at", moment, "--dry-run")
			require.Equal(t, "777", f.runScript(0, "stat -c %a ."))
			f.requireCommand("restore", "/", "--at", moment)
			f.requirePermissions(map[string]string{".": variant.directory, "year": variant.directory, "year/doc": variant.file})
		})
	}
}

func TestRestoreKeepsTheInheritedPermissionsOfAMovedDirectory(t *testing.T) {
	f := startFixtureAsRoot(t, smallCluster)
	f.runScript(0, "mkdir -m 755 archive; mkdir -m 700 inbox; chown 1001:1001 inbox")
	f.putObject("inbox/case/scan", "private")
	f.requireCommand("sync", "/")
	f.runScript(0, "echo private >inbox/case/notes; mv inbox/case archive")
	moment := f.markTime()
	f.runScript(0, "rm -r archive/case")
	f.requireCommand("restore", "archive", "--at", moment)
	f.requirePermissions(map[string]string{"archive/case": "1001 700", "archive/case/scan": "1001 600"})
}

func TestRestoreIgnoresAWiderMarkerThatFollowedTheFile(t *testing.T) {
	f := startFixtureAsRoot(t, smallCluster)
	f.runScript(0, "mkdir -m 700 inbox; chown 1001:1001 inbox")
	f.markTime()
	f.putObject("inbox/case/scan", "private")
	f.markTime()
	f.runScript(0, "stat inbox/case/scan; chmod 755 inbox inbox/case")
	moment := f.markTime()
	f.runScript(0, "rm inbox/case/scan")
	f.requireCommand("restore", "inbox/case/scan", "--at", moment)
	f.requirePermissions(map[string]string{"inbox/case/scan": "1001 600"})
}

func TestSecondRestoreAfterAChmodOfTheDirectoryChangesNothing(t *testing.T) {
	f := startFixtureAsRoot(t, smallCluster)
	f.runScript(0, "mkdir -m 700 inbox")
	first := f.putObject("inbox/scan", "first")
	f.putObject("inbox/scan", "second")
	arguments := []string{"restore", "inbox/scan", "--version", string(first.Version)}
	require.Len(t, getReport[restore.Report](f, arguments...).Keys, 1)
	f.runScript(0, "stat inbox/scan; chmod 755 inbox")
	f.requireCommand("drain")
	require.Empty(t, getReport[restore.Report](f, arguments...).Keys)
	f.requirePermissions(map[string]string{"inbox/scan": "0 600"})
}

package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestDrainFailsForAStuckExportAndNotForAStuckImport(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1})
	f.RunScript(0, "mkdir d")
	f.RequireCommand("sync", "/")
	rules := []control.Rule{
		{Action: control.Throttle, Operations: []string{"HeadObject"}, KeyPrefix: "d/imported"},
		{Action: control.Deny, Operations: []string{"PutObject"}, KeyPrefix: "exported"},
	}
	f.SetStoreFaults(control.Faults{Rules: rules})
	f.PutObject("d/imported", "content")
	f.RunScript(0, "echo content >exported")
	admintest.WaitForReport(f, func(report admin.Status) bool { return report.StuckCount == 2 }, "status")
	f.RequireCommandError(`cannot be exported: 1, such as "exported"`, "drain")

	f.SetStoreFaults(control.Faults{Rules: rules[:1]})
	admintest.WaitForReport(f, func(report admin.Status) bool { return report.StuckCount == 1 }, "status")
	f.RunScript(0, ": >empty") // its export is delayed
	f.RequireCommand("drain")
	_, err := f.Bucket.Head(t.Context(), "empty", "")
	require.NoError(t, err)
}

func TestDrainFailsWhileTheRaceCheckOfASaveIsStuck(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: []string{"--race-window=2m"},
	})
	f.RunScript(0, "printf file >doc")
	f.RequireCommand("sync", "/")
	f.SetStoreFaults(control.Faults{
		Rules: []control.Rule{{Action: control.Throttle, AccessKeys: []string{f.Gateways[0].AccessKey}, KeyPrefix: "doc"}},
	})
	f.PutObject("doc", "object")
	f.RequireCommandError(`cannot be checked for a race: 1, such as "doc"`, "drain")
}

func TestDrainFailsWhileTheRecordOfAnArchivedObjectIsRefused(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
	f.RunScript(0, "mkdir -m 700 opened")
	f.PutArchivedObject("opened/archived")
	f.RequireCommand("sync", "/")
	f.DenyPermissionRecords()
	f.RunScript(0, "stat opened/archived; chmod 755 opened")
	output, err := f.RunCommand("drain")
	require.Error(t, err)
	require.Contains(t, output+err.Error(), "opened/archived")
	f.SetStoreFaults(control.Faults{})
	f.RequireCommand("sync", "/")
	f.RequireCommand("drain")
	object, err := f.Bucket.Head(bucket.WithPermissionRecords(t.Context()), "opened/archived", "")
	require.NoError(t, err)
	require.Equal(t, "0100600", object.Metadata.User["file-permissions"])
}

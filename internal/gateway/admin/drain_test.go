package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestDrainFailsForAStuckExportAndNotForAStuckImport(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1})
	f.runScript(0, "mkdir d")
	f.requireCommand("sync", "/")
	rules := []control.Rule{
		{Action: control.Throttle, Operations: []string{"HeadObject"}, KeyPrefix: "d/imported"},
		{Action: control.Deny, Operations: []string{"PutObject"}, KeyPrefix: "exported"},
	}
	f.setStoreFaults(control.Faults{Rules: rules})
	f.putObject("d/imported", "content")
	f.runScript(0, "echo content >exported")
	waitForReport(f, func(report admin.Status) bool { return report.StuckCount == 2 }, "status")
	f.requireCommandError(`cannot be exported: 1, such as "exported"`, "drain")

	f.setStoreFaults(control.Faults{Rules: rules[:1]})
	waitForReport(f, func(report admin.Status) bool { return report.StuckCount == 1 }, "status")
	f.runScript(0, ": >empty") // its export is delayed
	f.requireCommand("drain")
	_, err := f.bucket.Head(t.Context(), "empty", "")
	require.NoError(t, err)
}

func TestDrainFailsWhileTheRaceCheckOfASaveIsStuck(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: []string{"--race-window=2m"}})
	f.runScript(0, "printf file >doc")
	f.requireCommand("sync", "/")
	f.setStoreFaults(control.Faults{Rules: []control.Rule{{Action: control.Throttle, AccessKeys: []string{f.Gateways[0].AccessKey}, KeyPrefix: "doc"}}})
	f.putObject("doc", "object")
	f.requireCommandError(`cannot be checked for a race: 1, such as "doc"`, "drain")
}

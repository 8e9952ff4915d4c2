package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
)

func TestOutdatedSurvivorRevertsNoLaterPermissions(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, threeGateways)
	f.RunScript(0, "umask 022; mkdir inbox")
	f.RequireCommand("sync", "/")
	f.PutObject("inbox/scan", "public")
	f.RequireCommand("sync", "/")
	f.RequirePermissions(map[string]string{"inbox/scan": "0 644"})
	f.RunScript(0, "sleep 2; chmod 711 inbox") // The store's times have whole seconds.
	f.RequireCommand("sync", "/")
	f.DenyExports("new/")
	f.RunScript(0, `umask 022; mkdir new; mkdir -m 700 new/{home,unordered}; chown 1001 new/*
		echo first >new/salaries`)
	f.RequireCommand("node", "wait")
	f.Gateways[0].Kill()

	f.RunScript(0, "chown 2002 new/unordered")
	f.SetStoreFaults(control.Faults{})
	f.RequireCommand("sync", "/")
	f.RunScript(0, "chown 2002 new/home; chmod 600 new/salaries; echo second >>new/salaries")
	_, err := f.Bucket.Delete(t.Context(), "inbox/scan", bucket.Condition{Unconditional: true})
	require.NoError(t, err)
	f.RequireCommand("sync", "/")
	f.PutObject("inbox/scan", "private")
	f.RequireCommand("sync", "/")
	f.RequirePermissions(map[string]string{"inbox/scan": "0 600"})
	f.Gateways[1].Kill()
	f.Gateways[2].Kill()
	require.NoError(t, f.Gateways[0].Restart(t.Context()))
	f.WaitForStatusText("shards without a leader: 13")
	runRecovery(f, "--lost", "2,3")

	f.RequirePermissions(map[string]string{"new/home": "2002 700", "inbox/scan": "0 600", "new/salaries": "0 600"})
	// An export of the first owner can have been in progress, and then orders the two.
	require.Contains(t, []string{"0 700", "2002 700"}, f.RunScript(0, "stat -c '%u %a' new/unordered"))
	require.Equal(t, "600", f.RunScript(0, "stat -c %a new/salaries.conflict-*"))
}

func TestRecoveryRemovesTheRecordOfAFailingMarker(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, threeGateways)
	f.RunScript(0, "mkdir -m 750 team; chown 1001 team")
	f.RequireCommand("sync", "/")
	f.DenyExports("team/")
	f.RunScript(0, "chmod 700 team")
	findRecord := func() *model.Attributes {
		record, err := f.Bucket.FindDirectoryRecord(bucket.WithPermissionRecords(t.Context()), "team/")
		require.NoError(t, err)
		return record
	}
	require.Eventually(t, func() bool { return findRecord() != nil }, admintest.ConditionTimeout, 100*time.Millisecond)
	f.RunScript(0, "chown 2002 team")
	loseMajority(f)
	f.SetStoreFaults(control.Faults{})
	runRecovery(f, "--lost", "2,3")
	require.Nil(t, findRecord())
	f.RequirePermissions(map[string]string{"team": "2002 700"})
}

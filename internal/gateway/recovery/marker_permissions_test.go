package recovery_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
)

func deleteKeys(f *admintest.Fixture, keys ...string) {
	for _, key := range keys {
		_, err := f.Bucket.Delete(f.T.Context(), key, bucket.Condition{Unconditional: true})
		require.NoError(f.T, err)
	}
}

func TestOutdatedSurvivorKeepsOrReportsThePermissionsOfDirectoriesWithoutMarkers(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, threeGateways)
	f.RunScript(0, `umask 022; mkdir known parent pending; chmod 700 known; chown 6 known; chown 5 parent
		echo saved >known/doc; mkdir -m 777 shared`)
	f.MarkTime()
	f.PutObject("parent/implicit/old", "public")
	f.PutObject("shared/recreated/old", "public")
	f.MarkTime()
	f.RunScript(0, "stat parent/implicit/old shared/recreated/old; chown 7 parent; chmod 755 shared")
	f.MarkTime()
	f.DenyExports("pending/")
	f.RunScript(0, "chmod 750 pending")
	f.RequireCommand("node", "wait")
	f.Gateways[0].Kill()

	f.SetStoreFaults(control.Faults{})
	f.RunScript(0, "mkdir -m 700 unknown; chown 6 unknown; echo saved >unknown/doc; chmod 711 parent")
	f.MarkTime()
	f.RunScript(0, "rmdir pending; rm -r shared/recreated")
	f.MarkTime()
	f.PutObject("parent/implicit/new", "private")
	f.PutObject("shared/recreated/new", "public")
	f.MarkTime()
	f.RequirePermissions(map[string]string{"parent/implicit/new": "7 600", "shared/recreated": "0 755"})
	f.Gateways[1].Kill()
	f.Gateways[2].Kill()
	deleteKeys(f, "known/", "unknown/")
	require.NoError(t, f.Gateways[0].Restart(t.Context()))
	f.WaitForStatusText("shards without a leader: 13")

	var reportedKeys []string
	for _, save := range runRecovery(f, "--lost", "2,3").Exceptions {
		reportedKeys = append(reportedKeys, save.Key)
	}
	f.RequirePermissions(map[string]string{
		"known": "6 700", "unknown": "6 700", "parent/implicit": "5 755", "parent/implicit/old": "5 644",
		"parent/implicit/new": "7 600", "shared/recreated": "0 755",
	})
	require.Contains(t, reportedKeys, "pending/")
	require.Subset(t, []string{"pending/", "shared/recreated/"}, reportedKeys)
}

func TestRecoveryOfAPendingChmodOpensNoUnreadUpload(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, threeGateways)
	f.RunScript(0, "mkdir -m 700 inbox")
	f.MarkTime()
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	f.PutObject("inbox/nested/scan", "private")
	f.RunScript(0, "sleep 3") // The store's times have whole seconds.
	f.DenyExports("inbox/")
	f.RunScript(0, "chmod 755 inbox")
	recoverWithoutFaults(f)
	f.RequirePermissions(map[string]string{"inbox": "0 755", "inbox/nested": "0 700", "inbox/nested/scan": "0 600"})
}

func TestSaveThroughAHandleFromBeforeARecoveryHasThatCause(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, threeGateways)
	log, err := os.Create(filepath.Join(f.Hosts[0].MountPath, "log"))
	require.NoError(t, err)
	defer log.Close()
	_, err = log.WriteString("before\n")
	require.NoError(t, err)
	require.NoError(t, log.Sync())
	loseMajority(f)
	runRecovery(f, "--lost", "2,3")
	_, err = log.WriteString("after\n")
	require.NoError(t, err)
	require.NoError(t, log.Close())
	f.RequireCommand("sync", "/")
	conflicts := admintest.GetReport[[]admin.Conflict](f, "conflicts", "list")
	require.Len(t, conflicts, 1)
	require.Equal(t, "recovery", conflicts[0].Cause)
}

package recovery_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestRecoveryKeepsPermissionsThatNoObjectStores(t *testing.T) {
	t.Parallel()
	for name, refusesRecords := range map[string]bool{"records": false, "refused records": true} {
		t.Run(name, func(t *testing.T) { recoverUnstoredPermissions(t, refusesRecords) })
	}
}

func recoverUnstoredPermissions(t *testing.T, refusesRecords bool) {
	f := admintest.StartFixtureAsRoot(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.RunScript(0, "mkdir -m 700 opened closed; chown 1001:1001 . opened closed; chmod 751 .")
	f.PutObject("opened/year/doc", "private")
	unchanged := []model.ObjectRef{f.PutObject("closed/doc", "private"), f.PutObject("opened/doc", "private")}
	f.DenyPermissionRecords() // So only the recovery can store them.
	f.PutArchivedObject("opened/archived")
	// as in cluster version 2
	_, err := f.Bucket.Delete(t.Context(), reconcile.RootKey, bucket.Condition{Unconditional: true})
	require.NoError(t, err)
	f.RequireCommand("sync", "/")
	f.RequireCommand("node", "wait")
	f.RunScript(0, "ls -lR >/dev/null; chmod 755 opened")
	f.RequireCommand("node", "wait")
	loseMajority(f)
	if !refusesRecords {
		f.SetStoreFaults(control.Faults{})
	}
	report := fmt.Sprint(runRecovery(f, "--lost", "2,3"))
	require.Equal(t, refusesRecords, strings.Contains(report, "opened/archived"), report)
	f.RequirePermissions(map[string]string{
		".": "1001 751", "opened": "1001 755", "opened/doc": "1001 600", "opened/archived": "1001 600",
		"opened/year": "1001 700", "opened/year/doc": "1001 600", "closed/doc": "1001 600",
	})
	require.Equal(t, "private", f.RunScript(0, "cat opened/doc"))
	for _, object := range unchanged {
		current, err := f.Bucket.Head(t.Context(), object.Key, "")
		require.NoError(t, err)
		require.Equal(t, object.Version, current.Version)
	}
}

func TestRecoveryKeepsTheOwnersOfUploadsAroundAChownOfTheirDirectory(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.RunScript(0, "mkdir -m 755 claim; chown 1001:1001 claim")
	f.PutObject("claim/earlier", "uploaded")
	f.RequireCommand("sync", "/")
	f.RequireCommand("node", "wait")
	f.DenyExports("claim/")
	f.RunScript(0, "ls -l claim; chown 1002:1002 claim")
	f.RequireCommand("node", "wait")
	loseMajority(f)
	f.SetStoreFaults(control.Faults{})
	runRecovery(f, "--lost", "2,3")
	f.PutObject("claim/later", "uploaded")
	f.RequireCommand("sync", "/")
	f.RequirePermissions(map[string]string{"claim": "1002 755", "claim/earlier": "1001 644", "claim/later": "1002 644"})
}

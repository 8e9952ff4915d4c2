package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestRecoveryKeepsDraftsAsNewConflictCopies(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{
		Gateways: 3, Stores: 1, Hosts: 1, NFSExport: devcluster.LoopbackExport,
	})
	f.RunScript(0, "mkdir claims removed; echo saved | tee claims/{ledger,raced} removed/log; chmod 600 claims/ledger")
	f.RequireCommand("sync", "/")
	f.RequireCommand("node", "wait")
	admintest.StageDraft(t, f.Info.NFSAddresses[1], "claims/ledger", "draft")
	admintest.StageDraft(t, f.Info.NFSAddresses[1], "removed/log", "lines")
	f.DenyExports("claims/raced")
	f.RunScript(0, "rm -r removed; echo file >claims/raced")
	loseMajority(f)
	f.SetStoreFaults(control.Faults{})
	f.PutObject("claims/raced", "object")

	recoveryStart := time.Now()
	report := runRecovery(f, "--lost", "2,3")
	objects, copies := readObjects(f, ""), map[string]string{}
	for _, save := range report.Exceptions {
		copies[objects[save.ConflictKey]] = save.ConflictKey
	}
	require.Equal(t, "saved", objects["claims/ledger"])
	require.Regexp(t, `^claims/ledger\.conflict-`, copies["draft"])
	require.Regexp(t, `^log\.conflict-`, copies["lines"])
	require.Equal(t, "600\n600", f.RunScript(0, `stat -c %a "$@"`, copies["draft"], copies["lines"]))
	for _, key := range copies {
		require.WithinRange(t, admintest.GetReport[admin.ConflictDetails](f, "conflicts", "show", key).Time,
			recoveryStart, time.Now(), key)
	}
}

func TestRecoveryAppliesAChownThatWaitsForAnOverwrite(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, threeGateways)
	f.RunScript(0, "echo saved >ledger")
	f.StartWaitingChown("ledger", 2003)
	loseMajority(f)
	f.Hosts[0].Kill()
	runRecovery(f, "--lost", "2,3")
	object, err := f.Bucket.Head(t.Context(), "ledger", "")
	require.NoError(t, err)
	_, attributes := object.GetAttributes(model.Attributes{})
	require.EqualValues(t, 2003, attributes.UID)
}

package admin_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestToolsCountDurableUnpublishedWritesAsSaved(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: 1, NFSExport: devcluster.LoopbackExport, GatewayArgs: []string{"--lease", "60s"},
	})
	f.RunScript(0, "mkdir incoming other; echo saved >incoming/ledger")
	f.RequireCommand("sync", "/")
	file := admintest.StageDraft(t, f.Info.NFSAddresses[0], "incoming/ledger", "draft")
	f.RunScript(0, "mv incoming claims")

	var commands errgroup.Group
	for _, arguments := range [][]string{{"drain"}, {"sync", "/"}, {"sync", "claims/ledger"}} {
		commands.Go(func() error {
			_, err := f.RunCommand(arguments...)
			assert.ErrorContains(t, err, `"claims/ledger"`, arguments)
			return nil
		})
	}
	f.RequireCommand("sync", "other")
	require.NoError(t, commands.Wait())
	report, err := f.RunCommand("fsck", "--settle", "1s")
	require.Error(t, err)
	require.Regexp(t, `claims/ledger +unpublished`, report)
	files := admintest.GetReport[admin.Status](f, "status").UnpublishedFiles
	require.NotEmpty(t, files)
	require.Equal(t, "claims/ledger", files[0].Path)

	require.NoError(t, file.Close(t.Context()))
	f.RequireCommand("sync", "/")
	f.RequireCommand("fsck")
}

func TestSyncSaysThatAPathIsAbsent(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	f.RunScript(0, "mkdir claims; echo saved >claims/scan")
	for _, path := range []string{"/", "claims", "claims/scan"} {
		require.Contains(t, f.RequireCommand("sync", path), "Both sides agree")
	}
	for _, path := range []string{"claim", "claims/other", "other/scan"} {
		require.Contains(t, f.RequireCommand("sync", path), "exists on neither side")
	}
}

func TestSyncExportsAChownThatWaitsForAnOverwrite(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
	f.RunScript(0, "echo saved >ledger")
	f.StartWaitingChown("ledger", 2003)
	f.RequireCommand("sync", "/")
	object, err := f.Bucket.Head(t.Context(), "ledger", "")
	require.NoError(t, err)
	require.Equal(t, "2003", object.Metadata.User["file-owner"])
	f.RequireCommand("fsck")
}

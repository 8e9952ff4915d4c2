package operations

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestTransferToAWiderOrNarrowerPrefixIsRefused(t *testing.T) {
	store := e2e.UseUnownedPrefix(t)
	f := e2e.NewFixture(t, devclustertest.Start(t, e2e.MakeClusterConfig(store, "claims/")))
	for _, subprefix := range []string{"claims/north/", ""} {
		config := e2e.MakeClusterConfig(store, subprefix)
		config.Transfer = devcluster.TransferAtOnce
		require.ErrorContains(t, tryStartCluster(t, config), "--accept-permission-loss", "prefix %q", subprefix)
	}
	f.Hosts[0].MustWriteFile("report", "saved")
	f.WaitForObject("report", "saved")
}

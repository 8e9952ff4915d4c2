package recovery_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestFsckOfAFileNamesTheStoppedShardsInsteadOfWaiting(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{
		Gateways: 5, Stores: 1, Hosts: 1, GatewayArgs: []string{"--replicas", "3"},
	})
	f.RunScript(0, "echo saved >ledger")
	f.RequireCommand("sync", "/")
	f.RequireCommand("node", "wait")
	client := connectAsOperator(f)
	lost, stopped := planPartialOutage(f, client)
	for _, id := range lost {
		f.Gateways[id-1].Kill()
	}
	report, err := f.RunCommand("fsck", "ledger")
	require.Contains(t, report, "Differences: 0")
	require.Regexp(t, fmt.Sprintf(`shards \[.*\b%d\b.*have no quorum`, stopped), err)
}

package recovery_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/wire"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func connectAsOperator(f *admintest.Fixture) *admin.Client {
	credentials, err := pki.LoadCredentials(f.Info.AdminTLSDirectory)
	require.NoError(f.T, err)
	router := membership.NewRouter(f.Info.GetGatewayAddresses(), credentials, nil)
	f.T.Cleanup(router.Close)
	require.NoError(f.T, router.RefreshTopology(f.T.Context()))
	return admin.NewClient(router)
}

// planPartialOutage returns two gateways whose loss stops the returned shard, but neither the system shard nor the home
// of the root or of a lease.
func planPartialOutage(f *admintest.Fixture, client *admin.Client) ([]membership.NodeID, statemachine.ShardID) {
	require.NoError(f.T, client.Router.RefreshTopology(f.T.Context()))
	placements := client.Router.Topology().Shards
	needed := []membership.Placement{placements[statemachine.SystemShard], placements[model.RootDirectory.Home()]}
	for shard := 1; shard < len(placements); shard++ {
		list, err := namespace.ListLeases.Call(f.T.Context(), client.Caller, statemachine.ShardID(shard), &wire.Empty{})
		require.NoError(f.T, err)
		if len(list.Leases) > 0 {
			needed = append(needed, placements[shard])
		}
	}
	for shard, placement := range placements {
		for survivorIndex := range placement.Voters {
			lost := slices.Delete(slices.Clone(placement.Voters), survivorIndex, survivorIndex+1)
			if !slices.ContainsFunc(needed, func(other membership.Placement) bool {
				return slices.Contains(other.Voters, lost[0]) && slices.Contains(other.Voters, lost[1])
			}) {
				return lost, statemachine.ShardID(shard)
			}
		}
	}
	require.FailNow(f.T, "each pair of gateways stops a needed shard", "%+v", placements)
	return nil, 0
}

func TestRecoveryKeepsChangesWhoseMessagesAreNotDelivered(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{
		Gateways: 5, Stores: 1, Hosts: 1, GatewayArgs: []string{"--replicas", "3"},
	})
	client := connectAsOperator(f)
	f.RunScript(0, "echo saved >first")
	f.RequireCommand("node", "wait")
	lost, stopped := planPartialOutage(f, client)
	findName := func(stem string, shard statemachine.ShardID) string {
		for index := 0; ; index++ {
			if name := fmt.Sprint(stem, index); model.GetPrefixShard(name+"/", client.Router.ShardCount()) == shard {
				return name
			}
		}
	}
	restricted, created := findName("restricted", stopped), findName("created", stopped)
	// After the rename, the entries of the directory are on the root's shard, and its key records on the stopped one.
	names := []string{restricted, created, findName("incoming", model.RootDirectory.Home()), findName("claims", stopped)}
	f.RunScript(0, `mkdir -m 755 "$1" "$3"; echo saved | tee "$1/scan" "$3"/{kept,moved,removed}; mv "$3" "$4"`, names...)
	f.RequireCommand("drain")
	f.RequireCommand("node", "wait")
	for _, id := range lost {
		f.Gateways[id-1].Kill()
	}
	f.RunScript(0, `perl -e 'chmod 0700, $ARGV[0] and mkdir $ARGV[1], 0700 and unlink "$ARGV[3]/removed"
		and rename "$ARGV[3]/moved", "moved" or die $!' "$@"`, names...)

	runRecovery(f, "--lost", fmt.Sprintf("%d,%d", lost[0], lost[1]))
	require.Equal(t, map[string]string{
		"first": "saved", "moved": "saved", names[3] + "/kept": "saved", restricted + "/scan": "saved",
	}, readObjects(f, ""))
	f.WaitForText("^700\n700$", func() string {
		output, _ := f.RunProgram("bash", f.MakeScriptArguments(0, `stat -c %a "$1" "$2"`, names...)...)
		return output
	})
}

package recovery_test

import (
	"path/filepath"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestToolsNameATruncationAndAnEmptyFileOfAnNFSHost(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{
		Gateways: 3, Stores: 1, Hosts: 1, NFSExport: devcluster.LoopbackExport,
	})
	f.RunScript(0, "mkdir claims; echo saved >claims/journal")
	f.RequireCommand("sync", "/")
	f.RequireCommand("node", "wait")
	journal := admintest.OpenOverNFS(t, f.Info.NFSAddresses[1], "claims/journal")
	zeroSize := nfsv4.Fattr4{Attrmask: []uint32{1 << nfsv4.FATTR4_SIZE}, AttrVals: make([]byte, 8)}
	_, err := journal.Call(t.Context(), &nfsv4.NfsArgop4_OP_SETATTR{
		Opsetattr: nfsv4.Setattr4args{Stateid: journal.StateID, ObjAttributes: zeroSize},
	})
	require.NoError(t, err)
	host := admintest.ConnectNFSHost(t, f.Info.NFSAddresses[1])
	directory, err := host.LookupPath(t.Context(), nil, "claims")
	require.NoError(t, err)
	for name, body := range map[string]string{"flag": "", "written": "draft"} {
		file, err := host.OpenFile(t.Context(), directory, nfsv4.Open4args{
			ShareAccess: nfsv4.OPEN4_SHARE_ACCESS_BOTH, Claim: &nfsv4.OpenClaim4_CLAIM_NULL{File: name},
			Openhow: &nfsv4.Openflag4_OPEN4_CREATE{How: &nfsv4.Createhow4_UNCHECKED4{}},
		})
		require.NoError(t, err)
		if body != "" {
			require.NoError(t, file.WriteBytes(t.Context(), []byte(body), 0))
		}
	}
	f.RequireCommandError(`"claims/journal"`, "sync", "claims/journal")
	loseMajority(f)

	var missingKeys []string
	for _, save := range runRecovery(f, "--lost", "2,3").Exceptions {
		if save.LossCause != "" {
			missingKeys = append(missingKeys, save.Key)
		}
	}
	require.ElementsMatch(t, []string{"claims/journal", "claims/flag"}, missingKeys)
}

func TestAuditLogsNameADraftThatOnlyTheLostGatewaysHad(t *testing.T) {
	t.Parallel()
	auditLog := filepath.Join(t.TempDir(), "audit.log")
	f := admintest.StartFixture(t, devcluster.Config{
		Gateways: 3, Stores: 1, Hosts: 1, NFSExport: devcluster.LoopbackExport,
		GatewayArgs: []string{"--audit-log", auditLog},
	})
	f.RunScript(0, "mkdir claims; echo saved >claims/ledger")
	f.RequireCommand("sync", "/")
	f.RequireCommand("node", "wait")
	f.Gateways[0].Kill()
	admintest.StageDraft(t, f.Info.NFSAddresses[1], "claims/ledger", "draft")
	f.Gateways[1].Kill()
	f.Gateways[2].Kill()
	require.NoError(t, f.Gateways[0].Restart(t.Context()))
	f.WaitForStatusText("shards without a leader: 13")

	changes := runRecovery(f, "--lost", "2,3", "--audit-logs", auditLog).DoubtfulChanges
	require.NotEmpty(t, changes)
	require.Equal(t, "claims/ledger", changes[len(changes)-1].Path)
}

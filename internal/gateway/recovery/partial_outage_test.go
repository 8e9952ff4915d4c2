package recovery_test

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// claimOperations change a directory that has the file "scan" and the subdirectory "notes". check is a shell command
// that succeeds in that directory afterwards.
var claimOperations = []struct {
	run   func(directory string) error
	check string
}{
	{func(d string) error { return os.Remove(d + "/scan") }, "test ! -e scan"},
	{func(d string) error { return os.Remove(d + "/notes") }, "test ! -e notes"},
	{func(d string) error { return os.Chmod(d+"/notes", 0o700) }, `test "$(stat -c %a notes)" = 700`},
	{func(d string) error { return os.Chmod(d+"/scan", 0o600) }, `test "$(stat -c %a scan)" = 600`},
	{func(d string) error { return os.Mkdir(d+"/created", 0o700) }, `test "$(stat -c %a created)" = 700`},
	{func(d string) error { return os.Rename(d+"/scan", d+"/moved") }, "test ! -e scan && grep -q saved moved"},
	{func(d string) error { return os.WriteFile(d+"/created", []byte("new"), 0o644) }, checkNewFile},
}

const checkNewFile = "grep -q new created"

func TestRecoveryKeepsRandomChangesOfAPartialOutage(t *testing.T) {
	t.Parallel()
	const claimCount, draftCount, minAcknowledgedCount = 60, 4, 15
	const directoryCount = claimCount + draftCount + 30 // NFS hosts change the last ones.
	seed := cmp.Or(*recoverySeed, 1)
	t.Logf("-recovery-seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	f := admintest.StartFixture(t, devcluster.Config{
		Gateways: 5, Stores: 1, Hosts: 1, NFSExport: devcluster.LoopbackExport,
		GatewayArgs: []string{"--replicas", "3", "--state-limit", "16KiB"},
	})
	// After its rename, the entries and the key records of a directory are on different shards.
	f.RunScript(0, fmt.Sprintf(`for index in {1..%d}; do
		mkdir -p in$index/notes; echo saved >in$index/scan; mv in$index claim$index; done`, directoryCount))
	f.RequireCommand("drain")
	admintest.WaitForReport(f, func(report admin.Status) bool { return report.State.PageCount > 0 }, "status")
	f.RequireCommand("node", "wait")
	lost, _ := planPartialOutage(f, connectAsOperator(f))
	for index := claimCount + 1; index <= claimCount+draftCount; index++ {
		address := f.Info.NFSAddresses[random.IntN(len(f.Gateways))]
		admintest.StageDraft(t, address, fmt.Sprintf("claim%d/scan", index), fmt.Sprint("draft ", index))
	}
	f.RequireCommand("node", "wait")
	var survivingAddresses []string
	for index, gateway := range f.Gateways {
		if slices.Contains(lost, membership.NodeID(index+1)) {
			gateway.Kill()
		} else {
			survivingAddresses = append(survivingAddresses, f.Info.NFSAddresses[index])
		}
	}

	var operations sync.WaitGroup
	var checkByDirectory sync.Map
	var acknowledgedCount atomic.Int64
	var hasRecoveryBegun atomic.Bool
	for index := 1; index <= claimCount; index++ {
		directory, operation := fmt.Sprint("claim", index), claimOperations[random.IntN(len(claimOperations))]
		operations.Go(func() {
			if operation.run(filepath.Join(f.Hosts[0].MountPath, directory)) == nil {
				check := operation.check
				if check == checkNewFile && hasRecoveryBegun.Load() {
					check += "*" // The save of a file that is open during a recovery becomes a conflict copy.
				}
				checkByDirectory.Store(directory, check)
				acknowledgedCount.Add(1)
			}
		})
	}
	var nfsCount atomic.Int64
	nfsContext, stopNFSHosts := context.WithCancel(t.Context())
	defer stopNFSHosts()
	for index := claimCount + draftCount + 1; index <= directoryCount; index++ {
		directory, operation := fmt.Sprint("claim", index), nfsOperations[random.IntN(len(nfsOperations))]
		address := survivingAddresses[random.IntN(len(survivingAddresses))]
		operations.Go(func() {
			if runNFSOperation(nfsContext, address, directory, operation.run) == nil {
				checkByDirectory.Store(directory, operation.check)
				nfsCount.Add(1)
			}
		})
	}
	require.Eventually(t, func() bool { return acknowledgedCount.Load() >= minAcknowledgedCount },
		admintest.ConditionTimeout, time.Millisecond)
	require.Eventually(t, func() bool { return nfsCount.Load() > 0 }, admintest.ConditionTimeout, time.Millisecond)
	hasRecoveryBegun.Store(true)
	runRecovery(f, "--lost", fmt.Sprintf("%d,%d", lost[0], lost[1]))
	stopNFSHosts()
	operations.Wait()

	for directory, check := range checkByDirectory.Range {
		f.WaitForText("^kept$", func() string {
			script := fmt.Sprintf("cd %s; %s && echo kept", directory, check)
			output, err := f.RunProgram("bash", f.MakeScriptArguments(0, script)...)
			return cmp.Or(output, fmt.Sprint(err))
		})
	}
	bodies := slices.Collect(maps.Values(readObjects(f, "claim")))
	for index := claimCount + 1; index <= claimCount+draftCount; index++ {
		require.Contains(t, bodies, fmt.Sprint("draft ", index))
	}
	t.Logf("acknowledged changes: %d through FUSE, %d over NFS", acknowledgedCount.Load(), nfsCount.Load())
}

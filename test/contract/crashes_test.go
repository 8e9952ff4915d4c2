package contract

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/payload"
)

// saveUnexportedFiles makes exports fail, and saves files that therefore exist only on the gateways.
func saveUnexportedFiles(f *e2e.Fixture) e2e.Tree {
	f.ApplyToGateways(control.Rule{
		Action: control.Throttle, Operations: e2e.WriteOperations, KeyPrefix: f.Bucket.Prefix + "saved-",
	})
	files := e2e.Tree{}
	for index, size := range []int{9 << 20, 300_000, 5000, 20} {
		name := fmt.Sprint("saved-", size)
		files[name] = e2e.GenerateContent(payload.WriteID(index+1), size)
		f.Hosts[index%len(f.Hosts)].MustWriteFile(name, files[name])
	}
	return files
}

func TestAcknowledgedWritesSurvivePowerLossOfEveryProcess(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{})
	putClaimTree(f, "old", 30)
	f.ImportObject("truncated", "base")
	expected := saveUnexportedFiles(f)
	for _, size := range []int{6 << 20, 20} {
		key := fmt.Sprint("put-", size)
		expected[key] = e2e.GenerateContent(9, size)
		f.PutObject(key, expected[key])
	}
	file := f.Hosts[0].StartWrite("synced", os.O_WRONLY|os.O_CREATE, "saved")
	require.NoError(t, errors.Join(file.Sync(), file.WriteAll([]byte(" and unsaved"))))
	require.NoError(t, f.Hosts[1].Rename("old", "new"))
	f.Hosts[1].MustWriteFile("truncated", "")
	f.Hosts[1].MustWriteFile("empty", "")
	f.Cluster.KillAll()

	require.NoError(t, f.Cluster.RestartAll(t.Context()))
	for _, host := range f.Hosts {
		require.NoError(t, host.AttachMount())
	}
	f.SetStoreFaults(control.Faults{})
	maps.Copy(expected, e2e.BuildClaimTree("new", 30))
	maps.Copy(expected, e2e.Tree{"synced": "saved", "truncated": "", "empty": ""})
	f.WaitForTree(expected)
}

func TestUnexportedSavesSurviveDestructionOfTwoOfFiveGateways(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 5, GatewayArgs: e2e.LongLease})
	expected := saveUnexportedFiles(f)
	for _, gateway := range f.Cluster.Gateways[:2] {
		gateway.Kill()
		require.NoError(t, gateway.WipeDisk())
	}
	f.SetStoreFaults(control.Faults{})
	expected["after"] = e2e.GenerateContent(9, 5<<20)
	f.Hosts[0].MustWriteFile("after", expected["after"])
	f.WaitForTree(expected)
}

func TestLockAndUnsavedDataSurviveFailoverOfEachGateway(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{GatewayArgs: e2e.LongLease})
	f.Hosts[0].MustWriteFile("claim", "....")
	holder, contender := f.Hosts[0].OpenFile("claim", os.O_RDWR), f.Hosts[1].OpenFile("claim", os.O_RDWR)
	require.NoError(t, holder.Lock(e2e.ExclusiveFlock))
	for _, gateway := range f.Cluster.Gateways {
		require.NoError(t, holder.WriteAll([]byte(fmt.Sprint(gateway.ID))))
		gateway.Kill()
		require.ErrorIs(t, contender.Lock(e2e.NonBlockingFlock), syscall.EAGAIN)
		require.NoError(t, holder.Sync())
		require.NoError(t, f.Cluster.RestartAll(t.Context()))
	}
	f.WaitForTree(e2e.Tree{"claim": "123."})
}

// The requests of a paused leader reach the bucket after its successor has exported newer state.
func TestGatewayPausedDuringExportAndDeleteChangesNothingLater(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{GatewayArgs: e2e.LongLease})
	const directoryCount = 12 // Enough for the paused gateway to lead the shards of some.
	forEachDirectory := func(script string) {
		f.Hosts[0].RunScript(fmt.Sprintf("for d in $(seq -f d%%g %d); do %s; done", directoryCount, script))
	}
	buildTree := func(content string) e2e.Tree {
		files := e2e.Tree{}
		for index := range directoryCount {
			files[fmt.Sprintf("d%d/edited", index+1)], files[fmt.Sprintf("d%d/deleted", index+1)] = content, content
		}
		return files
	}
	forEachDirectory("mkdir $d; printf base > $d/edited; printf base > $d/deleted")
	f.WaitForTree(buildTree("base"))
	release := f.HoldExports("d")
	forEachDirectory("printf second > $d/edited; rm $d/deleted")
	f.WaitForHeldRequests(true)
	f.Cluster.Gateways[0].Pause()
	forEachDirectory("printf third > $d/edited; printf third > $d/deleted")
	release()
	f.WaitForTree(buildTree("third"))
	f.Cluster.Gateways[0].Resume()
	forEachDirectory("printf ultimate > $d/edited; printf ultimate > $d/deleted")
	f.WaitForTree(buildTree("ultimate"))
	for key, bodies := range f.ReadAllVersions() {
		require.IsNonDecreasing(t, bodies, key)
	}
}

func TestStaleConditionNeverPassesWithoutStoreQuorum(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1})
	f.PutObject("key", "first")
	staleETag := f.HeadObject("key").ETag
	stores := f.Cluster.Stores
	stores[0].Kill()
	f.WaitUntil(func() error {
		_, err := f.Bucket.PutObject(t.Context(), "key", []byte("second"))
		return err
	})
	stores[1].Kill()
	stores[2].Kill()
	require.NoError(t, stores[0].Restart(t.Context())) // It has only the first version.

	for range 3 {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		require.Error(t, putIfMatch(f, ctx, "key", "stale", staleETag))
		cancel()
	}
	require.NoError(t, f.Cluster.RestartAll(t.Context()))
	f.WaitForTree(e2e.Tree{"key": "second"})
	require.NotContains(t, f.ReadAllVersions()["key"], "stale")
}

package test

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
	"duplexfs.dev/duplexfs/internal/testing/verify/payload"
)

// saveUnexportedFiles makes exports fail, and saves files that therefore exist only on the gateways.
func (f *fixture) saveUnexportedFiles() tree {
	f.applyToGateways(control.Rule{Action: control.Throttle, Operations: writeOperations, KeyPrefix: f.bucket.Prefix + "saved-"})
	files := tree{}
	for index, size := range []int{9 << 20, 300_000, 5000, 20} {
		name := fmt.Sprint("saved-", size)
		files[name] = generateContent(payload.WriteID(index+1), size)
		f.hosts[index%len(f.hosts)].writeFile(name, files[name])
	}
	return files
}

func TestAcknowledgedWritesSurvivePowerLossOfEveryProcess(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{})
	f.putClaimTree("old", 30)
	f.importObject("truncated", "base")
	expected := f.saveUnexportedFiles()
	for _, size := range []int{6 << 20, 20} {
		key := fmt.Sprint("put-", size)
		expected[key] = generateContent(9, size)
		f.putObject(key, expected[key])
	}
	file := f.hosts[0].startWrite("synced", os.O_WRONLY|os.O_CREATE, "saved")
	require.NoError(t, errors.Join(file.Sync(), file.WriteAll([]byte(" and unsaved"))))
	require.NoError(t, f.hosts[1].Rename("old", "new"))
	f.hosts[1].writeFile("truncated", "")
	f.hosts[1].writeFile("empty", "")
	f.cluster.KillAll()

	require.NoError(t, f.cluster.RestartAll(t.Context()))
	for _, host := range f.hosts {
		require.NoError(t, host.AttachMount())
	}
	f.setStoreFaults(control.Faults{})
	maps.Copy(expected, buildClaimTree("new", 30))
	maps.Copy(expected, tree{"synced": "saved", "truncated": "", "empty": ""})
	f.waitForTree(expected)
}

func TestUnexportedSavesSurviveDestructionOfTwoOfFiveGateways(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 5, GatewayArgs: longLease})
	expected := f.saveUnexportedFiles()
	for _, gateway := range f.cluster.Gateways[:2] {
		gateway.Kill()
		require.NoError(t, gateway.WipeDisk())
	}
	f.setStoreFaults(control.Faults{})
	expected["after"] = generateContent(9, 5<<20)
	f.hosts[0].writeFile("after", expected["after"])
	f.waitForTree(expected)
}

func TestLockAndUnsavedDataSurviveFailoverOfEachGateway(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{GatewayArgs: longLease})
	f.hosts[0].writeFile("claim", "....")
	holder, contender := f.hosts[0].openFile("claim", os.O_RDWR), f.hosts[1].openFile("claim", os.O_RDWR)
	require.NoError(t, holder.Lock(exclusiveFlock))
	for _, gateway := range f.cluster.Gateways {
		require.NoError(t, holder.WriteAll([]byte(fmt.Sprint(gateway.ID))))
		gateway.Kill()
		require.ErrorIs(t, contender.Lock(nonBlockingFlock), syscall.EAGAIN)
		require.NoError(t, holder.Sync())
		require.NoError(t, f.cluster.RestartAll(t.Context()))
	}
	f.waitForTree(tree{"claim": "123."})
}

// The requests of a paused leader reach the bucket after its successor has exported newer state.
func TestGatewayPausedDuringExportAndDeleteChangesNothingLater(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{GatewayArgs: longLease})
	const directoryCount = 12 // Enough for the paused gateway to lead the shards of some.
	forEachDirectory := func(script string) {
		f.hosts[0].runScript(fmt.Sprintf("for d in $(seq -f d%%g %d); do %s; done", directoryCount, script))
	}
	buildTree := func(content string) tree {
		files := tree{}
		for index := range directoryCount {
			files[fmt.Sprintf("d%d/edited", index+1)], files[fmt.Sprintf("d%d/deleted", index+1)] = content, content
		}
		return files
	}
	forEachDirectory("mkdir $d; printf base > $d/edited; printf base > $d/deleted")
	f.waitForTree(buildTree("base"))
	release := f.holdExports("d")
	forEachDirectory("printf second > $d/edited; rm $d/deleted")
	f.waitForHeldRequests(true)
	f.cluster.Gateways[0].Pause()
	forEachDirectory("printf third > $d/edited; printf third > $d/deleted")
	release()
	f.waitForTree(buildTree("third"))
	f.cluster.Gateways[0].Resume()
	forEachDirectory("printf ultimate > $d/edited; printf ultimate > $d/deleted")
	f.waitForTree(buildTree("ultimate"))
	for key, bodies := range f.readAllVersions() {
		require.IsNonDecreasing(t, bodies, key)
	}
}

func TestStaleConditionNeverPassesWithoutStoreQuorum(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Hosts: 1})
	f.putObject("key", "first")
	staleETag := f.headObject("key").ETag
	stores := f.cluster.Stores
	stores[0].Kill()
	f.waitUntil(func() error {
		_, err := f.bucket.PutObject(t.Context(), "key", []byte("second"))
		return err
	})
	stores[1].Kill()
	stores[2].Kill()
	require.NoError(t, stores[0].Restart(t.Context())) // It has only the first version.

	for range 3 {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		require.Error(t, f.putIfMatch(ctx, "key", "stale", staleETag))
		cancel()
	}
	require.NoError(t, f.cluster.RestartAll(t.Context()))
	f.waitForTree(tree{"key": "second"})
	require.NotContains(t, f.readAllVersions()["key"], "stale")
}

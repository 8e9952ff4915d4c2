package contract

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/check"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

func TestGatewaysWithoutBucketRefuseSavesLocksAndStaleReads(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1, GatewayArgs: e2e.LongLease})
	host := f.AddHostWithShortTimeout()
	f.ImportObject("changed", "old")
	f.ImportObject("saved", "old")
	var file *fileagent.File
	f.WaitUntil(func() (err error) {
		file, err = host.Open("saved", os.O_RDWR)
		return err
	})
	require.NoError(t, file.WriteAll([]byte("new")))

	f.ApplyToGateways(control.Rule{Action: control.Blackhole})
	f.PutObject("changed", "new")
	changeTime := time.Now()
	f.WaitUntil(func() error {
		age := time.Since(changeTime)
		data, err := host.ReadFile("changed")
		if errors.Is(err, syscall.EIO) && age > 15*time.Second {
			return nil
		}
		require.Less(t, age, check.ConvergenceLimit, "the mount returned %q, %v", data, err)
		return fmt.Errorf("the mount still returns %q", data)
	})
	require.ErrorIs(t, file.Lock(e2e.NonBlockingFlock), syscall.EIO)
	require.ErrorIs(t, file.Sync(), syscall.EIO)

	f.SetStoreFaults(control.Faults{})
	f.WaitUntil(file.Sync)
	f.WaitForTree(e2e.Tree{"changed": "new", "saved": "new"})
}

func TestHostOnMinoritySideNeitherReadsNorSaves(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1, GatewayArgs: e2e.LongLease})
	isolatedHost := f.AddHostWithShortTimeout()
	files := putClaimTree(f, "claims", 120) // The isolated gateway leads the shards of some of the 12 directories.
	paths := make([]string, 12)
	for index := range paths {
		paths[index] = fmt.Sprintf("claims/claim-%d/document-%d", index, 10*index)
		f.WaitUntil(func() error {
			_, err := isolatedHost.ReadFile(paths[index])
			return err
		})
	}
	majority := []*devcluster.Process{f.Cluster.Gateways[1], f.Cluster.Gateways[2], f.Cluster.Hosts[0]}
	setBlockedPeers := func(peers []*devcluster.Process) {
		require.NoError(t, f.Cluster.Gateways[0].SetBlockedPeers(t.Context(), peers, peers))
		require.NoError(t, f.Cluster.Hosts[len(f.Cluster.Hosts)-1].SetBlockedPeers(t.Context(), peers, peers))
	}

	setBlockedPeers(majority)
	for _, path := range paths {
		files[path] = "majority"
		f.Hosts[0].MustWriteFile(path, files[path])
		_, err := isolatedHost.ReadFile(path)
		require.ErrorIs(t, err, syscall.EIO, path)
	}
	require.ErrorIs(t, isolatedHost.WriteFile(paths[0], []byte("minority")), syscall.EIO)

	setBlockedPeers(nil)
	f.Hosts = append(f.Hosts, isolatedHost)
	f.WaitForTree(files)
}

func TestGatewayThatResumesDuringBucketOutageAcceptsNoSave(t *testing.T) {
	const maxBucketSilence = 5 * time.Second
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: e2e.LongLease})
	host := f.AddHostWithShortTimeout()
	var file *fileagent.File
	f.WaitUntil(func() (err error) {
		file, err = host.Open("doc", os.O_WRONLY|os.O_CREATE)
		return err
	})
	require.NoError(t, file.WriteAll([]byte("file")))
	f.Cluster.Gateways[0].Pause()
	f.ApplyToGateways(control.Rule{Action: control.Hold})
	time.Sleep(maxBucketSilence)
	f.Cluster.Gateways[0].Resume()
	require.ErrorIs(t, file.Sync(), syscall.EIO)
	f.SetStoreFaults(control.Faults{})
	f.WaitUntil(file.Sync)
	f.WaitForTree(e2e.Tree{"doc": "file"})
}

func TestTemporaryFileReplacesEarlierPutAfterItsLeaderChanged(t *testing.T) {
	const orderMargin, pauseDuration = time.Second, 3 * time.Second
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 2, Stores: 1, GatewayArgs: e2e.LongLease})
	f.Hosts[1].RunScript("mkdir doc{0..3}.d") // Some are on another shard than the targets.
	expected := e2e.Tree{}
	for index := range 4 {
		name := fmt.Sprint("doc", index)
		f.ImportObject(name, "object")
		expected[name] = "file"
	}
	time.Sleep(orderMargin)
	f.Hosts[1].RunScript("for name in doc{0..3}; do printf file > $name.d/tmp; done")
	for _, gateway := range f.Cluster.Gateways {
		gateway.Pause()
		time.Sleep(pauseDuration)
		gateway.Resume()
	}
	f.Hosts[1].RunScript("for name in doc{0..3}; do mv $name.d/tmp $name; rmdir $name.d; done")
	f.WaitForTree(expected)
}

const lagTestShardCount = 14

func findPrefixOnShard(stem string, shard statemachine.ShardID) string {
	for index := 0; ; index++ {
		prefix := fmt.Sprint(stem, index, "/")
		if keytable.GetShard(prefix, lagTestShardCount) == shard {
			return prefix
		}
	}
}

// The shards that keep their quorum keep the lag of the whole feed low, so only the lag of each shard shows the outage.
func TestShardThatRegainsItsQuorumServesNoOutdatedContent(t *testing.T) {
	const directoryCount, renamedDirectoryCount, outage = 40, 20, 35 * time.Second
	arguments := append([]string{fmt.Sprint("--shards=", lagTestShardCount), "--replicas=3"}, e2e.LongLease...)
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 7, Stores: 1, Hosts: 1, GatewayArgs: arguments})
	// The parent's shard decides whether the imports of the other shards wait too, so both cases are present.
	parents := []string{findPrefixOnShard("claims", 3), findPrefixOnShard("claims", 6)}
	f.Directory, f.Bucket = "", s3client.New(&f.Cluster.Info, "")
	f.Hosts[0] = f.StartProcess(0)
	readers := map[string]*e2e.Process{}
	for index := range directoryCount {
		key := fmt.Sprint(parents[index%2], index, "/scan")
		f.ImportObject(key, "old")
		readers[key] = f.StartProcess(0)
		readers[key].RequireContent(key, "old")
	}
	// The directory keeps its home on shard 3, although its prefix is then on shard 1.
	source, target := findPrefixOnShard("incoming", 3), findPrefixOnShard("archive", 1)
	for index := range renamedDirectoryCount {
		f.ImportObject(fmt.Sprint(source, index, "/scan"), "old")
	}
	f.Hosts[0].RunScript(fmt.Sprintf("mv %s %s", source, target))
	for index := range renamedDirectoryCount {
		key := fmt.Sprint(target, index, "/scan")
		f.WaitForObject(key, "old")
		readers[key] = f.StartProcess(0)
		readers[key].RequireContent(key, "old")
	}
	// Each shard is on three consecutive gateways, so shard 3 loses its quorum, and shards 1 and 6 keep theirs.
	paused := f.Cluster.Gateways[4:6]
	for _, gateway := range paused {
		gateway.Pause()
	}
	for key := range readers {
		f.PutObject(key, "new")
	}
	for start, index := time.Now(), 0; time.Since(start) < outage; index++ {
		for other := range 8 {
			f.PutObject(fmt.Sprint("other", other, "/", index), "other")
		}
		time.Sleep(50 * time.Millisecond)
	}
	_, err := f.Hosts[0].ReadDirectory(".")
	assert.NoError(t, err, "the shards with a quorum still serve")
	for _, gateway := range paused {
		gateway.Resume()
	}
	var reads sync.WaitGroup
	for key, reader := range readers {
		reads.Go(func() {
			content, err := reader.ReadFile(key)
			assert.NoError(t, err, key)
			assert.Equal(t, "new", string(content), key)
		})
	}
	reads.Wait()
}

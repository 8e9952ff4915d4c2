package contract

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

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

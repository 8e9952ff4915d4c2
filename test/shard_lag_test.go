package test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// The shards that keep their quorum keep the lag of the whole feed low, so only the lag of each shard shows the outage.
func TestShardThatRegainsItsQuorumServesNoOutdatedContent(t *testing.T) {
	const directoryCount, outage = 40, 35 * time.Second
	arguments := append([]string{"--shards=14", "--replicas=3"}, longLease...)
	f := startPrivateCluster(t, devcluster.Config{Gateways: 7, Stores: 1, Hosts: 1, GatewayArgs: arguments})
	readers := map[string]*process{}
	for index := range directoryCount {
		key := fmt.Sprint(index, "/scan")
		f.importObject(key, "old")
		readers[key] = f.startProcess(0)
		readers[key].requireContent(key, "old")
	}
	paused := f.cluster.Gateways[4:6] // Each shard is on three consecutive gateways, and that of the root on none of these.
	for _, gateway := range paused {
		gateway.Pause()
	}
	for key := range readers {
		f.putObject(key, "new")
	}
	for start, index := time.Now(), 0; time.Since(start) < outage; index++ {
		for other := range 8 {
			f.putObject(fmt.Sprint("other", other, "/", index), "other")
		}
		time.Sleep(50 * time.Millisecond)
	}
	for _, gateway := range paused {
		gateway.Resume()
	}
	var reads sync.WaitGroup
	for key, reader := range readers {
		reads.Go(func() {
			content, err := reader.ReadFile(key)
			assert.NoError(t, err, key)
			assert.Equal(t, "new", string(content), "%s on shard %d", key, keytable.GetShard(f.bucket.Prefix+key, 14))
		})
	}
	reads.Wait()
}

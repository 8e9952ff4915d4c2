package deployment

import (
	"context"
	"encoding/json"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/shard"
)

func TestRepeatedlyPausedGatewayIsNamedAndLeadsNothingUntilItRecovers(t *testing.T) {
	s, _ := newSite(t)
	s.addGateway()
	_, third := s.addGateway()
	var overview shard.Overview
	getThirdNode := func() shard.NodeOverview {
		require.NoError(t, json.Unmarshal([]byte(s.operator.mustRun("", "node", "list", "--json")), &overview))
		return overview.Nodes[2]
	}
	s.waitUntilHealthy()
	s.waitUntil(func() bool { return getThirdNode().LeaderCount > 0 })

	var pauses sync.WaitGroup
	defer pauses.Wait()
	ctx, stopPauses := context.WithCancel(t.Context())
	defer stopPauses()
	pauses.Go(func() {
		for ctx.Err() == nil {
			for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
				assert.NoError(t, third.process.Signal(signal))
				time.Sleep(400 * time.Millisecond)
			}
		}
	})
	start := time.Now()
	s.waitUntil(func() bool {
		node := getThirdNode()
		return node.Health == "slow" && node.LeaderCount == 0
	})
	t.Log("named and without shards after", time.Since(start))
	require.Contains(t, overview.FormatHealth(), "gateway 3 is slow")

	stopPauses()
	s.waitUntilHealthy()
	s.waitUntil(func() bool { return getThirdNode().LeaderCount > 0 })
}

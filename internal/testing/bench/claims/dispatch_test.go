package claims

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/bench"
)

// blockedHost answers no creation until isReleased is closed.
type blockedHost struct {
	bench.Host
	isReleased             chan struct{}
	statCount, createCount atomic.Int64
}

func (*blockedHost) GetRoot() string { return "host/" }

func (h *blockedHost) GetFileSize(string) (int64, error) {
	h.statCount.Add(1)
	return simdata.HeaderSize, nil
}

func (h *blockedHost) CreateFile(string, func(bench.OpenFile) error) error {
	h.createCount.Add(1)
	<-h.isReleased
	return errors.New("the test's host creates no file")
}

func TestBlockedActionsDelayNoOtherKindAndNoneIsLost(t *testing.T) {
	allCores, err := bench.ListCores()
	require.NoError(t, err)
	for _, cores := range [][]int{nil, allCores} {
		config, host := newTestConfig(), &blockedHost{isReleased: make(chan struct{})}
		config.Duration, config.ActionRates = 300*time.Millisecond, map[string]int{"stat": 3000, "create": 3000}
		var expectedCounts [actionKindCount]int64
		for next := range generateSchedule(config) {
			expectedCounts[next.kind]++
		}
		g := &generator{
			config: *config, keys: newKeyspace(config), results: newResults(config), hosts: []bench.Host{host, host},
			clients: make([]bench.Objects, 1), directories: []string{intakeDirectory, "claim"},
			history: newHistory(1, config.DocumentCount, 10_000), kindQueues: newKindQueues(), start: time.Now(),
		}
		var load sync.WaitGroup
		load.Go(func() { g.dispatchActions(t.Context(), cores) })
		require.Eventually(t, func() bool {
			return host.statCount.Load() == expectedCounts[statAction] &&
				host.createCount.Load() >= maxRunningFileActions
		}, time.Minute, time.Millisecond)
		require.EqualValues(t, maxRunningFileActions, host.createCount.Load())
		close(host.isReleased)
		load.Wait()
		require.Equal(t, expectedCounts[createAction], g.results.Problems.FailedOperations)
		require.Equal(t, expectedCounts[statAction], g.results.Actions[statAction].Summarize().Count)
	}
}

package claims

import (
	"errors"
	"slices"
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
			history: newHistory(1, config.DocumentCount, 10_000), start: time.Now(),
		}
		expectedLimit := int64(maxRunningFileActions)
		if len(cores) > 0 {
			expectedLimit = int64(min(len(g.hosts), len(cores)) * max(maxRunningFileActions/len(cores), minPinnedLimit))
		}
		var load sync.WaitGroup
		load.Go(func() { g.dispatchActions(t.Context(), g.startDispatchers(t.Context(), cores)) })
		require.Eventually(t, func() bool {
			return host.statCount.Load() == expectedCounts[statAction] &&
				host.createCount.Load() >= expectedLimit
		}, time.Minute, time.Millisecond)
		require.Equal(t, expectedLimit, host.createCount.Load())
		close(host.isReleased)
		load.Wait()
		require.Equal(t, expectedCounts[createAction], g.results.Problems.FailedOperations)
		require.Equal(t, expectedCounts[statAction], g.results.Actions[statAction].Summarize().Count)
	}
}

// coreRecordingHost blocks each stat until isReleased is closed, and counts those that ran on another core.
type coreRecordingHost struct {
	blockedHost
	core           int
	wrongCoreCount atomic.Int64
}

func (h *coreRecordingHost) GetFileSize(key string) (int64, error) {
	<-h.isReleased
	cores, err := bench.ListCores()
	if err != nil || !slices.Equal(cores, []int{h.core}) {
		h.wrongCoreCount.Add(1)
	}
	return h.blockedHost.GetFileSize(key)
}

func TestBlockedPinnedHostNeitherDelaysNorRunsTheActionsOfAnotherCore(t *testing.T) {
	allCores, err := bench.ListCores()
	require.NoError(t, err)
	config, cores := newTestConfig(), []int{allCores[0], allCores[len(allCores)-1]}
	config.Duration, config.ActionRates = 300*time.Millisecond, map[string]int{"stat": 6000}
	var expectedCounts [2]int64
	for next := range generateSchedule(config) {
		expectedCounts[next.hostIndex]++
	}
	blocked, other := &coreRecordingHost{core: cores[0]}, &coreRecordingHost{core: cores[1]}
	blocked.isReleased, other.isReleased = make(chan struct{}), make(chan struct{})
	close(other.isReleased)
	g := &generator{
		config: *config, keys: newKeyspace(config), results: newResults(config), hosts: []bench.Host{blocked, other},
		clients: make([]bench.Objects, 1), start: time.Now(),
	}
	var load sync.WaitGroup
	load.Go(func() { g.dispatchActions(t.Context(), g.startDispatchers(t.Context(), cores)) })
	isFinished := func() bool { return other.statCount.Load() == expectedCounts[1] }
	require.Eventually(t, isFinished, time.Minute, time.Millisecond)
	close(blocked.isReleased)
	load.Wait()
	require.Equal(t, expectedCounts[0], blocked.statCount.Load())
	require.Zero(t, blocked.wrongCoreCount.Load()+other.wrongCoreCount.Load())
}

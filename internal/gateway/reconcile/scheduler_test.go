package reconcile

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

type fakeWorker struct {
	importKey func(key string, hints engine.Hints) error
	exportKey func(key string) error
}

func (w fakeWorker) ImportKey(_ context.Context, key *engine.Key, hints engine.Hints) error {
	return w.importKey(key.Name, hints)
}

func (w fakeWorker) ExportKey(_ context.Context, key *engine.Key) error { return w.exportKey(key.Name) }

func startScheduler(t *testing.T, worker keyWorker) *scheduler {
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	workers := newWorkers()
	for _, pool := range append(workers.exportPools[:], workers.interactivePool, workers.importPool, workers.movePool) {
		pool.SetLimit(4)
	}
	group.Go(func() { workers.stopAfter(t.Context()) })
	s := newScheduler(t.Context(), t.Context(), workers, time.Millisecond, worker, func(keytable.Class) {})
	group.Go(s.startDelayedExports)
	return s
}

func (s *scheduler) countTasks() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.tasks)
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, time.Millisecond)
}

func announceVersion(key string, version model.VersionID) []engine.KeyHints {
	return []engine.KeyHints{{Key: key, Hints: engine.Hints{Created: []model.VersionID{version}}}}
}

func TestHintsCoalesceWhileTheKeyIsExported(t *testing.T) {
	started, release, imported := make(chan struct{}), make(chan struct{}), make(chan engine.Hints, 3)
	s := startScheduler(t, fakeWorker{
		importKey: func(_ string, hints engine.Hints) error { imported <- hints; return nil },
		exportKey: func(string) error { close(started); <-release; return nil },
	})
	s.addMark("a")
	<-started
	for _, version := range []model.VersionID{"v1", "v2", "v1"} {
		require.Equal(t, []HintResult{resultInProgress},
			s.submitHints(announceVersion("a", version), false, time.Millisecond))
	}
	require.Empty(t, imported)
	close(release)
	require.Equal(t, []model.VersionID{"v1", "v2"}, (<-imported).Created)
	waitUntil(t, func() bool { return s.countTasks() == 0 })
}

func TestHintsOfAFailingKeyAreBoundedAndNoEventIsAcknowledged(t *testing.T) {
	var maxVersionCount atomic.Int64
	s := startScheduler(t, fakeWorker{importKey: func(_ string, hints engine.Hints) error {
		maxVersionCount.Store(max(maxVersionCount.Load(), int64(hints.CountVersions())))
		return errors.New("access denied")
	}})
	for round := range 4 {
		var events []engine.KeyHints
		for index := range 2 * maxHintVersionCount {
			events = append(events, announceVersion("popular", model.VersionID(fmt.Sprint(round, "-", index)))...)
		}
		require.NotContains(t, s.submitHints(events, false, time.Minute), HintResult{})
	}
	require.LessOrEqual(t, maxVersionCount.Load(), int64(2*maxHintVersionCount))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	require.LessOrEqual(t, s.tasks["popular"].failure.hints.CountVersions(), maxHintVersionCount)
}

func TestEventWithoutAVersionIsAcknowledgedAfterASlowImport(t *testing.T) {
	var importCount atomic.Int64
	release := make(chan struct{})
	s := startScheduler(t, fakeWorker{importKey: func(string, engine.Hints) error {
		importCount.Add(1)
		<-release
		return nil
	}})
	deliverEvent := func(age, timeout time.Duration) []HintResult {
		hints := engine.Hints{HasOtherEvent: true, OtherEventAge: age}
		return s.submitHints([]engine.KeyHints{{Key: "a", Hints: hints}}, false, timeout)
	}
	require.Equal(t, []HintResult{resultInProgress}, deliverEvent(0, time.Millisecond))
	waitUntil(t, func() bool { return importCount.Load() == 1 })
	time.Sleep(hintTimeout/2 + time.Millisecond) // That is the duration of the import.
	close(release)
	waitUntil(t, func() bool { return s.countTasks() == 0 })

	require.Equal(t, []HintResult{{}}, deliverEvent(time.Hour, time.Minute))
	require.EqualValues(t, 1, importCount.Load())
	require.Equal(t, []HintResult{{}}, deliverEvent(time.Nanosecond, time.Minute))
	require.EqualValues(t, 2, importCount.Load(), "the second event is later than the start of the import")
}

func TestFailingExportIsRetriedAndBlocksNoOtherWork(t *testing.T) {
	var attemptCount, otherCount atomic.Int64
	var isRepaired atomic.Bool
	s := startScheduler(t, fakeWorker{
		importKey: func(string, engine.Hints) error { return nil },
		exportKey: func(key string) error {
			if key != "denied" {
				otherCount.Add(1)
			} else if attemptCount.Add(1); !isRepaired.Load() {
				return errors.New("access denied")
			}
			return nil
		},
	})
	s.addMark("denied")
	waitUntil(t, func() bool { return attemptCount.Load() >= 2 })
	s.addMark("other")
	waitUntil(t, func() bool { return otherCount.Load() == 1 })
	require.Equal(t, []HintResult{{}}, s.submitHints(announceVersion("denied", "v1"), true, time.Minute))

	s.mutex.Lock()
	s.tasks["denied"].failure.startTime -= stuckDuration
	s.mutex.Unlock()
	require.Equal(t, "access denied", s.getStatus().StuckKeys[0].Cause)
	isRepaired.Store(true)
	waitUntil(t, func() bool { return s.countTasks() == 0 })
}

func TestMoveHasBoundedMemoryAndDoesNotDelaySaves(t *testing.T) {
	const keyCount = 3 * maxMoveCount
	release, saved := make(chan struct{}), make(chan struct{})
	var movedCount atomic.Int64
	s := startScheduler(t, fakeWorker{exportKey: func(key string) error {
		if key == "saved" {
			close(saved)
		} else {
			<-release
			movedCount.Add(1)
		}
		return nil
	}})
	loadedCount := 0
	for s.tryLoadMark(fmt.Sprint(loadedCount), keytable.ClassMove, 0) {
		loadedCount++
	}
	s.addMark("saved")
	<-saved
	close(release)
	require.Equal(t, maxMoveCount, loadedCount)
	for ; loadedCount < keyCount; loadedCount++ {
		require.NoError(t, s.loadMark(fmt.Sprint(loadedCount), keytable.ClassMove, 0))
	}
	waitUntil(t, func() bool { return movedCount.Load() == keyCount && s.countTasks() == 0 })
}

func TestContinuousHintsDoNotStarveAnExport(t *testing.T) {
	var s *scheduler
	var isExported atomic.Bool
	s = startScheduler(t, fakeWorker{
		importKey: func(key string, _ engine.Hints) error {
			if !isExported.Load() {
				s.submitHints(announceVersion(key, "v1"), false, 0)
			}
			return nil
		},
		exportKey: func(string) error { isExported.Store(true); return nil },
	})
	s.submitHints(announceVersion("a", "v1"), false, 0)
	s.addMark("a")
	waitUntil(t, func() bool { return isExported.Load() && s.countTasks() == 0 })
}

func TestEventBehindASlowWorkerFailsAtOnceAndIsImported(t *testing.T) {
	started, release, imported := make(chan struct{}), make(chan struct{}), make(chan engine.Hints, 1)
	s := startScheduler(t, fakeWorker{
		importKey: func(_ string, hints engine.Hints) error { imported <- hints; return nil },
		exportKey: func(string) error { close(started); <-release; return nil },
	})
	s.addMark("a")
	<-started
	s.mutex.Lock()
	s.tasks["a"].startTime -= hintTimeout
	s.mutex.Unlock()
	require.Equal(t, []HintResult{newHintResult(errSlowWorker)},
		s.submitHints(announceVersion("a", "v1"), false, time.Hour))
	close(release)
	require.Equal(t, []model.VersionID{"v1"}, (<-imported).Created)
}

// settlingWorker abandons a write at its first import, and reports the engine.Key.SettleTime of each.
type settlingWorker struct {
	fakeWorker
	settleTime  time.Duration
	settleTimes chan time.Duration
}

func (w settlingWorker) ImportKey(_ context.Context, key *engine.Key, _ engine.Hints) error {
	w.settleTimes <- key.SettleTime
	key.SettleTime = w.settleTime
	return nil
}

func TestNextTaskOfAKeyWaitsForTheWriteThatTheLastOneHasAbandoned(t *testing.T) {
	worker := settlingWorker{settleTime: clock.Now() + time.Hour, settleTimes: make(chan time.Duration, 1)}
	s := startScheduler(t, worker)
	for index, key := range []string{"a", "a", "b"} {
		require.Equal(t, []HintResult{{}}, s.submitHints(announceVersion(key, "v1"), false, time.Minute))
		require.Equal(t, index == 1, <-worker.settleTimes == worker.settleTime)
		waitUntil(t, func() bool { return s.countTasks() == 0 })
	}
}

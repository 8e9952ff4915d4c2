package engine_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// evictor has its own random numbers, so that a seed has the same schedule with and without it.
type evictor struct {
	*rand.Rand
	// uploads can be applied after any delay, in a later term, several times or never.
	uploads         []shardUpload
	evictedRowCount int
}

type shardUpload struct {
	shard statemachine.ShardID
	batch *statemachine.EvictionBatch
}

func (e *evictor) runStep(w *world) {
	if e == nil {
		return
	}
	if e.IntN(2) == 0 {
		shard, usedPercent := statemachine.ShardID(1+e.IntN(shardCount)), 30*e.IntN(3)
		isUsed := func([]byte) bool { return e.IntN(100) < usedPercent }
		e.uploads = append(e.uploads, shardUpload{shard, w.simulator.UploadRows(shard, 100<<e.IntN(6), isUsed)})
	}
	for len(e.uploads) > 0 && e.IntN(3) > 0 {
		upload := e.uploads[len(e.uploads)-1-e.IntN(min(len(e.uploads), 1+e.IntN(8)))]
		rowCount := w.simulator.EvictRows(upload.shard, upload.batch)
		if e.evictedRowCount += rowCount; rowCount > 0 {
			w.logStep("evict %d rows of shard %d", rowCount, upload.shard)
		}
	}
}

// formatState returns each row that the state machines can observe, whether or not it is resident.
func formatState(w *world) string {
	const firstMachineTable = 0x20
	var text strings.Builder
	for shard := range listShards() {
		w.simulator.NewView(shard).Scan([]byte{firstMachineTable}, nil, func(key, value []byte) bool {
			fmt.Fprintf(&text, "%d %q %x\n", shard, key, value)
			return true
		})
	}
	return text.String()
}

func runSeedWithEvictor(seed uint64, rowEvictor *evictor) *world {
	s := generateScenario(rand.New(rand.NewPCG(seed, 0)), "lock commit reclaim rename link wait elect stat list")
	s.raceWindow = defaultRaceWindow
	w := newWorld(s.settings)
	w.bucket.uploadKeys, w.evictor = listUploadKeys(s.program), rowEvictor
	w.runSetup(s.setup...)
	random := rand.New(rand.NewPCG(seed, 1))
	w.chooser = &randomChooser{random, 5 + random.IntN(90), random.IntN(30), random.IntN(5), 0}
	w.usersFirst = s.usersFirst
	w.runUntilIdle(s.program...)
	w.checkConvergence()
	return w
}

// Each seed runs twice. Evictions at any step must change no row and no object, so the second run keeps every promise
// that the first one keeps.
func TestRandomSchedulesEndInTheSameStateWithEvictions(t *testing.T) {
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(runtime.GOMAXPROCS(0))
	var evictedRowCount, faultCount atomic.Int64
	for seed := *firstSeed; seed < *firstSeed+*seedCount/10 && ctx.Err() == nil; seed++ {
		group.Go(func() error {
			expected := runSeedWithEvictor(seed, nil)
			actual := runSeedWithEvictor(seed, &evictor{Rand: rand.New(rand.NewPCG(seed, 2))})
			evictedRowCount.Add(int64(actual.evictor.evictedRowCount))
			faultCount.Add(int64(actual.simulator.FaultCount))
			switch {
			case actual.violation != nil:
				return fmt.Errorf("%w (-first-seed %d, fails without evictions: %t)",
					actual.violation, seed, expected.violation != nil)
			case formatState(expected) != formatState(actual):
				return fmt.Errorf("the state is\n%s\ninstead of\n%s(-first-seed %d)",
					formatState(actual), formatState(expected), seed)
			case formatObjects(expected.readBucket()) != formatObjects(actual.readBucket()):
				return fmt.Errorf("the objects differ (-first-seed %d)", seed)
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	t.Logf("%d evicted rows, %d faults", evictedRowCount.Load(), faultCount.Load())
	require.Greater(t, faultCount.Load(), int64(*seedCount/10), "the schedules must use evicted rows")
}

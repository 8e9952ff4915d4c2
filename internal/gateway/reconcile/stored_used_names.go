package reconcile

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// A gateway stores its queue of used names in the background, so that a lookup waits for no commit. The host reports
// its names again if the gateway crashes first. See journal/bugs/pending-work-in-memory.md.

const (
	usedNameStoreInterval = 500 * time.Millisecond
	maxStoredNameCount    = 4096
)

var unstoredNameGauge = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "duplexfs_unstored_name_checks",
	Help: "Names whose check for lost events is queued only in memory.",
})

// getUnstoredNames returns the names that the queue has gained since the last call of markStored.
func (n *usedNames) getUnstoredNames() (locations []model.Location, endCount uint64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, name := range n.queue[len(n.queue)-n.countUnstoredNames():] {
		locations = append(locations, name.location)
	}
	return locations, n.addedCount
}

// countUnstoredNames requires n.mutex.
func (n *usedNames) countUnstoredNames() int {
	return min(int(n.addedCount-n.storedCount), len(n.queue))
}

func (n *usedNames) markStored(endCount uint64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	unstoredNameGauge.Sub(float64(endCount - n.storedCount))
	n.storedCount = endCount
}

// storeUsedNames uses a shard that this node leads, because the node's crash then starts a new term there.
func (s *Service) storeUsedNames(ctx context.Context) {
	for clock.Sleep(ctx, usedNameStoreInterval) == nil {
		locations, endCount := s.usedNames.getUnstoredNames()
		terms := s.terms.ListTerms(s.node)
		if len(terms) == 0 {
			continue
		}
		var err error
		for batch := range slices.Chunk(locations, maxStoredNameCount) {
			if err == nil {
				err = terms[0].storeUsedNames(ctx, batch)
			}
		}
		if err == nil {
			s.usedNames.markStored(endCount)
		}
	}
}

func (t *term) storeUsedNames(ctx context.Context, locations []model.Location) error {
	_, err := bucketsync.StoreUsedNames.Call(ctx, t.leader, t.leader.Shard, &bucketsync.UsedNames{Locations: locations})
	return err
}

// resumeUsedNames queues the checks that earlier leaders have stored, and deletes them once those have had time to run.
func (t *term) resumeUsedNames(ctx context.Context) error {
	var batches []*bucketsync.UsedNames
	for query := (bucketsync.UsedNames{}); ; {
		batch, err := bucketsync.GetNextUsedNames.Call(ctx, t.leader, t.leader.Shard, &query)
		if err != nil {
			return err
		}
		if len(batch.Locations) == 0 {
			break
		}
		batches, query.Position = append(batches, batch), batch.Position
	}
	for _, batch := range batches {
		delay := getResumeDelay(batch.GetStoreTime(), batches[len(batches)-1].GetStoreTime(), time.Now())
		for _, location := range batch.Locations {
			t.service.NoteOverdue(location, delay)
		}
	}
	if len(batches) == 0 || clock.Sleep(ctx, bucketsync.UsedNamesLifetime) != nil {
		return nil
	}
	return t.storeUsedNames(ctx, nil)
}

// getResumeDelay returns the time from now until the checks of a batch that was stored at storeTime are due. A check
// that was due well before lastStoreTime has run unless its gateway was late, so those are spread over usedNameDelay.
func getResumeDelay(storeTime, lastStoreTime, now time.Time) time.Duration {
	const margin = 5 * time.Second
	const completedSpan = bucketsync.UsedNamesLifetime - usedNameDelay - margin
	dueTime := storeTime.Add(usedNameDelay)
	if age := lastStoreTime.Sub(dueTime) - margin; age > 0 {
		return time.Duration(float64(usedNameDelay) * age.Seconds() / completedSpan.Seconds())
	}
	return dueTime.Sub(now)
}

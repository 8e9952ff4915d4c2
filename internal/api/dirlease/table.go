package dirlease

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	// maxLogLength bounds the changes that a grant lists. A holder that is further behind is reset.
	maxLogLength    = 8192
	filterWordCount = 256
)

// Table is the leader's side, for one term of one shard. H identifies a holder's connection.
// It is safe for concurrent use.
type Table[H comparable] struct {
	recall func(context.Context, H, model.InodeID) error
	// previousExpiry is when every lease of earlier leaders has ended.
	previousExpiry time.Duration
	counter        atomic.Uint64

	mutex sync.Mutex
	// Invariant: log ends with the change whose number is counter.
	log      []Change
	changing map[model.InodeID]int
	holders  map[H]*holder
	// outdatedUntil is, by the filter word of a directory, when every holder knows its last change that had no recall.
	outdatedUntil [filterWordCount]time.Duration
}

type holder struct {
	incarnation uint64
	expiry      time.Duration
	// filter has a bit for each directory that the holder may have cached, which spares most recalls.
	filter [filterWordCount]uint64
}

// NewTable returns the table of a new leader. recall returns nil once the holder has dropped the directory.
func NewTable[H comparable](recall func(context.Context, H, model.InodeID) error) *Table[H] {
	return &Table[H]{
		recall: recall, previousExpiry: clock.Now() + Duration, changing: map[model.InodeID]int{}, holders: map[H]*holder{},
	}
}

// GetCounter must be called before the read whose result is passed to Grant.
func (t *Table[H]) GetCounter() uint64 { return t.counter.Load() }

// Grant renews the lease of key after a linearizable read. directory is the directory that the read
// found, or 0, and readCounter is the result of GetCounter before that read.
func (t *Table[H]) Grant(key H, known Version, directory model.InodeID, readCounter uint64) Grant {
	expiry := clock.Now() + Duration
	t.mutex.Lock()
	defer t.mutex.Unlock()
	record := t.holders[key]
	if record == nil {
		record = &holder{incarnation: rand.Uint64() | 1}
		t.holders[key] = record
	}
	record.expiry = max(record.expiry, expiry)
	grant := Grant{Version: Version{record.incarnation, t.counter.Load()}}
	if directory != 0 && t.changing[directory] == 0 {
		changes, isComplete := t.getChangesAfter(readCounter)
		grant.Cacheable = isComplete &&
			!slices.ContainsFunc(changes, func(change Change) bool { return change.Directory == directory })
		word, bit := hashDirectory(directory)
		record.filter[word] |= bit
	}
	changes, isComplete := t.getChangesAfter(known.Counter)
	if grant.Reset = !isComplete || known.Incarnation != record.incarnation; grant.Reset {
		return grant
	}
	for _, change := range changes {
		if word, bit := hashDirectory(change.Directory); record.filter[word]&bit != 0 {
			grant.Changed = append(grant.Changed, change)
		}
	}
	return grant
}

// BeginChange returns once no holder trusts its copy of directory. Nobody can cache it again until
// the caller calls EndChange, which it must do even after an error, and only once the change can no
// longer be applied in this term.
func (t *Table[H]) BeginChange(ctx context.Context, directory model.InodeID) error {
	word, bit := hashDirectory(directory)
	var recalls sync.WaitGroup
	t.mutex.Lock()
	t.changing[directory]++
	t.appendChange(Change{Directory: directory})
	now := clock.Now()
	for key, record := range t.holders {
		if remaining := record.expiry - now; remaining > 0 && record.filter[word]&bit != 0 {
			recalls.Go(func() { t.awaitRecall(ctx, key, directory, remaining) })
		}
	}
	t.mutex.Unlock()
	recalls.Wait()
	if remaining := t.previousExpiry - clock.Now(); remaining > 0 {
		return clock.Sleep(ctx, remaining)
	}
	return ctx.Err()
}

// awaitRecall returns once the holder has answered, or after the remaining time of its lease.
func (t *Table[H]) awaitRecall(ctx context.Context, key H, directory model.InodeID, remaining time.Duration) {
	lease, cancel := context.WithTimeout(ctx, remaining)
	defer cancel()
	if t.recall(lease, key, directory) != nil {
		<-lease.Done()
	}
}

// EndChange undoes BeginChange.
func (t *Table[H]) EndChange(directory model.InodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.changing[directory]--; t.changing[directory] == 0 {
		delete(t.changing, directory)
	}
	t.appendChange(Change{Directory: directory})
}

// RecordChange makes holders apply change at their next renewal, so within Duration.
func (t *Table[H]) RecordChange(change Change) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.appendChange(change)
	if word, _ := hashDirectory(change.Directory); change.ModifyTime == 0 {
		t.outdatedUntil[word] = clock.Now() + Duration
	}
}

// MayBeOutdated reports whether a holder can trust a copy of directory that differs in more than its mtime.
func (t *Table[H]) MayBeOutdated(directory model.InodeID) bool {
	word, _ := hashDirectory(directory)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return clock.Now() < max(t.outdatedUntil[word], t.previousExpiry)
}

// DropHolders frees the records of the holders that isGone selects, once their leases have ended.
func (t *Table[H]) DropHolders(isGone func(H) bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := clock.Now()
	maps.DeleteFunc(t.holders, func(key H, record *holder) bool { return record.expiry < now && isGone(key) })
}

func (t *Table[H]) appendChange(change Change) {
	t.log = append(t.log[max(0, len(t.log)-maxLogLength+1):], change)
	t.counter.Add(1)
}

func (t *Table[H]) getChangesAfter(counter uint64) (changes []Change, isComplete bool) {
	count := t.counter.Load() - counter
	if count > uint64(len(t.log)) {
		return nil, false
	}
	return t.log[len(t.log)-int(count):], true
}

func hashDirectory(directory model.InodeID) (word int, bit uint64) {
	hash := uint64(directory) * 0x9e3779b97f4a7c15
	return int(hash >> 56 % filterWordCount), 1 << (hash >> 50 % 64)
}

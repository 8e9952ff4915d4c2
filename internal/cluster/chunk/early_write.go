package chunk

import (
	"context"
	"maps"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// A program waits for the chunks of its save, so their bytes are sent while their record commits. A replica must then
// not take such a file for garbage. It keeps it for earlyFileLifetime, and the writer uses the chunk only if the record
// has committed within half of that. See journal/decisions/real-sizes.md.

const (
	earlyFileLifetime    = 2 * time.Second
	maxEarlyCommitLength = earlyFileLifetime / 2
)

// earlyFiles lists the files that can have preceded their record. Its times are on clock.Now. Each maintenance pass
// bounds it.
type earlyFiles struct {
	// startTime is that of the process, whose predecessor can have stored any file early.
	startTime time.Duration

	mutex      sync.Mutex
	storeTimes map[chunkref.Ref]time.Duration
}

// addFile precedes the write of ref.
func (e *earlyFiles) addFile(ref chunkref.Ref) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.storeTimes[ref] = clock.Now()
}

// excludeFiles removes from candidates the files whose record can still commit. It precedes the query for the records.
func (e *earlyFiles) excludeFiles(candidates refSet) {
	limit := clock.Now() - earlyFileLifetime
	e.mutex.Lock()
	defer e.mutex.Unlock()
	maps.DeleteFunc(e.storeTimes, func(_ chunkref.Ref, storeTime time.Duration) bool { return storeTime < limit })
	maps.DeleteFunc(candidates, func(ref chunkref.Ref, _ bool) bool {
		_, isEarly := e.storeTimes[ref]
		return isEarly || e.startTime >= limit
	})
}

// writeEarly is writeAfterRecord that does both steps at once. Without isKept, the copies may be gone.
func (s *Store) writeEarly(
	ctx context.Context, record *chunkref.HoldRequest, data []byte,
) (copyCount int, isKept bool, err error) {
	ref, startTime := record.Held[0], clock.Now()
	sendContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var recordErr error
	var commit sync.WaitGroup
	commit.Go(func() {
		recordErr = s.createRecord(ctx, record, true)
		isKept = recordErr == nil && clock.Now()-startTime < maxEarlyCommitLength
		if !isKept {
			cancel()
		}
	})
	copyCount, err = s.replicate(sendContext, &storeRequest{Ref: ref, Data: data, IsEarly: true})
	commit.Wait()
	if !isKept {
		return 0, false, recordErr
	}
	return copyCount, true, err
}

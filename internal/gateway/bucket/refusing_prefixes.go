package bucket

import (
	"context"
	"errors"
	"iter"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A limiter has one scope, which two throttled prefixes widen to their healthy siblings. So the prefixes that accept no
// read at all get a limiter of their own. See journal/bugs/throttled-prefix-occupied-all-workers.md.

const (
	// minRefusingTime exceeds the runs of refusals of a store that only limits the rate.
	minRefusingTime = time.Second
	// maxRefusalRecordCount bounds the records of one refusingPrefixes, which then starts again.
	maxRefusalRecordCount = 4096
)

// readLimiterPair limits the reads of some top-level prefixes. It is safe for concurrent use.
type readLimiterPair struct {
	general, refusing readLimiter
	prefixes          refusingPrefixes
}

func (p *readLimiterPair) selectLimiter(key string) *readLimiter {
	if p.prefixes.containsKey(key) {
		return &p.refusing
	}
	return &p.general
}

// awaitPermit is that of the limiter of key, which can change during the wait.
func (p *readLimiterPair) awaitPermit(ctx context.Context, key string) (*readLimiter, *readQueue, error) {
	for {
		limiter := p.selectLimiter(key)
		queue, err := limiter.awaitPermit(ctx, key, func() bool { return p.selectLimiter(key) == limiter })
		if !errors.Is(err, errOtherLimiter) {
			return limiter, queue, err
		}
	}
}

// refusingPrefixes has the keys and prefixes whose reads have all been throttled for minRefusingTime.
type refusingPrefixes struct {
	// hasRecords is false while records is empty. A read then takes no mutex.
	hasRecords atomic.Bool

	mutex       sync.Mutex
	records     map[string]*refusalRecord
	refusalTime time.Time
}

// refusalRecord describes the throttled reads of a key or prefix since its last accepted one.
type refusalRecord struct {
	// count is that of the reads of a key, or of the keys and subdirectories directly below a prefix. So a parent of two
	// refusing prefixes is none itself.
	count               int
	firstTime, lastTime time.Time
}

func (r *refusalRecord) isRefusing(now time.Time) bool {
	return r != nil && r.count >= minCongestedCount && r.lastTime.Sub(r.firstTime) >= minRefusingTime &&
		now.Sub(r.lastTime) < readQuietTime
}

// listAncestors yields key and then its prefixes, down to the empty one.
func listAncestors(key string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for yield(key) && key != "" {
			key = key[:strings.LastIndexByte(key[:len(key)-1], '/')+1]
		}
	}
}

func (p *refusingPrefixes) containsKey(key string) bool {
	if !p.hasRecords.Load() {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if now.Sub(p.refusalTime) >= readQuietTime {
		p.records = nil
		p.hasRecords.Store(false)
	}
	for ancestor := range listAncestors(key) {
		if p.records[ancestor].isRefusing(now) {
			return true
		}
	}
	return false
}

func (p *refusingPrefixes) recordResult(key string, isThrottled bool) {
	if !isThrottled && !p.hasRecords.Load() {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !isThrottled {
		for ancestor := range listAncestors(key) {
			delete(p.records, ancestor)
		}
		return
	}
	now := time.Now()
	if p.records == nil || len(p.records) >= maxRefusalRecordCount {
		p.records = p.selectRefusing(now)
	}
	p.refusalTime = now
	p.hasRecords.Store(true)
	isNewChild := true
	for ancestor := range listAncestors(key) {
		record := p.records[ancestor]
		isNew := record == nil || now.Sub(record.lastTime) >= readQuietTime
		if isNew {
			record = &refusalRecord{firstTime: now}
			p.records[ancestor] = record
		}
		if isNewChild {
			record.count++
		}
		record.lastTime, isNewChild = now, isNew
	}
}

// selectRefusing returns up to half of the records, among those that have enough refusals. It requires p.mutex.
func (p *refusingPrefixes) selectRefusing(now time.Time) map[string]*refusalRecord {
	selected := map[string]*refusalRecord{}
	for key, record := range p.records {
		isRecent := now.Sub(record.lastTime) < readQuietTime
		if isRecent && record.count >= minCongestedCount && len(selected) < maxRefusalRecordCount/2 {
			selected[key] = record
		}
	}
	return selected
}

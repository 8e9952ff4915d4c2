package admission

import (
	"context"
	"log/slog"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// The figures behind these constants are in journal/decisions/pacing-under-slowdown.md.
const (
	// The rate changes once in each controlInterval, and permits are issued once in each permitInterval.
	controlInterval = 500 * time.Millisecond
	permitInterval  = 10 * time.Millisecond
	// Pacing begins with an interval in which the store refuses minRefusalCount exports and over maxRefusedShare
	// of all. Amazon S3 also sends occasional refusals that have nothing to do with the rate.
	minRefusalCount = 8
	maxRefusedShare = 0.05
	// Refusals that persist for noiseDecreaseCount decreases, each below seriesFactor times the rate of the last, do
	// not depend on the rate. Their share, up to maxNoiseShare, is then added to maxRefusedShare. Each later interval
	// has noiseWeight in that estimate.
	noiseDecreaseCount = 3
	seriesFactor       = 0.9
	maxNoiseShare      = 0.5
	noiseWeight        = 0.1
	// decreaseFactor leaves part of the store's limit to its other clients.
	decreaseFactor = 0.75
	// The nth interval without a decrease multiplies the rate by 1 + n * growthStep.
	growthStep = 0.015
	// minRate and maxRate are in exports per second.
	minRate = 6.0
	maxRate = 1e6
	// quietTime is how long pacing outlasts the last refusal.
	quietTime = 5 * time.Second
	// maxFreshRefusalCount is the number of refusals after which a key may be refused for a reason of its own.
	maxFreshRefusalCount = 3
	// With more refused top-level prefixes than maxTopLevelCount, all of them are paced.
	maxTopLevelCount = 64
)

// Priority orders the exports that wait for a permit.
type Priority uint8

// The priorities, the highest first.
const (
	// PriorityRetry is that of a save whose export has been refused a few times.
	PriorityRetry Priority = iota
	PrioritySave
	// PriorityBackground is that of moves, and of keys that the store keeps refusing.
	PriorityBackground
	priorityCount
)

// GetPriority returns the priority of an export that the store has refused refusalCount times in a row.
func GetPriority(isSave bool, refusalCount int) Priority {
	switch {
	case !isSave || refusalCount > maxFreshRefusalCount:
		return PriorityBackground
	case refusalCount > 0:
		return PriorityRetry
	}
	return PrioritySave
}

// Throttle paces the exports of one gateway while the store answers SlowDown. It covers the longest directory
// prefix that all refused keys share, but no top-level prefix without a refusal, so other prefixes keep their speed.
// It is safe for concurrent use.
//
// A limit on concurrency cannot do this: with one export at a time, a store that refuses within
// a millisecond still gets a thousand requests per second.
type Throttle struct {
	// hasEpisode is episode != nil. It spares the mutex while the store accepts everything.
	hasEpisode atomic.Bool
	// started wakes Run.
	started chan struct{}

	mutex   sync.Mutex
	episode *episode
	// waiters holds one function for each export that waits for a permit. The schedulers bound their number.
	waiters [priorityCount][]func() (isUsed bool)
}

// episode lasts from a refusal until a measurement finds the refusals rare, or until they have ceased.
type episode struct {
	prefix string
	// topLevels has the result of getTopLevel for each refused key.
	topLevels map[string]bool
	// rate is 0 during the first interval, which only measures.
	rate float64
	// permitCount is what the rate has added and no export has used.
	permitCount       float64
	calmIntervalCount int
	lastRefusalTime   time.Duration
	noise             noiseEstimate
	sample
}

// getTopLevel returns the first component of key with its slash, or "" for a key of the root directory.
func getTopLevel(key string) string { return key[:strings.IndexByte(key, '/')+1] }

func (e *episode) coversKey(key string) bool {
	return strings.HasPrefix(key, e.prefix) && (len(e.topLevels) > maxTopLevelCount || e.topLevels[getTopLevel(key)])
}

// noiseEstimate is the share of exports that the store refuses at any rate.
type noiseEstimate struct {
	// Invariant: share is at most maxShare, which only a series of decreases raises.
	share, maxShare float64
	// decreaseCount is the length of the current series, in which each decrease came at a lower rate than the one
	// before. lastRate is that of the last. The sums cover the intervals after the first.
	decreaseCount                  int
	lastRate, refusedSum, totalSum float64
}

// recordInterval reports whether refusedCount of totalCount exports show that rate is too high.
func (n *noiseEstimate) recordInterval(rate, refusedCount, totalCount float64) (isCongested bool) {
	n.refusedSum, n.totalSum = n.refusedSum+refusedCount, n.totalSum+totalCount
	deviation := math.Sqrt(n.share * totalCount)
	if refusedCount <= (n.share+maxRefusedShare)*totalCount+2*deviation {
		if totalCount > 0 {
			n.share = min(n.share+noiseWeight*(refusedCount/totalCount-n.share), n.maxShare)
		}
		return false
	}
	if n.decreaseCount == 0 || rate > max(seriesFactor*n.lastRate, 2*minRate) {
		n.decreaseCount, n.refusedSum, n.totalSum = 0, 0, 0
	}
	if n.decreaseCount, n.lastRate = n.decreaseCount+1, rate; n.decreaseCount >= noiseDecreaseCount {
		n.share = min(n.refusedSum/n.totalSum, maxNoiseShare)
		n.maxShare = n.share
	}
	return true
}

// sample counts the results of the exports below the prefix since startTime.
type sample struct {
	startTime                   time.Duration
	acceptedCount, refusedCount int
	// freshCount is the part of refusedCount whose keys had at most maxFreshRefusalCount refusals.
	freshCount int
}

// NewThrottle returns a Throttle that paces nothing until Run has started.
func NewThrottle() *Throttle { return &Throttle{started: make(chan struct{}, 1)} }

// GetPacing returns the paced prefix and its exports per second. The rate is 0 if nothing is paced.
func (t *Throttle) GetPacing() (prefix string, rate float64) {
	if !t.hasEpisode.Load() {
		return "", 0
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.episode == nil {
		return "", 0
	}
	return t.episode.prefix, t.episode.rate
}

// IsPaced reports whether the export of key needs a permit. The prefix of a directory stands for its files.
func (t *Throttle) IsPaced(key string) bool {
	if !t.hasEpisode.Load() {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.episode != nil && t.episode.rate > 0 && t.episode.coversKey(key)
}

// AwaitPermit queues usePermit, which Run calls in its turn. It reports false if it no longer needs the permit.
func (t *Throttle) AwaitPermit(priority Priority, usePermit func() (isUsed bool)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.waiters[priority] = append(t.waiters[priority], usePermit)
	t.wakeRun() // The episode can have ended since IsPaced.
}

func (t *Throttle) wakeRun() {
	select {
	case t.started <- struct{}{}:
	default:
	}
}

// RecordAcceptance accounts for an export of key that has succeeded.
func (t *Throttle) RecordAcceptance(key string) {
	if !t.hasEpisode.Load() {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.episode != nil && t.episode.coversKey(key) {
		t.episode.acceptedCount++
	}
}

// RecordRefusal accounts for SlowDown on an export of key. refusalCount counts its consecutive refusals.
func (t *Throttle) RecordRefusal(key string, refusalCount int) {
	now := clock.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.episode == nil || !strings.HasPrefix(key, t.episode.prefix) {
		prefix, _ := keymap.SplitKey(key)
		topLevels := map[string]bool{}
		if t.episode != nil {
			prefix, topLevels = bucket.FindCommonPrefix(t.episode.prefix, key), t.episode.topLevels
		}
		// The rate of a narrower prefix says nothing about this one, so the measurement starts again.
		t.episode = &episode{prefix: prefix, topLevels: topLevels, sample: sample{startTime: now}}
		t.hasEpisode.Store(true)
		t.wakeRun()
	}
	if !t.episode.coversKey(key) {
		t.episode.topLevels[strings.Clone(getTopLevel(key))] = true
	}
	t.episode.lastRefusalTime = now
	t.episode.refusedCount++
	if refusalCount <= maxFreshRefusalCount {
		t.episode.freshCount++
	}
}

// Run adjusts the rate and issues permits until ctx ends.
func (t *Throttle) Run(ctx context.Context) {
	for {
		select {
		case <-t.started:
		case <-ctx.Done():
			return
		}
		for isActive := true; isActive && clock.Sleep(ctx, permitInterval) == nil; {
			isActive = t.advanceEpisode(clock.Now())
			for usePermit := t.takeWaiter(); usePermit != nil; usePermit = t.takeWaiter() {
				if !usePermit() {
					t.returnPermit()
				}
			}
		}
	}
}

// advanceEpisode reports whether an episode remains.
func (t *Throttle) advanceEpisode(now time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	e := t.episode
	if e == nil {
		return false
	}
	// Permits do not accumulate, because a burst would use up the store's allowance.
	e.permitCount = min(e.permitCount, 1) + e.rate*permitInterval.Seconds()
	if now-e.startTime < controlInterval {
		return true
	}
	wasPaced := e.rate > 0
	e.adjustRate(now)
	if e.rate > 0 && !wasPaced {
		slog.Warn("the bucket throttles exports, so saves are slowed", "prefix", e.prefix, "exports_per_second", e.rate)
	}
	if e.rate == 0 || now-e.lastRefusalTime > quietTime && t.findFirstPriority() == priorityCount {
		t.episode = nil
		t.hasEpisode.Store(false)
	}
	return t.episode != nil
}

// adjustRate ends the sample. Keys that the store keeps refusing lower the rate only while it accepts no other.
func (e *episode) adjustRate(now time.Duration) {
	decisiveCount := e.freshCount
	if e.acceptedCount == 0 {
		decisiveCount = e.refusedCount
	}
	if e.rate == 0 && e.refusedCount < minRefusalCount {
		decisiveCount = 0
	}
	if e.noise.recordInterval(e.rate, float64(decisiveCount), float64(e.acceptedCount+e.refusedCount)) {
		acceptedRate := float64(e.acceptedCount) / (now - e.startTime).Seconds()
		if e.rate > 0 {
			acceptedRate = min(acceptedRate, e.rate)
		}
		e.rate, e.calmIntervalCount = max(decreaseFactor*acceptedRate, minRate), 0
	} else {
		e.calmIntervalCount++
		e.rate = min(e.rate*(1+growthStep*float64(e.calmIntervalCount)), maxRate)
	}
	e.sample = sample{startTime: now}
}

// findFirstPriority returns priorityCount if no export waits. It requires t.mutex.
func (t *Throttle) findFirstPriority() (priority Priority) {
	for priority < priorityCount && len(t.waiters[priority]) == 0 {
		priority++
	}
	return priority
}

// takeWaiter returns the next waiter if there is a permit for it, and otherwise nil.
func (t *Throttle) takeWaiter() func() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	priority := t.findFirstPriority()
	if priority == priorityCount || t.episode != nil && t.episode.permitCount < 1 {
		return nil
	}
	if t.episode != nil {
		t.episode.permitCount--
	}
	queue := t.waiters[priority]
	usePermit := queue[0]
	queue[0], t.waiters[priority] = nil, queue[1:]
	return usePermit
}

func (t *Throttle) returnPermit() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.episode != nil {
		t.episode.permitCount++
	}
}

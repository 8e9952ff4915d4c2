package bucket

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"duplexfs.dev/duplexfs/internal/platform/status"
)

// Reads are unlimited until the store throttles them or answers slowly. Those below the common prefix of the affected
// keys then wait for a permit, by priority. See journal/decisions/bucket-read-limit.md.

// ReadPriority orders the reads that wait for a congested store.
type ReadPriority uint8

// The priorities, the highest first. A context without one has PriorityLookup.
const (
	// PrioritySync is that of imports and exports, whose delay would make lookups check the bucket.
	PrioritySync ReadPriority = iota
	PriorityLookup
	PriorityBackground
	priorityCount
)

const (
	// readLimiterCount is the number of limiters, among which the top-level prefixes are divided by their hash.
	readLimiterCount = 16
	// The limit changes once in each readControlInterval, and permits are issued once in each readPermitInterval.
	readControlInterval = 250 * time.Millisecond
	readPermitInterval  = 5 * time.Millisecond
	// readBurstTime is how long an unused permit stays valid.
	readBurstTime = 50 * time.Millisecond
	// minCongestedCount congested reads in one interval start or widen a limit. Amazon S3 also refuses single requests
	// at any rate.
	minCongestedCount = 8
	// maxSlowShare is the share of slow reads in an interval up to which the store only has outliers.
	maxSlowShare        = 0.25
	maxConcurrencyShift = 5
	// maxThrottledShare is the share of throttled reads in an interval up to which the rate grows.
	maxThrottledShare = 0.05
	// The nth such interval in sequence multiplies the rate by 1 + n * readGrowthStep: a hundredfold within 4 s.
	readGrowthStep = 0.05
	// minReadRate, in reads per second, is added to the rate of each priority.
	minReadRate = 20
	maxReadRate = 1e6
	// readQuietTime is how long a limit outlasts the last congested interval.
	readQuietTime = 5 * time.Second
)

// readPolicies is indexed by ReadPriority.
var readPolicies = [priorityCount]struct {
	// A read is sent while the rate of all priorities is below maxFactor times the accepted rate, or that of its own
	// priority is below reservedFactor times it. A maxFactor above 1 tolerates refusals that no lower rate would prevent.
	maxFactor, reservedFactor float64
	// maxConcurrency applies after an interval beyond maxSlowShare, and shortens the queues of such a store. It doubles
	// with each other interval. Worker pools bound PrioritySync.
	maxConcurrency int
}{
	PrioritySync:       {1.5, 0, 1 << 20},
	PriorityLookup:     {1.2, 0.25, 256},
	PriorityBackground: {0.9, 0.02, 32},
}

var priorityNames = [priorityCount]string{"sync", "lookup", "background"}

var readWaitSeconds = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "duplexfs_bucket_read_wait_seconds_total",
	Help: "Time for which reads were delayed because the store throttled them or answered slowly.",
}, []string{"priority"})

type readPriorityKey struct{}

// WithReadPriority returns a context whose reads have priority.
func WithReadPriority(ctx context.Context, priority ReadPriority) context.Context {
	return context.WithValue(ctx, readPriorityKey{}, priority)
}

func getReadPriority(ctx context.Context) ReadPriority {
	if priority, isSet := ctx.Value(readPriorityKey{}).(ReadPriority); isSet {
		return priority
	}
	return PriorityLookup
}

// readLimiter is safe for concurrent use, and the zero value limits nothing.
type readLimiter struct {
	// isRunning says that a timer will call advanceTime. While it is false, an uncongested read takes no mutex.
	isRunning atomic.Bool

	mutex sync.Mutex
	// scope has the keys whose reads need a permit.
	scope keyScope
	// acceptedRate is the estimate of the reads per second that the store accepts in scope. It is maxReadRate until
	// the store has throttled an interval.
	acceptedRate      float64
	calmIntervalCount int
	// concurrencyShift is the number of times that each maxConcurrency has doubled.
	concurrencyShift int
	queues           [priorityCount]readQueue
	sample           readSample

	permitTime, congestionTime time.Time
}

// keyScope is the common prefix of the keys that were added to it. The zero value contains no key.
type keyScope struct {
	prefix string
	isSet  bool
}

func (s *keyScope) containsKey(key string) bool { return s.isSet && strings.HasPrefix(key, s.prefix) }

func (s *keyScope) addKey(key string) {
	if !s.isSet {
		s.prefix, s.isSet = key, true
	}
	for !strings.HasPrefix(key, s.prefix) {
		s.prefix = s.prefix[:len(s.prefix)-1]
	}
}

// readQueue is the state of one priority.
type readQueue struct {
	// waiters has a channel for each read, which is closed once the read has its permit.
	waiters list.List
	// Reads of all priorities use up sharedPermits, and only those of this one reservedPermits.
	sharedPermits, reservedPermits float64
	runningCount                   int
}

// readSample counts the results since startTime.
type readSample struct {
	startTime time.Time
	// These count the reads in the scope. congestedCount includes throttledCount.
	acceptedCount, throttledCount, congestedCount int
	// outsideScope has the keys of the other congested reads.
	outsideScope keyScope
	outsideCount int
}

// getReadLimiters returns nil for a request that never waits. The reserved keys include the probes of health.
func (e *endpoint) getReadLimiters(request *request) *readLimiterPair {
	method := request.operation.method
	if method != http.MethodGet && method != http.MethodHead || strings.HasPrefix(request.subject, ReservedPrefix) {
		return nil
	}
	topPrefix := request.subject[:strings.IndexByte(request.subject, '/')+1]
	return &e.readLimiters[xxhash.Sum64String(topPrefix)%readLimiterCount]
}

// sendLimited is sendHedged after the wait for a permit. isContended reports that the store has throttled request
// while it accepts other reads in the same scope, so that another attempt is likely to succeed.
func (e *endpoint) sendLimited(
	ctx context.Context, request *request, timeout time.Duration,
) (_ *response, isContended bool, err error) {
	limiters := e.getReadLimiters(request)
	if limiters == nil {
		response, err := e.sendHedged(ctx, request, timeout)
		return response, false, err
	}
	limiter, queue, err := limiters.awaitPermit(ctx, request.subject)
	if err != nil {
		return nil, false, newTransportError(request, false, err)
	}
	if request.operation == getObjectRange { // Its duration depends on its size, and its caller bounds the concurrency.
		limiter.releasePermit(queue)
		queue = nil
	}
	startTime := time.Now()
	response, err := e.sendHedged(ctx, request, timeout)
	isSlow := request.operation == headObject && time.Since(startTime) > hedgeDelay
	limiters.prefixes.recordResult(request.subject, isThrottling(err))
	isContended = limiter.recordResult(request.subject, isThrottling(err), isSlow)
	limiter.releasePermit(queue)
	return response, isContended, err
}

// isThrottling includes a bare status 503, because the response to HEAD has no body that could say SlowDown.
func isThrottling(err error) bool {
	failure, isFailure := err.(*Error) //nolint:errorlint // sendAttempt wraps nothing
	return isFailure && (failure.status.Code == status.Overloaded || failure.HTTPStatus == http.StatusServiceUnavailable)
}

// errScopeRefused frees a worker for other keys. At minReadRate, those of one scope would occupy its whole pool.
var errScopeRefused = errors.New("the store throttles nearly all reads of this prefix")

var errOtherLimiter = errors.New("the key has moved to another read limiter")

// awaitPermit returns the argument of releasePermit. It fails with errScopeRefused, if ctx ends, or with
// errOtherLimiter once isSelected is false. Then it uses no permit.
func (l *readLimiter) awaitPermit(ctx context.Context, key string, isSelected func() bool) (*readQueue, error) {
	if !l.isRunning.Load() {
		return nil, nil
	}
	priority := getReadPriority(ctx)
	queue := &l.queues[priority]
	l.mutex.Lock()
	if !l.scope.containsKey(key) {
		l.mutex.Unlock()
		return nil, nil
	}
	granted, startTime := make(chan struct{}), time.Now()
	waiter := queue.waiters.PushBack(granted)
	l.grantPermits()
	isWaiting := queue.waiters.Len() > 0
	if isWaiting && priority != PriorityLookup && l.acceptedRate < minReadRate {
		queue.waiters.Remove(waiter)
		l.mutex.Unlock()
		return nil, errScopeRefused
	}
	l.mutex.Unlock()
	if !isWaiting {
		return queue, nil
	}
	for isWaiting {
		select {
		case <-granted:
			isWaiting = false
		case <-ctx.Done():
			isWaiting = false
		case <-time.After(minRefusingTime):
			isWaiting = isSelected()
		}
	}
	readWaitSeconds.WithLabelValues(priorityNames[priority]).Add(time.Since(startTime).Seconds())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	select {
	case <-granted:
		return queue, nil
	default:
		queue.waiters.Remove(waiter)
		return nil, cmp.Or(ctx.Err(), errOtherLimiter)
	}
}

func (l *readLimiter) releasePermit(queue *readQueue) {
	if queue != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		queue.runningCount--
		l.grantPermits()
	}
}

// grantPermits requires l.mutex.
func (l *readLimiter) grantPermits() {
	for priority := range priorityCount {
		queue := &l.queues[priority]
		for queue.waiters.Len() > 0 && queue.runningCount < readPolicies[priority].maxConcurrency<<l.concurrencyShift &&
			max(queue.sharedPermits, queue.reservedPermits) >= 1 {
			close(queue.waiters.Remove(queue.waiters.Front()).(chan struct{}))
			queue.runningCount++
			queue.reservedPermits = max(queue.reservedPermits-1, 0)
			for other := range priorityCount {
				l.queues[other].sharedPermits--
			}
		}
	}
}

// recordResult returns the isContended of sendLimited.
func (l *readLimiter) recordResult(key string, isThrottled, isSlow bool) (isContended bool) {
	isCongested := isThrottled || isSlow
	if !isCongested && !l.isRunning.Load() {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isRunning.Swap(true) {
		l.sample, l.permitTime = readSample{startTime: time.Now()}, time.Now()
		time.AfterFunc(readControlInterval, l.advanceTime)
	}
	sample := &l.sample
	if !l.scope.containsKey(key) {
		if isCongested {
			sample.outsideScope.addKey(key)
			sample.outsideCount++
		}
		return false
	}
	if isCongested {
		sample.congestedCount++
	}
	if isThrottled {
		sample.throttledCount++
	} else {
		sample.acceptedCount++
	}
	return isThrottled && l.acceptedRate > 0
}

// advanceTime issues the permits of the time since its last call. It repeats itself until the congestion has ended.
func (l *readLimiter) advanceTime() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if now.Sub(l.sample.startTime) >= readControlInterval {
		l.finishInterval(now)
	}
	elapsed, waiterCount := now.Sub(l.permitTime).Seconds(), 0
	addPermits := func(permits *float64, factor float64) {
		rate := factor*l.acceptedRate + minReadRate
		burst := 1 + rate*readBurstTime.Seconds()
		*permits = min(max(*permits, -burst)+rate*elapsed, burst)
	}
	for priority, policy := range readPolicies {
		queue := &l.queues[priority]
		addPermits(&queue.sharedPermits, policy.maxFactor)
		addPermits(&queue.reservedPermits, policy.reservedFactor)
		waiterCount += queue.waiters.Len()
	}
	l.permitTime = now
	l.grantPermits()
	if waiterCount == 0 && (!l.scope.isSet || now.Sub(l.congestionTime) > readQuietTime) {
		l.scope = keyScope{}
		l.isRunning.Store(false)
	} else {
		time.AfterFunc(readPermitInterval, l.advanceTime)
	}
}

// finishInterval requires l.mutex.
func (l *readLimiter) finishInterval(now time.Time) {
	sample := l.sample
	l.sample = readSample{startTime: now}
	measuredRate := float64(sample.acceptedCount) / now.Sub(sample.startTime).Seconds()
	readCount := float64(sample.acceptedCount + sample.throttledCount)
	if float64(sample.congestedCount-sample.throttledCount) > maxSlowShare*readCount {
		l.concurrencyShift = 0
	} else if readCount > 0 {
		l.concurrencyShift = min(l.concurrencyShift+1, maxConcurrencyShift)
	}
	switch {
	case sample.outsideCount >= minCongestedCount:
		// The rate of a narrower scope says nothing about this one, so the next interval measures it.
		l.scope.addKey(sample.outsideScope.prefix)
		l.acceptedRate, l.concurrencyShift, l.congestionTime = maxReadRate, maxConcurrencyShift, now
	case float64(sample.throttledCount) > maxThrottledShare*readCount:
		l.acceptedRate, l.calmIntervalCount, l.congestionTime = measuredRate, 0, now
	default:
		l.calmIntervalCount++
		l.acceptedRate = min(max(l.acceptedRate, measuredRate)*(1+readGrowthStep*float64(l.calmIntervalCount)), maxReadRate)
		if sample.congestedCount >= minCongestedCount {
			l.congestionTime = now
		}
	}
}

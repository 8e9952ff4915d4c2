package shard

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// A read lease lets a client answer from its copy of one statemachine.Scope for a few milliseconds.
// It is never recalled. A command that changes the scope applies at once, but the leader withholds
// everything that could reveal it until the lease has ended: the results of commands, the messages
// to other shards, and the answers of queries. See journal/decisions/path-resolution.md.

const (
	// leaseCooldown is how long a scope gets no lease after one has delayed a command, or after a preview of its change.
	leaseCooldown = time.Second
	// versionLifetime is how long after its last lease a scope keeps its version.
	versionLifetime = time.Second
	minSweepCount   = 64
)

var (
	readLeaseCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "duplexfs_read_leases_total",
		Help: "Read leases granted on the entries of directories.",
	})
	readLeaseDelaySeconds = promauto.NewSummary(prometheus.SummaryOpts{
		Name: "duplexfs_read_lease_delay_seconds",
		Help: "Time for which a shard withheld its results because a command outdated a read lease.",
	})
)

// ReadLease identifies a lease. The zero value is no lease.
type ReadLease struct {
	Scope statemachine.Scope
	ID    uint64
	// Version is equal for two leases only if their scope has not changed between them. It is 0 if that is unknown.
	Version uint64
}

type leaseExpiry struct {
	id   uint64
	time time.Duration
	// previewedChangeCount is the number of unapplied changes of the scope that the lease's holder already has.
	previewedChangeCount int
}

type leasedScope struct {
	leases []leaseExpiry
	// revealTime is 0, or when the last change that outdated a lease may be revealed.
	revealTime time.Duration
	// cooldownEnd is when grantLease accepts the scope again.
	cooldownEnd time.Duration
	// version is that of the leases since the last change, or 0. The scope stays in the table until versionEnd.
	version    uint64
	versionEnd time.Duration
}

func (s *leasedScope) getExpiry() time.Duration {
	expiry := s.revealTime
	for _, lease := range s.leases {
		expiry = max(expiry, lease.time)
	}
	return expiry
}

// countChange returns when the next change of the scope may be revealed.
func (s *leasedScope) countChange() time.Duration {
	revealTime := s.revealTime
	for index := range s.leases {
		if lease := &s.leases[index]; lease.previewedChangeCount > 0 {
			lease.previewedChangeCount--
		} else {
			revealTime = max(revealTime, lease.time)
		}
	}
	return revealTime
}

// readLeaseTable holds the read leases of one term. Its times are on clock.Now.
type readLeaseTable struct {
	// previousExpiry is when every lease of earlier terms has ended.
	previousExpiry time.Duration
	// revealTime is the maximum of previousExpiry and that of every scope. It may be 0 once it has passed.
	revealTime atomic.Int64
	// previewed is replaced under mutex.
	previewed atomic.Pointer[[]previewedCommand]

	mutex      sync.Mutex
	scopes     map[statemachine.Scope]leasedScope
	sweepCount int
}

func newReadLeaseTable(previousExpiry time.Duration) *readLeaseTable {
	table := &readLeaseTable{previousExpiry: previousExpiry, scopes: map[statemachine.Scope]leasedScope{}}
	table.revealTime.Store(int64(previousExpiry))
	return table
}

// grantLease must not run concurrently with recordChanges, or on state from before its last call. The lease gets id
// unless that is 0.
func (t *readLeaseTable) grantLease(scope statemachine.Scope, id uint64, now, duration time.Duration) ReadLease {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sweepScopesLocked(now); now < max(t.previousExpiry, t.scopes[scope].cooldownEnd) ||
		len(t.listPreviewed(scope)) > 0 {
		return ReadLease{}
	}
	state := t.scopes[scope]
	state.version, state.versionEnd = cmp.Or(state.version, newRandomID()), now+versionLifetime
	t.scopes[scope] = state
	lease := t.addLeaseLocked(scope, cmp.Or(id, newRandomID()), now, duration, 0)
	lease.Version = state.version
	return lease
}

func newRandomID() uint64 { return rand.Uint64() | 1 }

// endVersionLocked gives the next lease of scope another version.
func (t *readLeaseTable) endVersionLocked(scope statemachine.Scope) {
	if state := t.scopes[scope]; state.version != 0 {
		state.version = 0
		t.scopes[scope] = state
	}
}

func (t *readLeaseTable) sweepScopesLocked(now time.Duration) {
	if len(t.scopes) >= t.sweepCount {
		maps.DeleteFunc(t.scopes, func(_ statemachine.Scope, state leasedScope) bool {
			return max(state.getExpiry(), state.cooldownEnd, state.versionEnd) <= now
		})
		t.sweepCount = minSweepCount + 2*len(t.scopes)
	}
}

func (t *readLeaseTable) addLeaseLocked(
	scope statemachine.Scope, id uint64, now, duration time.Duration, previewedChangeCount int,
) ReadLease {
	state := t.scopes[scope]
	granted := leaseExpiry{id, now + min(duration, statemachine.MaxReadLease), previewedChangeCount}
	state.leases = append(slices.DeleteFunc(state.leases, func(lease leaseExpiry) bool {
		return lease.time <= now
	}), granted)
	t.scopes[scope] = state
	readLeaseCount.Inc()
	return ReadLease{Scope: scope, ID: id}
}

func (t *readLeaseTable) releaseLease(released ReadLease) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state, isLeased := t.scopes[released.Scope]; isLeased {
		state.leases = slices.DeleteFunc(state.leases, func(lease leaseExpiry) bool { return lease.id == released.ID })
		t.scopes[released.Scope] = state
	}
}

// recordChanges must run before any query can see the command that changed the scopes.
func (t *readLeaseTable) recordChanges(changed []statemachine.Scope) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var revealTime time.Duration
	for _, scope := range changed {
		state := t.scopes[scope]
		revealTime = max(revealTime, state.countChange())
		if state.version != 0 {
			t.endVersionLocked(scope)
		}
	}
	if revealTime == 0 {
		return
	}
	if delay := revealTime - clock.Now(); delay > 0 {
		for _, scope := range changed { // a rename appears in both of its directories at once
			t.scopes[scope] = leasedScope{
				leases: t.scopes[scope].leases, revealTime: revealTime, cooldownEnd: revealTime + leaseCooldown,
			}
		}
		t.revealTime.Store(max(t.revealTime.Load(), int64(revealTime)))
		readLeaseDelaySeconds.Observe(delay.Seconds())
	}
}

// getDelay returns how long an answer that depends only on scope must be withheld. Scope 0 is the whole shard.
func (t *readLeaseTable) getDelay(scope statemachine.Scope) time.Duration {
	revealTime := time.Duration(t.revealTime.Load())
	if revealTime == 0 {
		return 0
	}
	now := clock.Now()
	if revealTime <= now {
		t.revealTime.CompareAndSwap(int64(revealTime), 0)
	} else if scope != 0 {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		revealTime = max(t.previousExpiry, t.scopes[scope].revealTime)
	}
	return max(0, revealTime-now)
}

func (t *readLeaseTable) awaitScope(ctx context.Context, scope statemachine.Scope) error {
	if delay := t.getDelay(scope); delay > 0 {
		if err := clock.Sleep(ctx, delay); err != nil {
			return status.Errorf(status.Unavailable, "wait for a read lease to end: %v", err)
		}
	}
	return nil
}

// AwaitReadLeases returns once the commands that have applied may be revealed. Call and Read include it.
func (l *Leader) AwaitReadLeases(ctx context.Context) error { return l.readLeases.awaitScope(ctx, 0) }

// ReadWithLease is Read that leases the View.Scope that read sets: nobody learns of a change of it for
// duration, at most statemachine.MaxReadLease. If no lease is granted, the caller must discard what it has read.
// id is 0, or that of the same client's earlier lease, which then ends with the same release.
func (l *Leader) ReadWithLease(
	ctx context.Context, id uint64, duration time.Duration, read func(*statemachine.View),
) (lease ReadLease, err error) {
	if !l.canGrantLease() {
		return lease, nil
	}
	err = l.readState(ctx, read, func(view *statemachine.View) {
		if view.Scope != 0 {
			lease = l.readLeases.grantLease(view.Scope, id, clock.Now(), duration)
		}
	})
	return lease, err
}

// canGrantLease reports false if a lease could hide a command for longer than statemachine.MaxCommitDelay.
func (l *Leader) canGrantLease() bool {
	return l.barrier.findUnfinished(clock.Now()+statemachine.MaxReadLease-statemachine.MaxCommitDelay) == nil
}

// ReleaseReadLease ends a lease that its holder no longer uses.
func (l *Leader) ReleaseReadLease(lease ReadLease) { l.readLeases.releaseLease(lease) }

// EndVersion follows a change of what a read of scope returns, if no command has made it.
func (l *Leader) EndVersion(scope statemachine.Scope) {
	l.readLeases.mutex.Lock()
	defer l.readLeases.mutex.Unlock()
	l.readLeases.endVersionLocked(scope)
}

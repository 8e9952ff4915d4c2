package remote

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/failpoint"
)

const (
	// lockChecksPerLease is how often, per lease duration, keepLocks looks for locks that need a renewal.
	lockChecksPerLease = 10
	// The attempts of confirmLeaseElsewhere take a fraction of the lease, so the home is soon asked again.
	confirmationsPerLease    = 20
	confirmationAttemptCount = 4
)

// lockTable lists the files on which a lease holds or awaits locks. The shard of each file frees them
// once the host has been silent there for a lease duration.
type lockTable struct {
	mutex sync.Mutex
	files map[model.InodeID]*lockedFile
	// oldestRenewal is 0, or no later than the renewalTime of any file with isHeld.
	oldestRenewal time.Duration
}

type lockedFile struct {
	ref model.FileRef
	// renewalTime is on clock.Now. Invariant: no lock on the file expires within a lease duration of it.
	renewalTime time.Duration
	// isHeld is true if a program may believe that it holds a lock.
	isHeld bool
}

// RecordLockRequest precedes a lock request. A lock that is released soon needs no other renewal.
func (l *Lease) RecordLockRequest(ref model.FileRef) {
	t := &l.locks
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.files == nil {
		t.files = map[model.InodeID]*lockedFile{}
	}
	if t.files[ref.Inode] == nil {
		t.files[ref.Inode] = &lockedFile{renewalTime: clock.Now()}
	}
	t.files[ref.Inode].ref = ref // An unfinished rename of a file without locks cannot be traced.
}

// RecordLockGrant precedes the reply that tells a program of a grant.
func (l *Lease) RecordLockGrant(inode model.InodeID) {
	defer l.client.publishLockDeadline(l)
	t := &l.locks
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if locked := t.files[inode]; locked != nil {
		locked.isHeld = true
		t.includeRenewalLocked(locked)
	}
}

func (t *lockTable) includeRenewalLocked(locked *lockedFile) {
	if locked.isHeld && (t.oldestRenewal == 0 || locked.renewalTime < t.oldestRenewal) {
		t.oldestRenewal = locked.renewalTime
	}
}

// getDeadline returns the time on clock.Now before which no held lock expires.
func (t *lockTable) getDeadline(leaseDuration time.Duration) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getDeadlineLocked(leaseDuration)
}

func (t *lockTable) getDeadlineLocked(leaseDuration time.Duration) time.Duration {
	if t.oldestRenewal == 0 {
		return math.MaxInt64
	}
	return t.oldestRenewal + DiscountDrift(leaseDuration)
}

// mayHaveExpired reports whether the shard of inode can have freed its locks.
func (t *lockTable) mayHaveExpired(inode model.InodeID, leaseDuration time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	locked := t.files[inode]
	return locked != nil && clock.Now() >= locked.renewalTime+DiscountDrift(leaseDuration)
}

// AwaitLockTrust waits until the locks of held on inode are known to be in force, or fails. A renewal of
// the lease does not show that, because each shard expires locks by itself.
func (c *Client) AwaitLockTrust(ctx context.Context, held *Lease, inode model.InodeID) error {
	if failpoint.IsDisabled(failpoint.Fencing) {
		return nil
	}
	err := c.awaitLease(ctx, held, func() bool {
		return held.IsFenced() || !held.locks.mayHaveExpired(inode, held.duration)
	})
	if err == nil && !held.IsFenced() && int64(clock.Now()) >= held.renewedUntil.Load() {
		err = c.confirmLeaseAtFile(ctx, held, inode)
	}
	if err == nil && held.IsFenced() {
		return ErrFenced
	}
	return err
}

// confirmLeaseAtFile asks the shard of inode whether held is in force now. The home of held can expire it at any
// time after renewedUntil, whatever other shards have confirmed before.
func (c *Client) confirmLeaseAtFile(ctx context.Context, held *Lease, inode model.InodeID) error {
	request := &protocol.TraceRequest{Epoch: held.epoch}
	held.locks.mutex.Lock()
	if locked := held.locks.files[inode]; locked != nil {
		request.Shard = locked.ref.Location.Directory.Home()
	}
	held.locks.mutex.Unlock()
	if request.Shard == 0 {
		return nil
	}
	_, err := Call(ctx, c, mountrpc.TraceFiles, request)
	c.NoteFencing(held, err)
	return err
}

// keepLocks renews the locks of held until it expires.
func (c *Client) keepLocks(held *Lease) {
	clock.Repeat(c.ctx, held.duration/lockChecksPerLease, func() bool {
		if held.isExpired.Load() {
			return false
		}
		c.renewLocks(held)
		return true
	})
}

func (c *Client) renewLocks(held *Lease) {
	defer held.signalChange()
	defer c.publishLockDeadline(held)
	sendTime := clock.Now()
	traces := c.updateLockTable(held, nil, sendTime)
	if len(traces) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(c.ctx, held.duration/renewalsPerLease)
	defer cancel()
	c.traceFiles(ctx, held.epoch, traces)
	c.updateLockTable(held, traces, sendTime)
	for _, finished := range traces {
		c.NoteFencing(held, finished.err)
	}
	if slices.ContainsFunc(traces, func(finished *trace) bool { return IsOutcomeUnknown(finished.err) }) {
		c.renewOnEveryShard(held)
	}
}

// renewOnEveryShard keeps a lock alive that a rename has taken away from a shard that does not answer.
func (c *Client) renewOnEveryShard(held *Lease) {
	for index := range c.router.ShardCount() {
		c.tasks.Go(func() {
			ctx, cancel := context.WithTimeout(c.ctx, held.duration/renewalsPerLease)
			defer cancel()
			request := &protocol.TraceRequest{Shard: statemachine.ShardID(index + 1), Epoch: held.epoch}
			_, _ = Call(ctx, c, mountrpc.TraceFiles, request)
		})
	}
}

// updateLockTable records the renewals that were sent at sendTime, drops the files that have no lock
// any more, and returns those that need a renewal.
func (c *Client) updateLockTable(held *Lease, renewals []*trace, sendTime time.Duration) (due []*trace) {
	table := &held.locks
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, renewal := range renewals {
		if locked := table.files[renewal.file.Inode]; renewal.err == nil {
			locked.renewalTime = sendTime
			if !renewal.isUndecided && locked.ref == renewal.start {
				locked.ref = renewal.file
			}
		}
	}
	table.oldestRenewal = 0
	for inode, locked := range table.files {
		hasHolder, isActive := c.observer.GetLockState(held, inode)
		locked.isHeld = locked.isHeld && isActive
		table.includeRenewalLocked(locked)
		if !hasHolder {
			delete(table.files, inode)
		} else if sendTime-locked.renewalTime >= held.duration/renewalsPerLease {
			due = append(due, newTrace(locked.ref))
		}
	}
	return due
}

// confirmLeaseElsewhere keeps the host working while the home of its lease does not answer. The home
// frees no lock before every shard has fenced the lease, so any shard can confirm it.
func (c *Client) confirmLeaseElsewhere(held *Lease) {
	for range confirmationAttemptCount {
		ctx, cancel := context.WithTimeout(c.ctx, held.duration/confirmationsPerLease)
		sendTime, shard := clock.Now(), statemachine.ShardID(1+rand.IntN(c.router.ShardCount()))
		_, err := Call(ctx, c, mountrpc.TraceFiles, &protocol.TraceRequest{Shard: shard, Epoch: held.epoch})
		cancel()
		if err == nil {
			held.extendTrust(sendTime)
		}
		c.NoteFencing(held, err)
		if !IsOutcomeUnknown(err) {
			return
		}
	}
}

// SetLockDeadlineObserver installs observer, which gets each change of the time on clock.Now before which no lock or
// exclusive name of the host expires. It must not block.
func (c *Client) SetLockDeadlineObserver(observer func(deadline time.Duration)) {
	c.lockDeadlineObserver.Store(&observer)
	c.publishLockDeadline(c.lease.Load())
}

func (c *Client) publishLockDeadline(held *Lease) {
	held.locks.mutex.Lock()
	defer held.locks.mutex.Unlock()
	if observer := c.lockDeadlineObserver.Load(); observer != nil && !held.isExpired.Load() {
		(*observer)(min(time.Duration(held.renewedUntil.Load()), held.locks.getDeadlineLocked(held.duration)))
	}
}

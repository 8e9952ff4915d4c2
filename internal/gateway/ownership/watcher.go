package ownership

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/version"
)

const (
	// checkInterval leaves time for two more checks, or for one that takes 3.6 s, within bucket.MaxContactAge.
	checkInterval = 1400 * time.Millisecond
	// retryInterval applies while the last successful read is older than two checkIntervals.
	retryInterval = 350 * time.Millisecond
	pollInterval  = 10 * time.Millisecond
	// checkTimeout outlasts the second attempt of a request that got no response.
	checkTimeout = 3 * bucket.MaxContactAge
)

// Config describes the cluster of a gateway.
type Config struct {
	Bucket *bucket.Client
	// AwaitClusterID returns the id of the cluster once that has been founded.
	AwaitClusterID func(context.Context) (uint64, error)
	// CheckRemoval fails with shard.ErrRemoved if the gateway must stop.
	// No version of the record counts before it has passed.
	CheckRemoval func(context.Context) error
	// HasGrown reports whether this gateway knows of another member, present or removed.
	HasGrown func() bool
	// Peers and DataDirectory can each supply the lineage of the cluster.
	Peers         Peers
	DataDirectory string
	// KeepDrafts runs after each check of a former owner.
	KeepDrafts func(context.Context) error
	// Address is that of the gateway, and LeaseDuration that of its hosts.
	Address       string
	LeaseDuration time.Duration
	// DefaultSettings has the changed configuration keys for the permissions of objects that store none.
	DefaultSettings map[string]string
}

// Watcher rereads the record, claims a prefix that has no owner, and passes each result to
// bucket.Client.SetOwnership. It is safe for concurrent use.
type Watcher struct {
	config Config
	root   *bucket.Client

	mutex sync.Mutex
	// latest is the result of the read that began last among those that have succeeded.
	latest     *storedRecord
	latestTime time.Duration
	lineage    lineageState
	// waitStart is when this process first read a claim of its cluster that has WaitSeconds, or 0.
	waitStart time.Duration
	// lastFailure is the error of the last check, or nil.
	lastFailure error
	// hasRecordedSettings means that a claim has had Config.DefaultSettings, so gateways that differ do not alternate.
	hasRecordedSettings bool
}

// NewWatcher makes config.Bucket refuse writes until Run has found that the cluster owns its prefix.
func NewWatcher(config Config) *Watcher {
	config.Bucket.SetOwnership(bucket.Ownership{})
	lineage := lineageState{proposed: rand.Text(), adopted: readLineageFile(config.DataDirectory)}
	return &Watcher{config: config, root: config.Bucket.NewRootClient(), lineage: lineage}
}

// Run checks the record until ctx ends, or returns shard.ErrRemoved. Checks overlap, so that one slow request stops
// no gateway.
func (w *Watcher) Run(ctx context.Context) error {
	own, err := w.makeOwnClaim(ctx)
	checks, ctx := errgroup.WithContext(ctx)
	for ; err == nil && ctx.Err() == nil; w.awaitNextCheck(ctx) {
		checks.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, checkTimeout)
			defer cancel()
			err := w.checkRecord(ctx, own)
			if errors.Is(err, shard.ErrRemoved) {
				return err
			}
			w.recordFailure(err)
			return nil
		})
	}
	return checks.Wait()
}

func (w *Watcher) makeOwnClaim(ctx context.Context) (claim, error) {
	id, err := w.config.AwaitClusterID(ctx)
	return claim{
		Prefix: w.config.Bucket.GetPrefix(), Cluster: fmt.Sprintf("%016x", id), Gateway: w.config.Address,
		LeaseSeconds: roundUpToSeconds(w.config.LeaseDuration), HasGrown: err == nil && w.config.HasGrown(),
	}, err
}

// awaitNextCheck returns early when the probe ends, because the first claim has waited for it.
func (w *Watcher) awaitNextCheck(ctx context.Context) {
	deadline := clock.Now() + retryInterval
	if !w.canWrite() {
		for !w.canWrite() && clock.Now() < deadline && clock.Sleep(ctx, pollInterval) == nil {
		}
		return
	}
	_ = clock.Sleep(ctx, retryInterval)
	ownership := w.config.Bucket.GetOwnership()
	if ownership.State != bucket.OwnershipUnknown && clock.Now()-ownership.ReadTime < 2*checkInterval {
		_ = clock.Sleep(ctx, checkInterval-retryInterval)
	}
}

// canWrite reports whether the probe has shown that the store enforces the condition of a write.
func (w *Watcher) canWrite() bool {
	_, err := w.config.Bucket.GetCapabilities()
	return err == nil
}

// checkRecord reads the record, and makes the change that is due, if any.
func (w *Watcher) checkRecord(ctx context.Context, own claim) error {
	stored, err := w.refreshRecord(ctx, own)
	if err != nil || !w.canWrite() {
		return err
	}
	if w.isFormerOwner(stored, own) {
		return w.config.KeepDrafts(ctx)
	}
	hasQuorum := w.checkQuorum(ctx, stored.findClaim(own.Cluster))
	next, err := w.planUpdate(stored, own, hasQuorum)
	if err != nil || next == nil {
		return err
	}
	err = replaceRecord(ctx, w.root, stored, next)
	if err == nil { // The owner can remove a challenge before the next read.
		w.mutex.Lock()
		w.lineage.observeChallenge(next.findClaim(own.Cluster), next.Revision, hasQuorum, clock.Now())
		w.mutex.Unlock()
	}
	if err != nil && !status.Is(err, status.Stale) {
		return err
	}
	_, err = w.refreshRecord(ctx, own)
	return err
}

// refreshRecord reads the record and publishes what it means for the cluster of own.
func (w *Watcher) refreshRecord(ctx context.Context, own claim) (*storedRecord, error) {
	w.mutex.Lock()
	known := w.latest
	w.mutex.Unlock()
	readTime := clock.Now()
	stored, err := readRecord(ctx, w.root, known, w.config.CheckRemoval)
	if err != nil {
		return nil, err
	}
	w.adoptLineage(ctx, stored.findClaim(own.Cluster))
	w.mutex.Lock()
	defer w.mutex.Unlock()
	previous := w.config.Bucket.GetOwnership()
	// The state of a former owner has missed its successor's changes, so no later record revives it.
	if previous.State == bucket.OwnershipLost {
		previous.ReadTime, w.latest = max(previous.ReadTime, readTime), stored
		w.config.Bucket.SetOwnership(previous)
	} else if readTime > w.latestTime {
		ownership := w.assessRecord(stored, own)
		ownership.ReadTime, w.latest, w.latestTime = readTime, stored, readTime
		if len(stored.FormerClusters) > 0 {
			ownership.FormerWriteBound = stored.writeTime.Add(bucket.MaxContactAge + bucket.WriteLifetime)
		}
		if ownership.State == bucket.OwnershipContested && w.config.Bucket.IsOwner() {
			return stored, nil // The previous read lasts while a peer answers or the challenge is removed.
		}
		w.config.Bucket.SetOwnership(ownership)
		logStateChange(previous, ownership)
	}
	return stored, nil
}

func logStateChange(previous, next bucket.Ownership) {
	switch {
	case previous.State == next.State:
	case next.State == bucket.OwnershipHeld:
		slog.Info("this cluster owns its prefix")
	case next.Refusal != nil:
		slog.Warn("this cluster does not serve", "cause", next.Refusal)
	}
}

// assessRecord requires w.mutex.
func (w *Watcher) assessRecord(stored *storedRecord, own claim) bucket.Ownership {
	refuse := func(state bucket.OwnershipState, format string, arguments ...any) bucket.Ownership {
		return bucket.Ownership{State: state, Refusal: status.Errorf(status.Unavailable, format, arguments...)}
	}
	held, other := stored.findClaim(own.Cluster), stored.findOverlap(own.Prefix)
	switch {
	case stored.isFormer(own.Cluster):
		return refuse(bucket.OwnershipLost, "prefix %q of the bucket was transferred to another cluster", own.Prefix)
	case held == nil && other != nil:
		return refuse(bucket.OwnershipRefused, "%s: cluster %s, with the gateway %s, serves prefix %q of the bucket; "+
			"to replace that cluster, run duplexfs ownership transfer",
			RefusalText, other.Cluster, other.Gateway, other.Prefix)
	case w.isOutdated(held):
		return refuse(bucket.OwnershipOutdated, "%s", outdatedText)
	case held != nil && held.Lineage != "" && held.Lineage == w.lineage.rivalLineage:
		return refuse(bucket.OwnershipDuplicated, "%s", copyText)
	case w.isContested(held):
		return bucket.Ownership{State: bucket.OwnershipContested}
	case held == nil || held.LeaseSeconds < own.LeaseSeconds:
		return bucket.Ownership{} // planUpdate writes the claim, or the lease that a successor must wait out.
	case held.WaitSeconds > 0 && w.waitStart == 0:
		w.waitStart = clock.Now()
	}
	remaining := w.getRemainingWait(held)
	if remaining > 0 {
		return refuse(bucket.OwnershipPending, "prefix %q of the bucket is being transferred to this cluster, "+
			"which serves in %d s", own.Prefix, roundUpToSeconds(remaining))
	}
	return bucket.Ownership{State: bucket.OwnershipHeld}
}

// isContested reports whether held, which may be nil, has a challenge or another lineage. It requires w.mutex.
func (w *Watcher) isContested(held *claim) bool {
	return held != nil && (held.Challenge != "" || !w.lineage.hasToken(held.Lineage))
}

const outdatedText = "the disk of this gateway is from before other gateways joined its cluster: empty its data " +
	"and TLS directories and join again, or create a new cluster if the others are gone for good"

// isOutdated reports whether this gateway takes itself for the whole cluster of held, which may be nil, and is not.
func (w *Watcher) isOutdated(held *claim) bool {
	return held != nil && held.HasGrown && !w.config.HasGrown()
}

// RefusalText begins the error of a cluster that has never owned its prefix, because another one does.
const RefusalText = "another cluster owns the prefix"

// getRemainingWait requires w.mutex.
func (w *Watcher) getRemainingWait(held *claim) time.Duration {
	wait := time.Duration(held.WaitSeconds) * time.Second
	if w.waitStart == 0 {
		return wait
	}
	return w.waitStart + wait - clock.Now()
}

// planUpdate returns the record that this cluster must write over stored, or nil.
func (w *Watcher) planUpdate(stored *storedRecord, own claim, hasQuorum bool) (*record, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	next := stored.clone()
	held := next.findClaim(own.Cluster)
	if held == nil {
		if w.isFormerOwner(stored, own) || stored.findOverlap(own.Prefix) != nil {
			return nil, nil
		}
		own.Lineage, own.DefaultSettings = w.proposeLineage(), w.proposeSettings()
		return next, next.addClaim(own)
	}
	previous := *held
	if stored.Revision >= w.latest.Revision && !w.isOutdated(held) {
		w.lineage.observeChallenge(held, stored.Revision, hasQuorum, clock.Now())
		w.lineage.updateClaim(held, hasQuorum, clock.Now())
	}
	held.Lineage = cmp.Or(held.Lineage, w.proposeLineage())
	w.updateSettings(held)
	held.HasGrown = held.HasGrown || w.config.HasGrown()
	held.LeaseSeconds = max(held.LeaseSeconds, own.LeaseSeconds)
	if w.getRemainingWait(held) <= 0 { // A gateway that starts later then need not wait again.
		held.endWait()
	}
	if *held == previous && !stored.needsRewrite {
		return nil, nil
	}
	return next, nil
}

// proposeLineage returns the Lineage of a claim that has none yet.
func (w *Watcher) proposeLineage() string {
	if version.GetActive() < 5 {
		return ""
	}
	return w.lineage.proposed
}

func (w *Watcher) isFormerOwner(stored *storedRecord, own claim) bool {
	return stored.isFormer(own.Cluster) || w.config.Bucket.GetOwnership().State == bucket.OwnershipLost
}

func (w *Watcher) recordFailure(err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err != nil && !bucket.IsTransient(err) && (w.lastFailure == nil || bucket.IsTransient(w.lastFailure)) {
		slog.Error("cannot check the ownership record", "key", RecordKey, "error", err)
	}
	w.lastFailure = err
}

// CheckHealth returns nil if the cluster owns its prefix, as far as this gateway knows.
func (w *Watcher) CheckHealth() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	ownership := w.config.Bucket.GetOwnership()
	switch {
	case ownership.Refusal != nil:
		return ownership.Refusal
	case w.lastFailure != nil && !bucket.IsTransient(w.lastFailure) && !w.config.Bucket.IsOwner():
		return fmt.Errorf("the gateway must read and write %q at the root of the bucket: %w", RecordKey, w.lastFailure)
	case ownership.State == bucket.OwnershipContested:
		return fmt.Errorf("this gateway lacks proof that no copy of its cluster serves the prefix; that takes %v once "+
			"most gateways run and reach each other, so start those that are down", challengeTimeout)
	case ownership.State == bucket.OwnershipUnknown:
		return fmt.Errorf("the ownership record %q has not been checked yet", RecordKey)
	}
	return nil
}

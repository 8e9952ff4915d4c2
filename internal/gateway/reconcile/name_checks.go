package reconcile

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/load"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

// The checks of used names and listings heal lost events. See journal/decisions/lost-event-checks.md.

const (
	checkConcurrency = 512
	// checkInterval is short, so that the checks that start together delay no call.
	checkInterval = 20 * time.Millisecond
	// A full check costs as much as 30 HEADs, so only fullCheckRate names per second get one.
	fullCheckRate  = 10
	fullCheckBurst = 60 * fullCheckRate
	// With more queued names, under 4% would get one, which is not worth its price.
	maxQuietNameCount = 10_000
	// rangeConcurrency is the number of key ranges of one large directory that are compared at a time.
	rangeConcurrency = 32
	// maxComparedDirectoryCount bounds the check of one listing, since every directory of a tree that
	// is being moved can lack keys.
	maxComparedDirectoryCount = 256
	// checkLifetime is how long reads share one check while the feed is stale. Without it, each
	// holder of a popular lock would wait for bucket requests of its own.
	checkLifetime = 5 * time.Second
	// Beyond recheckRate repeated checks per second, one lasts for maxCheckLifetime, so that the requests of a busy
	// gateway leave the bucket to the imports that end the delay. With the caches of hosts that stays below 30 s.
	recheckRate      = 50
	recheckBurst     = 20 * recheckRate
	maxCheckLifetime = 25 * time.Second
	flushTimeout     = 5 * time.Second
)

var (
	checkCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "duplexfs_name_checks_total", Help: "Checks of used names and listings for lost events.",
	})
	checkDelayGauge = newGauge("duplexfs_name_check_delay_seconds", "Time for which the oldest such check is due.")
)

// NeedsCheck reports whether the feed is stale and location has no recent check.
func (s *Service) NeedsCheck(location model.Location) bool {
	if !s.isFeedStaleFor(location.Directory) {
		return false
	}
	checkTime, isChecked := s.checkTimes.GetIfPresent(location)
	age := clock.Now() - checkTime
	return !isChecked || age > maxCheckLifetime || age > checkLifetime && s.recheckLimiter.Allow()
}

// recordCheck runs check, which compares location with the bucket.
func (s *Service) recordCheck(location model.Location, check func() error) error {
	startTime := clock.Now()
	err := check()
	if err == nil && s.isFeedStaleFor(location.Directory) {
		s.checkTimes.Set(location, startTime)
	}
	return err
}

// checkUsedNames starts the checks that are due, up to Config.CheckRate per second.
func (s *Service) checkUsedNames(ctx context.Context) {
	ctx = bucket.WithReadPriority(ctx, bucket.PriorityBackground)
	pool := workqueue.NewPool(checkConcurrency, checkConcurrency, func(name usedName) {
		switch {
		case engine.IgnoreStale(s.checkUsedName(ctx, name)) == nil:
		case name.state == namePostponed:
			s.usedNames.addName(name.location, nameFound)
		default:
			s.usedNames.addName(name.location, name.state)
		}
	})
	defer pool.Wait()
	defer pool.Close()
	for clock.Sleep(ctx, checkInterval) == nil {
		for !pool.HasQueue() && s.checkLimiter.Tokens() >= 1 {
			name, isDue := s.takeDueName()
			if !isDue {
				break
			}
			s.checkLimiter.Allow()
			_ = s.workers.backgroundGate.AwaitTurn(ctx, load.ClassCheck, "names", checkCost) // It fails only with ctx.
			pool.Submit(name)
		}
	}
}

func (s *Service) takeDueName() (name usedName, isDue bool) {
	name, isDue = s.overdueNames.takeDueName()
	if !isDue {
		name, isDue = s.usedNames.takeDueName()
	}
	if !isDue && s.isQuiet() {
		name.state = namePostponed
		name.location, isDue = s.postponedChecks.takeName(s.fullCheckLimiter)
	}
	return name, isDue
}

func (s *Service) checkUsedName(ctx context.Context, name usedName) error {
	checkCount.Inc()
	location := name.location
	if location.Name == "" {
		return s.checkListings(ctx, location.Directory)
	}
	if name.state != namePostponed && (!s.isQuiet() || !s.fullCheckLimiter.Allow()) {
		s.postponedChecks.addName(location)
		if name.state == nameWritten {
			return nil
		}
		return s.engine.CheckOwnKey(ctx, location, name.state == nameAbsent)
	}
	err := s.checkAllKeysOfName(ctx, location)
	if err != nil {
		return err
	}
	directory, err := s.engine.GetCurrentDirectory(ctx, location.Directory)
	if err != nil {
		return err
	}
	importKeys := s.repeatCheckOnFailure(location, s.importDifferences)
	repair := &engine.Repair{Engine: s.engine, ImportKeys: importKeys, NeedsAudit: s.needsAudit}
	return repair.AuditKey(ctx, directory.GetKey(location.Name, model.KindFile))
}

// repeatCheckOnFailure returns the engine.Importer of a check of location. After a failure the check goes on with its
// other keys, and is queued again, because no scan covers an evicted directory.
func (s *Service) repeatCheckOnFailure(location model.Location, importKeys engine.Importer) engine.Importer {
	return func(ctx context.Context, keys []engine.KeyHints) error {
		if importKeys(ctx, keys) != nil {
			s.usedNames.addName(location, nameFound)
		}
		return ctx.Err()
	}
}

// checkListings imports the differences of directory id, and of the subdirectories that checkListing returns.
func (s *Service) checkListings(ctx context.Context, id model.InodeID) error {
	// The scan rate does not apply, because the listings of hosts bound these requests.
	repair := &engine.Repair{
		Engine: s.engine, NeedsAudit: s.needsAudit, RangeConcurrency: rangeConcurrency,
		Throttle: func(_ context.Context, itemCount int) error {
			scannedVersionCount.Add(float64(itemCount))
			return nil
		},
	}
	directories := []model.InodeID{id}
	for index := 0; index < min(len(directories), maxComparedDirectoryCount); index++ {
		repair.ImportKeys = s.repeatCheckOnFailure(model.Location{Directory: directories[index]}, s.importDifferences)
		subdirectories, err := s.checkListing(ctx, directories[index], repair)
		if engine.IgnoreStale(err) != nil {
			return err
		}
		directories = append(directories, subdirectories...)
	}
	return nil
}

// checkListing imports the differences of directory id. It returns the subdirectories that have no
// key in the bucket, which only a check of their own can remove, and the evicted ones that can be newer than the
// host's listing. The comparison descends only into a prefix without a directory, and the scan omits an evicted one.
func (s *Service) checkListing(ctx context.Context, id model.InodeID, repair *engine.Repair) ([]model.InodeID, error) {
	if err := s.ListDirectory(ctx, id, false); err != nil {
		return nil, err
	}
	if err := s.compareDirectory(ctx, id, repair); err != nil {
		return nil, err
	}
	keyless, err := s.engine.ListKeylessSubdirectories(ctx, id)
	if err != nil {
		return nil, err
	}
	listingTime := time.Now().Add(-usedNameDelay - maxCheckDelay)
	evicted, err := s.engine.ListEvictedSubdirectories(ctx, id, listingTime, maxComparedDirectoryCount)
	return slices.Compact(slices.Sorted(slices.Values(append(keyless, evicted...)))), err
}

// FlushUsedNames makes one attempt at each queued check, in case the process ends before it has stored them. It
// takes at most flushTimeout.
func (s *Service) FlushUsedNames(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	queue := s.usedNames.listNames()
	var workers errgroup.Group
	workers.SetLimit(checkConcurrency)
	for index := 0; index < len(queue) && ctx.Err() == nil && s.health.HasBucketContact(); index++ {
		workers.Go(func() error { return s.checkUsedName(ctx, queue[index]) })
	}
	_ = workers.Wait() // The next lookup queues a failed check again.
}

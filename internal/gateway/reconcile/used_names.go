package reconcile

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	// usedNameDelay is the time from the use of a name to its check. All uses meanwhile share it.
	usedNameDelay = 40 * time.Second
	// Above earlyUsedNameCount names are checked before they are due.
	earlyUsedNameCount  = 30_000
	maxUsedNameCount    = 40_000
	usedNameConcurrency = 1024
	// maxDrainTime bounds the queue by the measured duration of checks. They start early enough to
	// be on time even if they become slowdownFactor times slower.
	maxDrainTime   = 10 * time.Second
	slowdownFactor = 5
	// rangeConcurrency is the number of key ranges of one large directory that are compared at a time.
	rangeConcurrency = 32
	// maxComparedDirectoryCount bounds the check of one listing, since every directory of a tree that
	// is being moved can lack keys.
	maxComparedDirectoryCount = 256
	// checkLifetime is how long reads share one check while the feed is stale. Without it, each
	// holder of a popular lock would wait for bucket requests of its own.
	checkLifetime = 5 * time.Second
	flushTimeout  = 5 * time.Second
)

// usedNames is the queue of locations whose check is due after usedNameDelay. A location without a
// name stands for the listing of its directory.
type usedNames struct {
	mutex   sync.Mutex
	members map[model.Location]struct{}
	queue   []usedName
	// checkDuration is a moving average.
	checkDuration time.Duration
	// addedCount counts the names that addName has queued. The first storedCount of them are in a shard too.
	addedCount, storedCount uint64
}

type usedName struct {
	location model.Location
	dueTime  time.Duration
}

// NoteOpen schedules a check of a name that is in use, which heals a lost event. It does not block.
// It reports false if the checks are behind, and the caller must then check the name itself.
func (s *Service) NoteOpen(location model.Location) bool { return s.usedNames.addName(location) }

// NoteOverdue is NoteOpen for a name or a listing whose check another process has lost. It is due at once.
func (s *Service) NoteOverdue(location model.Location) bool {
	return s.overdueNames.addDueName(location, clock.Now())
}

// NoteListing is NoteOpen for a directory that a host lists. It also reports false if the feed is
// stale and the directory has no recent check.
func (s *Service) NoteListing(directory model.InodeID) bool {
	location := model.Location{Directory: directory}
	return s.usedNames.addName(location) && !s.NeedsCheck(location)
}

// NeedsCheck reports whether the feed is stale and location has no recent check.
func (s *Service) NeedsCheck(location model.Location) bool {
	if !s.isFeedStaleFor(location.Directory) {
		return false
	}
	checkTime, isChecked := s.checkTimes.GetIfPresent(location)
	return !isChecked || clock.Now()-checkTime > checkLifetime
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

func (n *usedNames) addName(location model.Location) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	previousLength := len(n.queue)
	isQueued := n.appendName(location, clock.Now()+usedNameDelay)
	if len(n.queue) > previousLength {
		n.addedCount++
		unstoredNameGauge.Inc()
	}
	return isQueued
}

func (n *usedNames) hasName(location model.Location) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	_, isQueued := n.members[location]
	return isQueued
}

func (n *usedNames) addDueName(location model.Location, dueTime time.Duration) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.appendName(location, dueTime)
}

// appendName requires n.mutex.
func (n *usedNames) appendName(location model.Location, dueTime time.Duration) bool {
	if _, isQueued := n.members[location]; isQueued || len(n.queue) >= maxUsedNameCount || n.getDrainTime() > maxDrainTime {
		return isQueued
	}
	if n.members == nil {
		n.members = map[model.Location]struct{}{}
	}
	n.members[location] = struct{}{}
	n.queue = append(n.queue, usedName{location, dueTime})
	return true
}

func (n *usedNames) takeDueName() (location model.Location, isDue bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if len(n.queue) == 0 || n.queue[0].dueTime > clock.Now()+slowdownFactor*n.getDrainTime() && len(n.queue) <= earlyUsedNameCount {
		return location, false
	}
	location, n.queue = n.queue[0].location, n.queue[1:]
	delete(n.members, location)
	return location, true
}

// getDrainTime requires n.mutex.
func (n *usedNames) getDrainTime() time.Duration {
	return n.checkDuration * time.Duration(len(n.queue)/usedNameConcurrency)
}

func (n *usedNames) recordDuration(duration time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.checkDuration += (duration - n.checkDuration) / usedNameConcurrency
}

func (s *Service) takeDueName() (location model.Location, isDue bool) {
	if location, isDue = s.overdueNames.takeDueName(); isDue {
		return location, true
	}
	return s.usedNames.takeDueName()
}

func (s *Service) checkUsedNames(ctx context.Context) {
	var workers errgroup.Group
	workers.SetLimit(usedNameConcurrency)
	for clock.Sleep(ctx, 200*time.Millisecond) == nil {
		for first, isDue := s.takeDueName(); isDue; first, isDue = s.takeDueName() {
			workers.Go(func() error {
				for location, isDue := first, true; isDue; location, isDue = s.takeDueName() {
					for engine.IgnoreStale(s.checkUsedName(ctx, location)) != nil {
						if clock.Sleep(ctx, time.Second) != nil {
							return nil
						}
						if s.usedNames.addName(location) {
							break
						}
					}
				}
				return nil
			})
		}
	}
	_ = workers.Wait()
}

func (s *Service) checkUsedName(ctx context.Context, location model.Location) error {
	defer func(startTime time.Duration) { s.usedNames.recordDuration(clock.Now() - startTime) }(clock.Now())
	if location.Name == "" {
		return s.checkListings(ctx, location.Directory)
	}
	if err := s.checkAllKeysOfName(ctx, location); err != nil {
		return err
	}
	directory, err := s.engine.GetCurrentDirectory(ctx, location.Directory)
	if err != nil {
		return err
	}
	repair := &engine.Repair{Engine: s.engine, ImportKeys: s.importScannedKeys, NeedsAudit: s.needsAudit}
	return repair.AuditKey(ctx, directory.GetKey(location.Name, model.KindFile))
}

// checkListings imports the differences of directory id, and of the subdirectories that have no key in the bucket.
func (s *Service) checkListings(ctx context.Context, id model.InodeID) error {
	// The scan rate does not apply, because the listings of hosts bound these requests.
	repair := &engine.Repair{
		Engine: s.engine, ImportKeys: s.importScannedKeys, NeedsAudit: s.needsAudit, RangeConcurrency: rangeConcurrency,
		Throttle: func(_ context.Context, itemCount int) error {
			scannedVersionCount.Add(float64(itemCount))
			return nil
		},
	}
	directories := []model.InodeID{id}
	for index := 0; index < min(len(directories), maxComparedDirectoryCount); index++ {
		emptied, err := s.checkListing(ctx, directories[index], repair)
		if engine.IgnoreStale(err) != nil {
			return err
		}
		directories = append(directories, emptied...)
	}
	return nil
}

// checkListing imports the differences of directory id. It returns the subdirectories that have no
// key in the bucket, which only a check of their own can remove.
func (s *Service) checkListing(ctx context.Context, id model.InodeID, repair *engine.Repair) ([]model.InodeID, error) {
	if err := s.ListDirectory(ctx, id, false); err != nil {
		return nil, err
	}
	if err := s.compareDirectory(ctx, id, repair); err != nil {
		return nil, err
	}
	return s.engine.ListKeylessSubdirectories(ctx, id)
}

// FlushUsedNames makes one attempt at each queued check, which the end of the process would drop. It takes at most flushTimeout.
func (s *Service) FlushUsedNames(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	s.usedNames.mutex.Lock()
	queue := s.usedNames.queue
	s.usedNames.mutex.Unlock()
	var workers errgroup.Group
	workers.SetLimit(usedNameConcurrency)
	for index := 0; index < len(queue) && ctx.Err() == nil && s.health.HasBucketContact(); index++ {
		workers.Go(func() error { return s.checkUsedName(ctx, queue[index].location) })
	}
	_ = workers.Wait() // The next lookup queues a failed check again.
}

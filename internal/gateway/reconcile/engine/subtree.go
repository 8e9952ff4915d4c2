package engine

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

const (
	subtreeConcurrency = 48
	checkpointInterval = 2 * time.Second
	// generationLifetime is far below the interval between generations of the key table.
	generationLifetime = time.Minute
	// maxSplitLength keeps the bound of a range below the key length limit.
	maxSplitLength = 512
)

// SubtreeImport is one import of a subtree. It lists each unlisted directory without a delimiter,
// in key ranges that split while there is spare concurrency.
type SubtreeImport struct {
	// RefreshDirectory, if not nil, compares a listed directory with the bucket. The import then trusts no earlier
	// listing.
	RefreshDirectory func(ctx context.Context, id model.InodeID) error
	// UsesDigests spares the refresh of each directory that a listing without a delimiter shows to be current.
	UsesDigests bool

	engine *Engine
	// spareWorkers bounds the goroutines of the import, other than the caller's.
	spareWorkers         *semaphore.Weighted
	keyCount, visitCount atomic.Uint64
	// digests is constant once Run has set it.
	digests prefixDigests

	mutex            sync.Mutex
	maxKeyLength     int
	generations      []uint64 // indexed by shard
	generationExpiry time.Duration
}

// NewSubtreeImport returns an import that has not started.
func (e *Engine) NewSubtreeImport() *SubtreeImport {
	return &SubtreeImport{
		engine: e, spareWorkers: semaphore.NewWeighted(int64(e.limitConcurrency(subtreeConcurrency) - 1)),
	}
}

// GetKeyCount returns the number of keys listed so far.
func (s *SubtreeImport) GetKeyCount() uint64 { return s.keyCount.Load() }

// GetStepCount returns a number that grows with each progress.
func (s *SubtreeImport) GetStepCount() uint64 { return s.keyCount.Load() + s.visitCount.Load() }

// Run returns once directory id has namespace.CoverageSubtree or no longer exists. It resumes from
// the checkpoints of an earlier import.
func (s *SubtreeImport) Run(ctx context.Context, id model.InodeID) error {
	if s.UsesDigests {
		directory, err := s.engine.GetCurrentDirectory(ctx, id)
		if err == nil && directory.Listed {
			s.digests, err = s.engine.listDigests(ctx, directory.Prefix)
		}
		if err != nil {
			return IgnoreStale(err)
		}
	}
	err := s.importDirectory(ctx, id)
	if err != nil || s.maxKeyLength == 0 {
		return err
	}
	// A rename can follow at once, before the lengths of the keys have come up through the directories.
	return s.engine.applyListings(ctx, 0, bucketsync.Listing{Directory: id, MaxKeyLength: s.maxKeyLength})
}

// recordPage counts a page whose longest key has maxKeyLength, even if it has no current object.
func (s *SubtreeImport) recordPage(keyCount uint64, maxKeyLength int) {
	s.keyCount.Add(keyCount)
	s.visitCount.Add(1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.maxKeyLength = max(s.maxKeyLength, maxKeyLength)
}

func (s *SubtreeImport) refreshIfDifferent(ctx context.Context, directory *namespace.Directory) error {
	if isCurrent, err := s.engine.matchesDigest(ctx, directory, s.digests); isCurrent || err != nil {
		return err
	}
	return s.RefreshDirectory(ctx, directory.ID)
}

func (s *SubtreeImport) importDirectory(ctx context.Context, id model.InodeID) error {
	directory, err := s.engine.GetCurrentDirectory(ctx, id)
	switch {
	case err != nil || directory.Covers(namespace.CoverageSubtree) && s.RefreshDirectory == nil:
		return IgnoreStale(err)
	case directory.Listed:
		if s.RefreshDirectory != nil {
			if err := s.refreshIfDifferent(ctx, directory); err != nil {
				return err
			}
		}
		if err = s.visitSubdirectories(ctx, id, s.importDirectory); directory.Covers(namespace.CoverageSubtree) {
			return err
		}
	default:
		if err = s.coverEvents(ctx, id); err == nil {
			err = s.importRanges(ctx, directory)
		}
	}
	if err != nil {
		return err
	}
	return s.engine.applyListings(ctx, 0, makeCompleteListing(id))
}

func makeCompleteListing(id model.InodeID) bucketsync.Listing {
	return bucketsync.Listing{Directory: id, Coverage: namespace.CoverageAll, IsLast: true}
}

// coverEvents makes the gateway import every later event below directory id.
func (s *SubtreeImport) coverEvents(ctx context.Context, id model.InodeID) error {
	directory, err := s.engine.getDirectory(ctx, id)
	if err != nil || directory.Covers(namespace.CoverageSubtree) {
		return IgnoreStale(err)
	}
	if err := s.engine.extendCoverage(ctx, directory,
		namespace.CoverageEvents|namespace.CoverageSubtreeEvents); err != nil {
		return err
	}
	return s.visitSubdirectories(ctx, id, s.coverEvents)
}

func (s *SubtreeImport) visitSubdirectories(
	ctx context.Context, id model.InodeID, visit func(context.Context, model.InodeID) error,
) error {
	return runGroup(ctx, func(ctx context.Context, group *errgroup.Group) error {
		for query := (bucketsync.SummaryQuery{Directory: id, Limit: 2000, OnlyDirectories: true}); ; {
			page, err := bucketsync.ListSummaries.Call(ctx, s.engine.Caller, id.Home(), &query)
			if err != nil {
				return err
			}
			for _, entry := range page.Entries {
				s.visitCount.Add(1)
				if s.spareWorkers.TryAcquire(1) {
					s.startWorker(group, func() error { return visit(ctx, entry.Stat.Inode) })
				} else if err := visit(ctx, entry.Stat.Inode); err != nil {
					return err
				}
			}
			if query.After = page.Next; query.After == "" {
				return nil
			}
		}
	})
}

// startWorker takes over one acquired unit of spareWorkers.
func (s *SubtreeImport) startWorker(group *errgroup.Group, run func() error) {
	group.Go(func() error {
		defer s.spareWorkers.Release(1)
		return run()
	})
}

// getGenerations returns a recent generation of the key table of each shard.
func (s *SubtreeImport) getGenerations(ctx context.Context) ([]uint64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now := s.engine.Clock.Now(); s.generations == nil || now >= s.generationExpiry {
		generations := make([]uint64, s.engine.Caller.ShardCount()+1)
		err := s.engine.runConcurrently(ctx, len(generations)-1, subtreeConcurrency,
			func(ctx context.Context, index int) (err error) {
				generations[index+1], err = s.engine.getGeneration(ctx, statemachine.ShardID(index+1))
				return err
			})
		if err != nil {
			return nil, err
		}
		s.generations, s.generationExpiry = generations, now+generationLifetime
	}
	return s.generations, nil
}

// rangeImport is the listing of every key below one directory.
type rangeImport struct {
	*SubtreeImport
	root *namespace.Directory

	mutex sync.Mutex
	// ranges holds the remainder of each unfinished range, by its last key.
	ranges map[string]bucketsync.KeyRange
	// spanning holds the directories whose keys are in several pages.
	spanning       map[model.InodeID]struct{}
	nextCheckpoint time.Duration
	hasCheckpoint  bool
}

func (s *SubtreeImport) importRanges(ctx context.Context, root *namespace.Directory) error {
	caller := s.engine.Caller
	checkpoint, err := bucketsync.GetCheckpoint.Call(ctx, caller, root.ID.Home(),
		&bucketsync.ImportCheckpoint{Directory: root.ID})
	if err != nil {
		return err
	}
	r := &rangeImport{
		SubtreeImport: s, root: root, ranges: map[string]bucketsync.KeyRange{}, spanning: map[model.InodeID]struct{}{},
		nextCheckpoint: s.engine.Clock.Now() + checkpointInterval, hasCheckpoint: len(checkpoint.Ranges) > 0,
	}
	if !r.hasCheckpoint {
		checkpoint.Ranges = []bucketsync.KeyRange{{Last: "\xff"}} // above every UTF-8 string
	}
	for _, keys := range checkpoint.Ranges {
		r.ranges[keys.Last] = keys
	}
	err = runGroup(ctx, func(ctx context.Context, group *errgroup.Group) error {
		for _, keys := range checkpoint.Ranges {
			if s.spareWorkers.TryAcquire(1) {
				s.startWorker(group, func() error { return r.importRange(ctx, group, keys) })
			} else if err := r.importRange(ctx, group, keys); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return r.finishImport(ctx)
}

func (r *rangeImport) finishImport(ctx context.Context) error {
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(r.spanning)), 1000) {
		listings := make([]bucketsync.Listing, len(ids))
		for index, id := range ids {
			listings[index] = makeCompleteListing(id)
		}
		if err := r.applyListingsByShard(ctx, listings, make([]uint64, r.engine.Caller.ShardCount()+1)); err != nil {
			return err
		}
		r.visitCount.Add(1)
	}
	if !r.hasCheckpoint {
		return nil
	}
	return r.saveCheckpoint(ctx, nil)
}

func (r *rangeImport) saveCheckpoint(ctx context.Context, ranges []bucketsync.KeyRange) error {
	_, err := bucketsync.SaveCheckpoint.Call(ctx, r.engine.Caller, r.root.ID.Home(),
		&bucketsync.ImportCheckpoint{Directory: r.root.ID, Ranges: ranges})
	return err
}

func (r *rangeImport) importRange(ctx context.Context, group *errgroup.Group, keys bucketsync.KeyRange) error {
	for {
		generations, err := r.getGenerations(ctx)
		if err != nil {
			return err
		}
		page, err := r.engine.Store.ListVersions(ctx, bucket.VersionsRequest{Prefix: r.root.Prefix, KeyMarker: keys.After})
		if err != nil {
			return err
		}
		covered := keys
		if page.IsTruncated && page.NextKeyMarker < keys.Last {
			covered.Last = page.NextKeyMarker
			if len(page.Versions) > 0 && r.spareWorkers.TryAcquire(1) {
				if keys, err = r.splitRange(ctx, group, keys, page.Versions[0].Key, covered.Last); err != nil {
					return err
				}
			}
		}
		if err := r.importPage(ctx, page, covered, generations); err != nil {
			return err
		}
		keys.After = covered.Last
		if err := r.recordProgress(ctx, keys); err != nil || keys.After == keys.Last {
			return err
		}
	}
}

// splitRange gives the upper part of keys to a new worker, and returns the lower part. It takes over
// one acquired unit of spareWorkers. The lower part ends with the keys that share the shortest
// possible prefix with last, so the ranges follow the actual distribution of keys. The page from
// first to last shows which prefixes are too long to fill a page.
func (r *rangeImport) splitRange(
	ctx context.Context, group *errgroup.Group, keys bucketsync.KeyRange, first, last string,
) (bucketsync.KeyRange, error) {
	lower := keys
	for length := len(r.root.Prefix) + 1; length < min(len(first), len(last), maxSplitLength) &&
		first[length-1] == last[length-1]; length++ {
		bound := last[:length] + string(utf8.MaxRune)
		if !utf8.RuneStart(last[length]) || bound >= lower.Last || bound <= last {
			continue
		}
		probe, err := r.engine.Store.ListVersions(ctx, bucket.VersionsRequest{
			Prefix: r.root.Prefix, KeyMarker: bound, Limit: 1,
		})
		if err != nil {
			r.spareWorkers.Release(1)
			return keys, err
		}
		r.visitCount.Add(1)
		upper := bucketsync.KeyRange{After: bound, Last: lower.Last}
		lower.Last = bound
		if len(probe.Versions) == 0 && probe.IsTruncated || len(probe.Versions) > 0 && probe.Versions[0].Key <= upper.Last {
			r.replaceRange(keys, lower, upper)
			r.startWorker(group, func() error { return r.importRange(ctx, group, upper) })
			return lower, nil
		}
	}
	r.replaceRange(keys, lower)
	r.spareWorkers.Release(1)
	return lower, nil
}

func (r *rangeImport) replaceRange(previous bucketsync.KeyRange, parts ...bucketsync.KeyRange) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.ranges, previous.Last)
	for _, part := range parts {
		if part.After != part.Last {
			r.ranges[part.Last] = part
		}
	}
}

func (r *rangeImport) recordProgress(ctx context.Context, remainder bucketsync.KeyRange) error {
	r.replaceRange(remainder, remainder)
	var ranges []bucketsync.KeyRange
	r.mutex.Lock()
	if now := r.engine.Clock.Now(); now >= r.nextCheckpoint {
		r.nextCheckpoint, r.hasCheckpoint = now+checkpointInterval, true
		ranges = slices.Collect(maps.Values(r.ranges))
	}
	r.mutex.Unlock()
	if len(ranges) == 0 {
		return nil
	}
	return r.saveCheckpoint(ctx, ranges)
}

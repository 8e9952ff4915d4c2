package reconcile

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// staleDirectoryInterval is far below the interval at which gateways report late directories.
const staleDirectoryInterval = 250 * time.Millisecond

// staleDirectory is the deepest existing directory of a prefix of health.DirectoryLags. There a host would miss the
// next name. id is 0 until the prefix has been resolved.
type staleDirectory struct {
	prefix string
	id     model.InodeID
}

// hasImportBacklog reports whether the imports of directory are too late, although the feed is not. It does not block.
func (s *Service) hasImportBacklog(directory model.InodeID) bool {
	stale := s.staleDirectories.Load()
	if stale == nil {
		return false
	}
	_, isStale := slices.BinarySearchFunc(*stale, staleDirectory{id: directory}, compareDirectoryIDs)
	return isStale
}

func compareDirectoryIDs(a, b staleDirectory) int { return cmp.Compare(a.id, b.id) }

// trackStaleDirectories runs until ctx ends. No lookup waits for it, since a prefix can lead through a stopped shard.
func (s *Service) trackStaleDirectories(ctx context.Context) {
	var stale []staleDirectory
	for clock.Sleep(ctx, staleDirectoryInterval) == nil {
		if len(stale) > 0 || s.health.Directories.IsAnyStale() {
			stale = s.resolveStalePrefixes(ctx, stale)
			s.staleDirectories.Store(new(stale))
		}
	}
}

// resolveStalePrefixes keeps the previous id of a prefix that it cannot resolve. isPathStale covers the paths through
// a shard that stays unavailable. The result is sorted by id.
func (s *Service) resolveStalePrefixes(ctx context.Context, previous []staleDirectory) []staleDirectory {
	ctx, cancel := context.WithTimeout(ctx, pathTimeout)
	defer cancel()
	prefixes := s.health.Directories.ListStalePrefixes()
	stale := make([]staleDirectory, len(prefixes))
	previousIDs := make(map[string]model.InodeID, len(previous))
	for _, directory := range previous {
		previousIDs[directory.prefix] = directory.id
	}
	var lookups sync.WaitGroup
	for index, prefix := range prefixes {
		lookups.Go(func() {
			id, _, err := s.engine.Resolver.Resolve(ctx, prefix)
			if err != nil {
				id = previousIDs[prefix]
			}
			stale[index] = staleDirectory{prefix, id}
		})
	}
	lookups.Wait()
	slices.SortFunc(stale, compareDirectoryIDs)
	return stale
}

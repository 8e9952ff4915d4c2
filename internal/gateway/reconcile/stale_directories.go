package reconcile

import (
	"context"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// staleDirectoryLifetime is far below the interval at which gateways report late directories.
const staleDirectoryLifetime = 100 * time.Millisecond

// staleDirectories caches the directories of health.DirectoryLags. It is safe for concurrent use.
type staleDirectories struct {
	mutex sync.Mutex
	// ids has the deepest existing directory of each prefix, in which a host would miss the first name of the rest.
	ids []model.InodeID
	// isComplete is false if a prefix could not be resolved.
	isComplete bool
	// expiry is on clock.Now.
	expiry time.Duration
}

// hasImportBacklog reports whether the imports of directory are too late, although the feed is not.
func (s *Service) hasImportBacklog(directory model.InodeID) bool {
	if !s.health.Directories.IsAnyStale() {
		return false
	}
	d := &s.staleDirectories
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if clock.Now() >= d.expiry {
		d.ids, d.isComplete = s.resolveStalePrefixes()
		d.expiry = clock.Now() + staleDirectoryLifetime
	}
	return !d.isComplete || slices.Contains(d.ids, directory)
}

func (s *Service) resolveStalePrefixes() (ids []model.InodeID, isComplete bool) {
	ctx, cancel := context.WithTimeout(context.Background(), pathTimeout)
	defer cancel()
	for _, prefix := range s.health.Directories.ListStalePrefixes() {
		id, _, err := s.engine.Resolver.Resolve(ctx, prefix)
		if err != nil {
			return nil, false
		}
		ids = append(ids, id)
	}
	return ids, true
}

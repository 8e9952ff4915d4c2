package reconcile

import (
	"context"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
)

// A program that stats the files of a listing in sequence, as `ls -l` does, would wait for one verification after
// another. So the second one in a sequence also verifies the entries that follow.

const (
	// maxSequentialGap is the number of entries that one step of a sequence can pass.
	maxSequentialGap = 32
	readAheadLength  = 256
	// maxReadPositionCount bounds the directories whose last verification a gateway remembers.
	maxReadPositionCount = 10_000
)

// readAhead follows the verification of the entry at location for a host. The lookups of the following entries repeat
// whatever fails here.
func (s *Service) readAhead(ctx context.Context, location model.Location) {
	previousName, hasPrevious := s.readPositions.GetIfPresent(location.Directory)
	s.readPositions.Set(location.Directory, location.Name)
	if !hasPrevious || previousName >= location.Name {
		return
	}
	query := &bucketsync.SummaryQuery{Directory: location.Directory, After: previousName}
	query.Limit = readAheadLength + maxSequentialGap
	passed, err := bucketsync.ListSummaries.Call(ctx, s.node, location.Directory.Home(), query)
	if err != nil {
		return
	}
	skippedCount := 0
	index := slices.IndexFunc(passed.Entries, func(entry bucketsync.EntrySummary) bool {
		if entry.DefersMetadata {
			skippedCount++
		}
		return entry.Location == location
	})
	if index >= 0 && skippedCount <= maxSequentialGap {
		_ = s.readAheads.Do(ctx, location.Directory, func() error {
			return s.engine.VerifyFollowingEntries(ctx, location, readAheadLength)
		})
	}
}

// VerifyEntries verifies those of the limit entries from first on that need it.
func (s *Service) VerifyEntries(ctx context.Context, first model.Location, limit int) error {
	// No name lies between this string and that of first, because UTF-8 has no byte 0xff.
	predecessor := append([]byte(first.Name), 0xff)
	predecessor[len(first.Name)-1]--
	first.Name = string(predecessor)
	return s.readAheads.Do(ctx, first.Directory, func() error {
		return s.engine.VerifyFollowingEntries(ctx, first, limit)
	})
}

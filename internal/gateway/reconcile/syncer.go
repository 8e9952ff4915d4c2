package reconcile

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const exportPollInterval = 5 * time.Millisecond

// CheckName returns once the entry at location reflects the bucket as of the call.
func (s *Service) CheckName(ctx context.Context, location model.Location) error {
	return s.fullNameChecks.Do(ctx, location, func() error {
		return s.recordCheck(location, func() error { return s.checkAllKeysOfName(ctx, location) })
	})
}

// checkAllKeysOfName also finds a name that has changed between a file and a directory, or whose directory has no key
// left.
func (s *Service) checkAllKeysOfName(ctx context.Context, location model.Location) error {
	entry, err := s.engine.GetSummary(ctx, location)
	if entry != nil && entry.Stat.Kind != model.KindDirectory && !entry.NeedsMetadata {
		return s.engine.CheckFileAndPrefix(ctx, location)
	}
	if err == nil {
		err = s.engine.CheckName(ctx, location)
	}
	if entry != nil && entry.DefersMetadata && err == nil {
		s.readAhead(ctx, location)
	} else if engine.IsUnverified(entry) { // The background import reports a key that keeps failing.
		s.engine.QueueImport(engine.KeyHints{Key: entry.Sync.Source.Key, Hints: engine.Hints{IsForced: true}})
	}
	// The first check of a name covers both kinds.
	if err != nil || entry == nil || entry.NeedsMetadata || location.Directory == model.RootParent {
		return err
	}
	isKeyless, err := s.engine.CheckDirectoryKeys(ctx, location)
	if err != nil || !isKeyless {
		return err
	}
	if err := s.checkListings(ctx, entry.Stat.Inode); err != nil {
		return err
	}
	if err := s.PruneSubdirectories(ctx, entry.Stat.Inode); err != nil { // An emptied one would keep its parent.
		return engine.IgnoreStale(err)
	}
	return s.removeIfEmpty(ctx, location.Directory, entry.Stat.Inode)
}

// CheckResolvedName compares the entry at location with its own key. The caller has just resolved prefix, which may be
// nil, to the directory.
func (s *Service) CheckResolvedName(ctx context.Context, location model.Location, prefix *string) error {
	return s.nameChecks.Do(ctx, location, func() error {
		return s.recordCheck(location, func() error { return s.engine.CheckResolvedName(ctx, location, prefix) })
	})
}

// ListDirectory returns once directory is listed. With refresh it compares it with the bucket again.
func (s *Service) ListDirectory(ctx context.Context, directory model.InodeID, refresh bool) error {
	var err error
	for isListed := false; !isListed && err == nil; {
		isListed, err = s.ListNextPage(ctx, directory)
	}
	if err != nil || !refresh {
		return err
	}
	return s.refreshes.Do(ctx, directory, func() error {
		s.engine.ComparedDirectories.AddDirectory(directory, s.bucket.GetTime())
		if err := s.engine.DropPrunedSubdirectories(ctx, directory); err != nil {
			return err
		}
		return s.compareDirectory(ctx, directory, &engine.Repair{
			Engine: s.engine, ImportKeys: s.importKeys, RangeConcurrency: rangeConcurrency,
		})
	})
}

// ListNextPage continues the first listing of directory by one page, unless it is listed.
func (s *Service) ListNextPage(ctx context.Context, directory model.InodeID) (isListed bool, _ error) {
	ctx = bucket.WithReadPriority(ctx, bucket.PriorityLookup) // A host can come to wait for the call of a scan.
	return s.listings.Do(ctx, directory, func(bool) (bool, error) { return s.engine.ListNextPage(ctx, directory) })
}

// ListUntilEntry returns once directory is listed, or is known to have an entry. That decides its removal.
func (s *Service) ListUntilEntry(ctx context.Context, directory model.InodeID) error {
	query := &namespace.DirectoryQuery{
		Origin:  namespace.Origin{NamesChecked: true},
		Request: protocol.ReadDirectoryRequest{Directory: directory, Limit: 1},
	}
	for {
		_, err := namespace.ScanDirectory.Call(ctx, s.node, directory.Home(), query)
		if !status.Is(err, status.Unlisted) {
			return err
		}
		_, err = s.ListNextPage(ctx, directory)
		if err != nil {
			return err
		}
	}
}

func (s *Service) compareDirectory(ctx context.Context, directory model.InodeID, repair *engine.Repair) error {
	if s.isFeedStaleFor(directory) {
		s.engine.ComparedDirectories.AddDirectory(directory, s.bucket.GetTime())
	}
	return s.recordCheck(model.Location{Directory: directory}, func() error {
		record, err := s.engine.GetCurrentDirectory(ctx, directory)
		if err != nil {
			return err
		}
		return repair.ComparePrefix(ctx, record.Prefix)
	})
}

// PreparePage imports the next keys of a directory's first listing or, once it is listed, the attributes that the
// page of request lacks.
func (s *Service) PreparePage(ctx context.Context, request *protocol.ReadDirectoryRequest) (isListed bool, _ error) {
	isListed, err := s.ListNextPage(ctx, request.Directory)
	if err != nil || !isListed {
		return false, err
	}
	query := bucketsync.SummaryQuery{Directory: request.Directory, After: request.After, Limit: int(request.Limit)}
	return true, s.pageFills.Do(ctx, query, func() error { return s.engine.FillPage(ctx, &query) })
}

// AwaitExport returns once every change of file that preceded the call is in the bucket, or the
// inode has no name.
func (s *Service) AwaitExport(ctx context.Context, file model.FileRef) error {
	// A caller that has seen the inode at this name must not find an older object under its key.
	awaitFormerName := func() error {
		if isDirectory := file.Inode.Home() != 0; isDirectory {
			return nil
		}
		return engine.IgnoreStale(s.AwaitName(ctx, &protocol.AwaitNameRequest{Location: file.Location}))
	}
	var change uint64
	for delay := exportPollInterval; ; delay = min(2*delay, maxRetryDelay) {
		entry, err := s.findInode(ctx, file)
		if entry == nil && err == nil {
			return awaitFormerName()
		}
		if entry == nil || entry.Unsaved {
			return err
		}
		if change == 0 {
			change = entry.Change
		}
		directory, err := s.engine.GetCurrentDirectory(ctx, entry.Location.Directory)
		if err == nil {
			key := directory.GetKey(entry.Location.Name, model.KindFile)
			if entry.Sync.HasExported(key, change) {
				if entry.Location != file.Location {
					return awaitFormerName()
				}
				return nil
			}
			if delay > exportPollInterval { // the mark or the result of the export is in transit
				err = clock.Sleep(ctx, delay)
			}
			if err == nil {
				err = s.exportNow(ctx, key)
			}
		}
		if engine.IgnoreStale(err) != nil {
			return ignoreSkippedKey(err)
		}
	}
}

func (s *Service) exportNow(ctx context.Context, key string) error {
	err := s.importKeys(ctx, []engine.KeyHints{{Key: key, Hints: engine.Hints{NeedsExport: true}}})
	if getStuckKeys(ctx).hasKey(key) {
		return errKeySkipped
	}
	return err
}

// findInode follows the renames of file, and returns its entry or nil. For a directory it returns its marker.
func (s *Service) findInode(ctx context.Context, file model.FileRef) (*bucketsync.EntrySummary, error) {
	if file.Inode.Home() != 0 {
		// While the key of the marker has a body, it stores that file, and the marker has no export to wait for.
		body, err := s.engine.GetSummary(ctx, model.Location{Directory: file.Inode, Name: keymap.EncodeFileName("")})
		if err != nil || body != nil && !body.Unsaved {
			return nil, err
		}
		return s.engine.GetSummary(ctx, model.Location{Directory: file.Inode})
	}
	for {
		entry, err := s.engine.GetSummary(ctx, file.Location)
		if err != nil || entry != nil && entry.Stat.Inode == file.Inode {
			return entry, err
		}
		query := &namespace.FileQuery{Origin: namespace.Origin{NamesChecked: true}, File: file}
		result, err := namespace.FindFile(ctx, s.node, query)
		if status.Is(err, status.NotFound) {
			return nil, nil
		}
		if err != nil {
			return nil, err
		}
		file.Location = result.Reply.Location
	}
}

package reconcile

import (
	"context"
	"fmt"
	"maps"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const syncConcurrency = 32

// checkPath checks each of names against the bucket, and returns the entry of the last one or nil.
func (s *Service) checkPath(ctx context.Context, names []string) (*bucketsync.EntrySummary, error) {
	ctx = context.WithValue(ctx, stuckKeysContextKey{}, nil) // Other callers share the result of CheckName.
	entry, err := s.engine.GetSummary(ctx, model.RootRef.Location)
	for _, name := range names {
		if entry != nil && entry.Stat.Kind == model.KindSymlink {
			return nil, status.Errorf(status.NotDirectory, "component %q of the path is a symlink", entry.Location.Name)
		}
		if entry == nil || entry.Stat.Kind != model.KindDirectory {
			return nil, err
		}
		location := model.Location{Directory: entry.Stat.Inode, Name: name}
		if err := s.CheckName(ctx, location); err != nil {
			return nil, engine.IgnoreStale(err)
		}
		entry, err = s.engine.GetSummary(ctx, location)
	}
	return entry, err
}

// PollPathImport starts or continues the import of the subtree at the path of names.
func (s *Service) PollPathImport(ctx context.Context, names []string) (*ImportProgress, error) {
	entry, err := s.checkPath(ctx, names)
	if err != nil {
		return nil, err
	}
	if entry == nil || entry.Stat.Kind != model.KindDirectory {
		return nil, status.Errorf(status.NotFound, "no key has the prefix %q", keymap.DecodePrefix(names))
	}
	return s.pollImport(ctx, entry.Stat.Inode)
}

// SyncPath returns once both sides have every change at or below the path of names that preceded the call,
// except those of the keys in its result. It does not wait for the keys in skipped.
func (s *Service) SyncPath(
	ctx context.Context, names []string, skipped map[string]string,
) (causeByStuckKey map[string]string, err error) {
	stuck := &stuckKeys{causeByKey: maps.Collect(maps.All(skipped))}
	err = s.syncPath(context.WithValue(ctx, stuckKeysContextKey{}, stuck), names)
	return stuck.causeByKey, err
}

func (s *Service) syncPath(ctx context.Context, names []string) error {
	entry, err := s.checkPath(ctx, names)
	switch {
	case entry == nil:
	case entry.Stat.Kind == model.KindDirectory:
		err = s.syncSubtree(ctx, entry.Stat.Inode)
	default:
		err = s.AwaitExport(ctx, model.FileRef{Location: entry.Location, Inode: entry.Stat.Inode})
	}
	prefix := keymap.DecodePrefix(names)
	if err == nil && entry == nil && prefix != "" { // The exports into a removed directory can be in flight.
		err = s.awaitMarks(ctx, prefix)
	}
	if err == nil && prefix != "" {
		err = s.newSyncRepair().AuditKey(ctx, prefix[:len(prefix)-1])
	}
	if err == nil {
		err = s.awaitDeletes(ctx, prefix)
	}
	if err != nil {
		return err
	}
	return s.awaitRetainedCopies(ctx, prefix)
}

// awaitRetainedCopies waits for the pending retained copies of the keys at and below the path of prefix.
func (s *Service) awaitRetainedCopies(ctx context.Context, prefix string) error {
	err := s.awaitMarks(ctx, keymap.RetainedPrefix+prefix)
	if err != nil || prefix == "" {
		return err
	}
	keys := keymap.MakeRetainedKeys(prefix[:len(prefix)-1], keymap.MaxKeyBytes-len(s.bucket.GetPrefix()))
	return s.awaitMarks(ctx, keys.ListingPrefix)
}

// newSyncRepair returns a repair that waits for its imports and audits.
func (s *Service) newSyncRepair() *engine.Repair {
	return &engine.Repair{
		Engine: s.engine, ImportKeys: s.importKeys, NeedsAudit: s.needsAudit, RangeConcurrency: rangeConcurrency,
	}
}

// RestorePrefix creates the implicit directories that are missing on the path to prefix.
func (s *Service) RestorePrefix(ctx context.Context, prefix string) error {
	return s.engine.RestorePrefix(ctx, prefix)
}

// AwaitName returns once the keys of request reflect every change that preceded the call.
func (s *Service) AwaitName(ctx context.Context, request *protocol.AwaitNameRequest) error {
	location := request.Location
	directory, err := s.engine.GetCurrentDirectory(ctx, location.Directory)
	if err != nil {
		return err
	}
	entry, err := s.engine.GetSummary(ctx, location)
	switch {
	case entry == nil:
	case request.IsDirectory && entry.Stat.Kind == model.KindDirectory:
		if err = statemachine.FlushOutbox(ctx, s.node, request.GetShard(), entry.Stat.Inode.Home()); err == nil {
			err = s.syncSubtree(ctx, entry.Stat.Inode)
		}
	default:
		err = s.AwaitExport(ctx, model.FileRef{Location: location, Inode: entry.Stat.Inode})
	}
	if err != nil {
		return err
	}
	if request.IsDirectory {
		err = s.awaitDeletes(ctx, directory.GetKey(location.Name, model.KindDirectory))
	} else {
		err = s.awaitDelete(ctx, directory.GetKey(location.Name, model.KindFile))
	}
	if err != nil || entry != nil {
		return err
	}
	return s.awaitMarkerIfEmpty(ctx, directory)
}

func (s *Service) syncSubtree(ctx context.Context, root model.InodeID) error {
	if err := s.ImportSubtree(ctx, root); err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(syncConcurrency)
	group.Go(func() error { return s.syncDirectory(groupContext, group, root) })
	if err := group.Wait(); err != nil {
		return err
	}
	directory, err := s.engine.GetCurrentDirectory(ctx, root)
	if err != nil {
		return engine.IgnoreStale(err)
	}
	return s.awaitMarks(ctx, directory.Prefix)
}

// syncDirectory imports the changed keys and exports the changed entries at and below directory id.
func (s *Service) syncDirectory(ctx context.Context, group *errgroup.Group, id model.InodeID) error {
	directory, err := s.engine.GetCurrentDirectory(ctx, id)
	if err == nil {
		err = s.ListDirectory(ctx, id, false)
	}
	if err == nil {
		err = s.compareDirectory(ctx, id, s.newSyncRepair())
	}
	if err == nil {
		err = s.AwaitExport(ctx, directory.GetRef())
	}
	if err == nil {
		err = s.awaitDirectoryAttributes(ctx, directory.GetRef())
	}
	for query := (bucketsync.SummaryQuery{Directory: id, Limit: 1000}); err == nil; {
		var page *bucketsync.EntrySummaries
		if page, err = bucketsync.ListSummaries.Call(ctx, s.node, id.Home(), &query); err != nil {
			return err
		}
		if len(page.Entries) == 0 && page.Next == "" {
			return engine.IgnoreStale(s.finishEmptyChecksUpward(ctx, directory))
		}
		for _, entry := range page.Entries {
			syncEntry := func() error {
				return s.AwaitExport(ctx, model.FileRef{Location: entry.Location, Inode: entry.Stat.Inode})
			}
			if entry.Stat.Kind == model.KindDirectory {
				syncEntry = func() error { return s.syncDirectory(ctx, group, entry.Stat.Inode) }
			} else if entry.Sync.HasExported(directory.GetKey(entry.Location.Name, model.KindFile), entry.Change) {
				continue
			}
			if !group.TryGo(syncEntry) {
				if err := syncEntry(); err != nil {
					return err
				}
			}
		}
		if query.After = page.Next; query.After == "" {
			return nil
		}
	}
	return engine.IgnoreStale(err)
}

// finishEmptyChecksUpward is finishEmptyCheck for an empty directory, and for each ancestor that its removal empties.
func (s *Service) finishEmptyChecksUpward(ctx context.Context, directory *namespace.Directory) error {
	for {
		parent := directory.Location.Directory
		if err := engine.IgnoreStale(s.finishEmptyCheck(ctx, directory)); err != nil || parent == model.RootDirectory ||
			parent == model.RootParent {
			return err
		}
		page, err := bucketsync.ListSummaries.Call(ctx, s.node, parent.Home(),
			&bucketsync.SummaryQuery{Directory: parent, Limit: 1})
		if err != nil || len(page.Entries) > 0 {
			return err
		}
		if directory, err = s.engine.GetCurrentDirectory(ctx, parent); err != nil {
			return err
		}
	}
}

// awaitDeletes waits for the deletion of each key that has no entry and is at or below the path of prefix.
// It imports the keys below prefix that have no base.
func (s *Service) awaitDeletes(ctx context.Context, prefix string) error {
	if prefix != "" {
		if err := s.awaitDelete(ctx, prefix[:len(prefix)-1]); err != nil {
			return err
		}
	}
	return s.engine.VisitKeys(ctx, prefix, syncConcurrency, func(ctx context.Context, key string) error {
		// A walk misses the new keys of an emptied directory that is pruned during it.
		if err := s.engine.ImportIfUnknown(ctx, key); err != nil {
			return err
		}
		return s.awaitDelete(ctx, key)
	})
}

func (s *Service) awaitDelete(ctx context.Context, key string) error {
	stuck, deadline := getStuckKeys(ctx), clock.Now()+furtherKeyTimeout
	for delay := exportPollInterval; ; delay = min(2*delay, maxRetryDelay) {
		if isOrphan, err := s.engine.IsOrphan(ctx, key); engine.IgnoreStale(err) != nil || err == nil && !isOrphan {
			return err
		}
		if stuck.hasAnyKey() && clock.Now() > deadline { // A key stays while the copy to its new name is stuck.
			stuck.addKeys([]failedKey{
				{
					KeyHints: engine.KeyHints{Key: key},
					cause:    fmt.Errorf("wait for the delete of key %q: its file can have moved to a stuck key", key),
				},
			})
		}
		if err := s.exportNow(ctx, key); err != nil {
			return ignoreSkippedKey(err)
		}
		if err := clock.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}

// GetPrefix returns the prefix of the current path of directory id.
func (s *Service) GetPrefix(ctx context.Context, id model.InodeID) (string, error) {
	directory, err := s.engine.GetCurrentDirectory(ctx, id)
	if err != nil {
		return "", err
	}
	return directory.Prefix, nil
}

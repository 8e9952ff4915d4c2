package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// probeKeyCount is how many keys below an absent name are checked for one that is not imported.
	probeKeyCount       = 16
	metadataConcurrency = 64
)

// Importer runs ImportKey for each of keys at the leader of its shard.
type Importer func(ctx context.Context, keys []KeyHints) error

func forceKey(key string) KeyHints {
	return KeyHints{key, Hints{IsForced: true}}
}

// CheckName returns once the entry at location reflects the bucket as of the call.
func (e *Engine) CheckName(ctx context.Context, location model.Location) error {
	directory, err := e.GetCurrentDirectory(ctx, location.Directory)
	if err != nil {
		return err
	}
	return e.checkNameIn(ctx, directory, location)
}

func (e *Engine) checkNameIn(ctx context.Context, directory *namespace.Directory, location model.Location) error {
	key := directory.GetKey(location.Name, model.KindFile)
	entry, err := e.GetSummary(ctx, location)
	switch {
	case err != nil || len(key) > directory.KeyLimit || IsReserved(key):
		return err
	case entry != nil && entry.Stat.Kind == model.KindDirectory:
		err = e.discoverDirectory(ctx, entry)
		if err != nil {
			return err
		}
		return e.fillMetadata(ctx, []bucketsync.EntrySummary{*entry})
	case entry != nil && entry.NeedsMetadata && (directory.Listed || entry.DefersMetadata):
		e.prefetchForReader(ctx, entry.Sync.Source)
		return e.checkFile(ctx, key, entry)
	case entry != nil && !entry.NeedsMetadata:
		return e.checkFile(ctx, key, entry)
	}
	if err := e.extendCoverage(ctx, directory, namespace.CoverageEvents); err != nil {
		return err
	}
	forced := forceKey(key)
	isOnlyDirectory := false
	switch {
	case keymap.IsAlias(location.Name) || len(key) == directory.KeyLimit:
	case !directory.Listed && e.canDiscover():
		isOnlyDirectory, err = e.discoverName(ctx, directory.ID, key, &forced.Hints)
	default:
		err = e.probeName(ctx, directory.ID, key, &forced.Hints)
	}
	if err != nil {
		return err
	}
	if isOnlyDirectory && entry == nil {
		return e.fillEntry(ctx, location)
	}
	reply, err := e.getRecord(ctx, key)
	if err == nil && reply.Record.Intent != nil {
		err = e.checkFile(ctx, key, &bucketsync.EntrySummary{})
	} else if err == nil {
		err = e.ImportKeys(ctx, []KeyHints{forced})
	}
	if err != nil {
		return err
	}
	return e.fillEntry(ctx, location)
}

func (e *Engine) fillEntry(ctx context.Context, location model.Location) error {
	entry, err := e.GetSummary(ctx, location)
	if entry == nil {
		return err
	}
	return e.fillMetadata(ctx, []bucketsync.EntrySummary{*entry})
}

// checkFile waits for the key's worker only if there is something to import, so that a long export
// or an unknown outcome does not delay an open.
func (e *Engine) checkFile(ctx context.Context, key string, entry *bucketsync.EntrySummary) error {
	newest, err := e.Store.HeadNewest(ctx, key)
	if err == nil {
		err = e.importLaterMarker(ctx, key, newest, entry.Sync.TargetCheck)
	}
	if err != nil {
		return err
	}
	current := newest.Object
	if source := entry.Sync.Source; source != nil && source.Key == key && isVersion(current, source) {
		if !entry.NeedsMetadata {
			return nil
		}
		return e.setMetadata(ctx, []bucketsync.EntrySummary{*entry}, []*bucket.Object{current})
	}
	isKnown, err := e.isKnownVersion(ctx, key, current)
	if err != nil {
		return err
	}
	if !isKnown {
		if err := e.ImportKeys(ctx, []KeyHints{forceKey(key)}); err != nil || !entry.NeedsMetadata {
			return err
		}
		return e.fillEntry(ctx, entry.Location)
	}
	return e.fillMetadata(ctx, []bucketsync.EntrySummary{*entry})
}

// isKnownVersion reports whether current, which is nil for an absent key, is the base of key or the result of its
// intent.
func (e *Engine) isKnownVersion(ctx context.Context, key string, current *bucket.Object) (bool, error) {
	reply, err := e.getRecord(ctx, key)
	if err != nil {
		return false, err
	}
	switch intent := reply.Record.Intent; {
	case isVersion(current, reply.Record.Base.MakeRef(key)):
		return true, nil
	case intent == nil:
	case intent.IsDelete():
		return current == nil, nil
	case current != nil && current.Refusal == nil:
		return e.isWriteOfIntent(ctx, current, intent)
	}
	return false, nil
}

// probeSubdirectory creates the subdirectory of parent with prefix, if the bucket has keys for it.
func (e *Engine) probeSubdirectory(ctx context.Context, parent model.InodeID, prefix string) error {
	keys, err := e.listFirstKeys(ctx, prefix, probeKeyCount)
	if len(keys) == 0 {
		return err
	}
	if id, err := e.addSubdirectory(ctx, parent, prefix, true); err != nil || id != 0 {
		return err
	}
	// The keys either await their deletion or have late events. Only the key table can tell.
	return e.ImportKeys(ctx, keys)
}

func (e *Engine) listFirstKeys(ctx context.Context, prefix string, limit int) ([]KeyHints, error) {
	if prefix == bucket.ReservedPrefix {
		return nil, nil
	}
	var keys []KeyHints
	err := e.visitObjectPages(ctx, bucket.ListRequest{Prefix: prefix, Limit: limit}, func(page *bucket.Page) bool {
		for index := range page.Versions {
			keys = append(keys, forceKey(page.Versions[index].Key))
		}
		return len(keys) == 0
	})
	return keys, err
}

// FillPage fetches the metadata that a listing left out, for one page of a directory.
func (e *Engine) FillPage(ctx context.Context, query *bucketsync.SummaryQuery) error {
	for filledCount, page := 0, *query; ; {
		summaries, err := bucketsync.ListSummaries.Call(ctx, e.Caller, page.Directory.Home(), &page)
		if err != nil {
			return err
		}
		filledCount, page.After = filledCount+len(summaries.Entries), summaries.Next
		listed := slices.DeleteFunc(summaries.Entries, func(entry bucketsync.EntrySummary) bool {
			return entry.DefersMetadata
		})
		if err := e.fillListedMetadata(ctx, listed); err != nil || page.After == "" || filledCount >= query.Limit {
			return err
		}
	}
}

// fillMetadata completes those of entries that need metadata. They are in one directory.
func (e *Engine) fillMetadata(ctx context.Context, entries []bucketsync.EntrySummary) error {
	return e.fillMetadataFrom(ctx, entries, e.headSource)
}

// fillListedMetadata is fillMetadata for a listing, which must not fail with one key. An entry whose
// HEAD fails stays unreadable, and its key is checked in the background, where it is reported if it keeps failing.
func (e *Engine) fillListedMetadata(ctx context.Context, entries []bucketsync.EntrySummary) error {
	return e.fillMetadataFrom(ctx, entries,
		func(ctx context.Context, entry *bucketsync.EntrySummary) (*bucket.Object, error) {
			object, err := e.headSource(ctx, entry)
			if failure, isFailure := errors.AsType[*bucket.Error](err); isFailure && status.Is(err, status.Unavailable) &&
				ctx.Err() == nil {
				e.QueueImport(forceKey(failure.Subject))
				return &bucket.Object{Refusal: err}, nil
			}
			return object, err
		})
}

func (e *Engine) fillMetadataFrom(
	ctx context.Context, entries []bucketsync.EntrySummary,
	head func(context.Context, *bucketsync.EntrySummary) (*bucket.Object, error),
) error {
	entries = slices.DeleteFunc(entries, func(entry bucketsync.EntrySummary) bool { return !entry.NeedsMetadata })
	objects := make([]*bucket.Object, len(entries))
	err := e.runConcurrently(ctx, len(entries), metadataConcurrency, func(ctx context.Context, index int) (err error) {
		objects[index], err = head(ctx, &entries[index])
		return err
	})
	if err != nil || len(entries) == 0 {
		return err
	}
	return e.setMetadata(ctx, entries, objects)
}

// headSource returns the object that stores the attributes of entry, or nil.
func (e *Engine) headSource(ctx context.Context, entry *bucketsync.EntrySummary) (*bucket.Object, error) {
	if entry.Stat.Kind == model.KindDirectory {
		directory, err := e.getDirectory(ctx, entry.Stat.Inode)
		if err != nil {
			return nil, IgnoreStale(err)
		}
		if !directory.Listed {
			marker, err := e.headUnlistedMarker(ctx, directory)
			if marker != nil { // a chmod must replace the marker, and so needs its version
				err = e.ImportKeys(ctx, []KeyHints{forceKey(marker.Key)})
			}
			return marker, err
		}
		if entry, err = e.GetSummary(ctx, model.Location{Directory: directory.ID}); entry == nil {
			return nil, err
		}
	}
	// The conflict copy of an object has no Source before its export.
	source := cmp.Or(entry.Sync.Source, entry.Sync.Replaced)
	if source == nil {
		return nil, nil
	}
	object, err := e.headListedObject(ctx, source.Key, source.Version)
	// Either a client has overwritten the version null, or a proxy has answered.
	if object != nil && !isVersion(object, source) {
		err = e.Store.ConfirmObject(ctx, object)
	}
	return object, err
}

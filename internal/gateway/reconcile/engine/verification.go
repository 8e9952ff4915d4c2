package engine

import (
	"context"
	"slices"
	"unicode/utf8"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// The verification of an entry sends the requests that its import from an event has omitted. It waits for no worker of
// a key. See namespace/unverified.go.

const (
	// minSharedListingCount is the least number of entries for which one listing replaces one for each of them.
	minSharedListingCount = 2
	// maxSharedListingPageCount bounds that listing, since the keys between the entries can have many versions.
	maxSharedListingPageCount = 4
)

// IsUnverified reports whether entry, which may be nil, needs a verification.
func IsUnverified(entry *bucketsync.EntrySummary) bool {
	return entry != nil && entry.Sync.IsUnverified(entry.NeedsMetadata)
}

// describeUnverified returns the metadata that verifies entry. object is its source, or nil if that no longer exists.
func (e *Engine) describeUnverified(
	ctx context.Context, entry *bucketsync.EntrySummary, object *bucket.Object,
) (namespace.Metadata, error) {
	verificationCount.Inc()
	source := entry.Sync.Source
	metadata := e.Defaults.makeMetadata(entry, object)
	if object != nil && object.Refusal != nil {
		metadata.IsUnreadable = true
		return metadata, nil
	}
	if object != nil {
		metadata.Writer = e.identifyWriter(ctx, object)
		if object.ETag != source.ETag || object.Size != source.Size {
			metadata.Object = &object.ObjectRef
		}
	}
	missing := metadata.Missing
	if !entry.Sync.HasUnreadPredecessor || object == nil {
		return metadata, nil
	}
	err := e.inheritFromPredecessors(ctx, &metadata, source)
	if err != nil || metadata.Missing == missing {
		return metadata, err
	}
	metadata.Skipped = &keytable.SkippedVersions{Mask: missing &^ metadata.Missing & protocol.SetPermissions}
	prefix, _ := keymap.SplitKey(source.Key)
	defaults, _, err := e.findDefaults(ctx, prefix, e.LookupName)
	_, stored := defaults.getAttributes(object)
	if err == nil && e.Permissions != nil && metadata.Attributes.IsExposedBy(stored) {
		err = e.Permissions.PutPermissionRecord(ctx, &object.ObjectRef, metadata.Kind, metadata.Attributes)
	}
	return metadata, err
}

// verifyFile verifies the entry at location, and reports whether it needed that.
func (e *Engine) verifyFile(ctx context.Context, location model.Location) (wasUnverified bool, err error) {
	entry, err := e.GetSummary(ctx, location)
	if !IsUnverified(entry) {
		return false, err
	}
	return true, e.fillMetadata(ctx, []bucketsync.EntrySummary{*entry})
}

// applyImportOverUnverified is applyImportWithPermissions, but verifies the entry that has refused request.
func (e *Engine) applyImportOverUnverified(
	ctx context.Context, state keyState, request *keytable.Import,
) (isAccepted bool, err error) {
	isAccepted, err = e.applyImportWithPermissions(ctx, state, request)
	if isAccepted || err != nil || request.Directory == 0 {
		return isAccepted, err
	}
	wasUnverified, err := e.verifyKey(ctx, request.Directory, state.Name)
	if err != nil || !wasUnverified {
		return false, err
	}
	return e.applyImportWithPermissions(ctx, state, request)
}

// verifyKey is verifyFile for the entry of key, which is in directory.
func (e *Engine) verifyKey(ctx context.Context, directory model.InodeID, key string) (wasUnverified bool, err error) {
	query := &bucketsync.KeyLocation{Directory: directory, Key: key}
	source, err := bucketsync.GetExportSource.Call(ctx, e.Caller, directory.Home(), query)
	if err != nil || !source.Sync.IsUnverified(source.NeedsMetadata) {
		return false, IgnoreStale(err)
	}
	_, err = e.verifyFile(ctx, source.File.Location)
	return true, err
}

// verifyAfterLateEvent verifies the entry of current if announced has a version below it that no import has read. That
// can have permissions to keep, and can expire before the entry's first use.
func (e *Engine) verifyAfterLateEvent(
	ctx context.Context, state keyState, current *bucket.Object, announced []model.VersionID,
) error {
	isUnread := func(version model.VersionID) bool { return !state.Record.Knows(version) }
	if !lacksPermissions(current) || !slices.ContainsFunc(announced, isUnread) {
		return nil
	}
	prefix, _ := keymap.SplitKey(state.Name)
	directory, err := e.findDirectory(ctx, prefix)
	if directory != 0 && err == nil {
		_, err = e.verifyKey(ctx, directory, state.Name)
	}
	return err
}

// VerifyFollowingEntries verifies those of the limit entries after location whose metadata a listing has deferred.
func (e *Engine) VerifyFollowingEntries(ctx context.Context, location model.Location, limit int) error {
	query := &bucketsync.SummaryQuery{Directory: location.Directory, After: location.Name, Limit: limit}
	page, err := bucketsync.ListSummaries.Call(ctx, e.Caller, location.Directory.Home(), query)
	if err != nil {
		return err
	}
	entries := slices.DeleteFunc(page.Entries, func(entry bucketsync.EntrySummary) bool {
		return !entry.DefersMetadata
	})
	_, err = e.markFirstVersions(ctx, entries)
	if err != nil {
		return err
	}
	return e.fillListedMetadata(ctx, entries)
}

// markFirstVersions clears Sync.HasUnreadPredecessor in each unverified element of entries, which are in one directory,
// if a listing shows that its source has replaced no object. It returns the metadata that stores this.
func (e *Engine) markFirstVersions(
	ctx context.Context, entries []bucketsync.EntrySummary,
) (marks []namespace.Metadata, err error) {
	entryByKey := map[string]*bucketsync.EntrySummary{}
	var firstKey, lastKey string
	for index := range entries {
		entry := &entries[index]
		if !IsUnverified(entry) || !entry.Sync.HasUnreadPredecessor {
			continue
		}
		key := entry.Sync.Source.Key
		if firstKey == "" || key < firstKey {
			firstKey = key
		}
		entryByKey[key], lastKey = entry, max(lastKey, key)
	}
	if len(entryByKey) < minSharedListingCount {
		return nil, nil
	}
	prefix, _ := keymap.SplitKey(firstKey)
	_, lastRuneBytes := utf8.DecodeLastRuneInString(firstKey)
	query := bucket.VersionsRequest{Prefix: prefix, Delimiter: "/", KeyMarker: firstKey[:len(firstKey)-lastRuneBytes]}
	for range maxSharedListingPageCount {
		page, err := e.Store.ListVersions(ctx, query)
		if err != nil {
			return nil, err
		}
		for index := range page.Versions {
			version := &page.Versions[index]
			entry := entryByKey[version.Key]
			if entry != nil && entry.Sync.Source.Version == version.Version && version.IsLatest &&
				isFirstVersion(page, index) {
				entry.Sync.HasUnreadPredecessor = false
				file := model.FileRef{Location: entry.Location, Inode: entry.Stat.Inode}
				mark := namespace.Metadata{File: file, Revision: entry.Stat.Revision, IsFirstVersion: true}
				marks = append(marks, mark)
			}
		}
		if !page.IsTruncated || page.NextKeyMarker >= lastKey {
			break
		}
		query.KeyMarker = page.NextKeyMarker
	}
	return marks, nil
}

// storeFirstVersions is markFirstVersions for entries that stay unverified.
func (e *Engine) storeFirstVersions(ctx context.Context, entries []bucketsync.EntrySummary) error {
	marks, err := e.markFirstVersions(ctx, entries)
	if len(marks) == 0 {
		return err
	}
	home := marks[0].File.Location.Directory.Home()
	_, err = bucketsync.SetMetadata.Call(ctx, e.Caller, home, &bucketsync.MetadataBatch{Entries: marks})
	return err
}

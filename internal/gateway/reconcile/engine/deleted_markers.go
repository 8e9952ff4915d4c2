package engine

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/version"
)

// A directory keeps the permissions of a deleted marker for as long as it has a key. A cluster that first reads it
// after that delete takes them from the version history. See journal/bugs/deleted-marker-opened-its-directory.md.

// Continuity says whether a prefix has had a key ever since some time.
type Continuity uint8

// The values of Continuity.
const (
	// ContinuityUnproven means that the first page of versions leaves a time without a key.
	ContinuityUnproven Continuity = iota
	// ContinuityUnordered means that a key began at the very time at which the last one ended.
	ContinuityUnordered
	ContinuityProven
)

// keyLifetime is the time from a write to the next delete of its key, in Unix nanoseconds.
type keyLifetime struct{ start, end int64 }

// FindContinuity ignores the marker of prefix. since is a time of the store's clock.
func (e *Engine) FindContinuity(ctx context.Context, prefix string, since time.Time) (Continuity, error) {
	page, err := e.Store.ListVersions(ctx, bucket.VersionsRequest{Prefix: prefix, KeyMarker: prefix})
	if err != nil {
		return ContinuityUnproven, err
	}
	return deriveContinuity(listLifetimes(page), since.UnixNano()), nil
}

// FindPrefixStart returns since when the keys below prefix have left no gap before moment, which is the latest result.
// Unless isComplete is set, further keys can be older.
func (e *Engine) FindPrefixStart(
	ctx context.Context, prefix string, moment time.Time,
) (_ time.Time, isComplete bool, _ error) {
	page, err := e.Store.ListVersions(ctx, bucket.VersionsRequest{Prefix: prefix, KeyMarker: prefix})
	if err != nil {
		return moment, false, err
	}
	return time.Unix(0, findContinuousStart(listLifetimes(page), moment.UnixNano())), !page.IsTruncated, nil
}

func listLifetimes(page *bucket.Page) (lifetimes []keyLifetime) {
	var end int64
	for index, listed := range page.Versions { // Those of one key are newest first.
		if index == 0 || listed.Key != page.Versions[index-1].Key {
			end = math.MaxInt64
		}
		if listed.IsDeleteMarker {
			end = listed.LastModified.UnixNano()
		} else {
			lifetimes = append(lifetimes, keyLifetime{listed.LastModified.UnixNano(), end})
		}
	}
	return lifetimes
}

// findContinuousStart returns the earliest time since which lifetimes leave no gap before startTime.
func findContinuousStart(lifetimes []keyLifetime, startTime int64) int64 {
	slices.SortFunc(lifetimes, func(a, b keyLifetime) int { return cmp.Compare(b.end, a.end) })
	for _, lifetime := range lifetimes {
		if lifetime.end >= startTime {
			startTime = min(startTime, lifetime.start)
		}
	}
	return startTime
}

func deriveContinuity(lifetimes []keyLifetime, coveredTime int64) Continuity {
	continuity := ContinuityProven
	for coveredTime < math.MaxInt64 {
		provenEnd, unorderedEnd := coveredTime, coveredTime
		for _, lifetime := range lifetimes {
			if lifetime.start < coveredTime {
				provenEnd = max(provenEnd, lifetime.end)
			} else if lifetime.start == coveredTime {
				unorderedEnd = max(unorderedEnd, lifetime.end)
			}
		}
		switch {
		case provenEnd > coveredTime:
			coveredTime = provenEnd
		case unorderedEnd > coveredTime:
			coveredTime, continuity = unorderedEnd, ContinuityUnordered
		default:
			return ContinuityUnproven
		}
	}
	return continuity
}

// findDeletedMarker returns the last marker of prefix, if that is deleted and the directory can have outlived it.
// Otherwise it returns nil.
func (e *Engine) findDeletedMarker(ctx context.Context, prefix string) (*bucket.Object, Continuity, error) {
	var deleteTime time.Time
	var last model.VersionID
	err := e.Store.ScanHistory(ctx, prefix, func(listed *bucket.Version) bool {
		if listed.IsDeleteMarker {
			deleteTime = listed.LastModified
		} else {
			last = listed.Version
		}
		return listed.IsDeleteMarker
	})
	if err != nil || last == "" || deleteTime.IsZero() {
		return nil, ContinuityUnproven, err
	}
	continuity, err := e.FindContinuity(ctx, prefix, deleteTime)
	if continuity == ContinuityUnproven {
		return nil, continuity, err
	}
	marker, err := e.headListedObject(ctx, prefix, last)
	if marker == nil || !isMarker(marker) {
		return nil, ContinuityUnproven, err
	}
	return marker, continuity, nil
}

// FindDeletedPermissions returns those that the directory at prefix has kept from a deleted marker, or nil. inherited
// are those that it has otherwise. If the bucket does not tell which apply, the result exposes neither, and
// isProven is false.
func (e *Engine) FindDeletedPermissions(
	ctx context.Context, prefix string, inherited model.Attributes,
) (_ *model.Attributes, isProven bool, _ error) {
	marker, continuity, err := e.findDeletedMarker(ctx, prefix)
	if marker == nil {
		return nil, false, err
	}
	if marker.Refusal != nil {
		return &model.Attributes{Mode: 0o700}, false, nil
	}
	metadata, err := e.readMarkerAttributes(ctx, marker, Defaults{Directory: inherited})
	if err != nil || metadata.Missing&protocol.SetPermissions == protocol.SetPermissions {
		return nil, false, err
	}
	if continuity == ContinuityProven {
		return new(metadata.Attributes.GetPermissions()), true, nil
	}
	if !metadata.Attributes.IsExposedBy(inherited) {
		return nil, false, nil
	}
	return new(inherited.Intersect(metadata.Attributes)), false, nil
}

// applyDeletedMarker completes metadata, which belongs to directory.
func (e *Engine) applyDeletedMarker(
	ctx context.Context, directory *namespace.Directory, metadata *namespace.Metadata,
) error {
	// The versions at the prefix of a renamed directory are those of another one.
	if !directory.HasDeletedMarker || directory.RenameCount > 0 ||
		metadata.Missing&protocol.SetPermissions != protocol.SetPermissions {
		return nil
	}
	permissions, _, err := e.FindDeletedPermissions(ctx, directory.Prefix, metadata.Attributes)
	if permissions != nil {
		supplyPermissions(metadata, protocol.SetPermissions, permissions)
	}
	return err
}

// isMisledByDeletedMarker reports whether a new cluster would give the directory at prefix other permissions than
// inherited. The move or the removal of a directory deletes its marker, although an upload can have arrived meanwhile.
func (e *Engine) isMisledByDeletedMarker(ctx context.Context, prefix string, inherited model.Attributes) (bool, error) {
	if e.Permissions == nil {
		return false, nil
	}
	permissions, _, err := e.FindDeletedPermissions(ctx, prefix, inherited)
	return permissions != nil && *permissions != inherited.GetPermissions(), err
}

// supersedeDeletedMarker schedules a marker for the new directory id, unless its first read is still to come.
func (e *Engine) supersedeDeletedMarker(ctx context.Context, id model.InodeID) error {
	directory, err := e.getDirectory(ctx, id)
	if err != nil {
		return err
	}
	entry, err := e.GetSummary(ctx, directory.Location)
	if entry == nil || entry.Stat.Inode != id || entry.NeedsMetadata ||
		entry.Stat.PermissionSource != model.PermissionsInherited {
		return err
	}
	request := &namespace.Metadata{File: directory.GetRef(), Revision: entry.Stat.Revision}
	_, err = namespace.ExportPermissions.Call(ctx, e.Caller, directory.Location.Directory.Home(), request)
	return err
}

// headUnlistedMarker returns the marker of directory, or nil. It records a deleted one, as a listing does.
func (e *Engine) headUnlistedMarker(ctx context.Context, directory *namespace.Directory) (*bucket.Object, error) {
	newest, err := e.Store.HeadNewest(ctx, directory.Prefix)
	if newest.Object == nil && newest.ID != "" && !directory.HasDeletedMarker && e.Permissions != nil &&
		version.GetActive() >= 5 {
		err = e.applyListings(ctx, 0, bucketsync.Listing{Directory: directory.ID, HasDeletedMarker: true})
	}
	return newest.Object, err
}

// isDeletedMarker reports whether listed is the current delete marker of the key of a directory.
func isDeletedMarker(listed *bucket.Version) bool {
	return listed.IsLatest && listed.IsDeleteMarker && strings.HasSuffix(listed.Key, "/")
}

// readDeletedHistory is readStoredHistory for a directory entry without an exported marker.
func (e *Engine) readDeletedHistory(ctx context.Context, entry *bucketsync.EntrySummary) (permissionHistory, error) {
	directory, err := e.getDirectory(ctx, entry.Stat.Inode)
	if err != nil || !directory.HasDeletedMarker || directory.RenameCount > 0 {
		return permissionHistory{}, IgnoreStale(err)
	}
	permissions := entry.Stat.Attributes.GetPermissions()
	key := storedHistoryKey{marker: versionKey{key: directory.Prefix}, permissions: permissions, inode: directory.ID}
	if e.storedHistories != nil {
		if history, isCached := e.storedHistories.GetIfPresent(key); isCached {
			return history, nil
		}
	}
	var markers []*bucket.Object
	marker, continuity, err := e.findDeletedMarker(ctx, directory.Prefix)
	if continuity == ContinuityProven {
		markers, err = e.headMarkersSinceExport(ctx, versionKey{marker.Key, marker.Version})
	}
	history := deriveHistory(markers, permissions)
	if e.storedHistories != nil && err == nil {
		e.storedHistories.Set(key, history)
	}
	return history, err
}

package engine

import (
	"cmp"
	"context"
	"fmt"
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

// The bucket has the former permissions of a directory too, so a new cluster lets an old object inherit what the last
// one did. The export of a marker lists them, and the versions of the marker show the changes of object clients.
// See journal/bugs/new-cluster-opened-unread-objects.md.

const (
	// RootKey has the permissions of the root directory, which has no marker.
	RootKey = bucket.ReservedPrefix + "root"
	// FormerPermissionsMetadataName is an item of user metadata with a comma-separated list in formerPermissionsFormat.
	FormerPermissionsMetadataName = "duplexfs-former-permissions"
	// formerPermissionsFormat has the owner, the group, the mode and the end in Unix seconds.
	formerPermissionsFormat = "%d:%d:%o:%d"
	// maxClientMarkerCount bounds the HEAD requests for the consecutive markers of object clients.
	maxClientMarkerCount  = 64
	storedHistoryCapacity = 100_000
)

// storedHistoryKey identifies a version of a marker, or a state of the root directory.
type storedHistoryKey struct {
	marker      versionKey
	permissions model.Attributes
	changeCount int
	// inode is that of a directory whose marker is deleted.
	inode model.InodeID
}

// parseFormerPermissions skips malformed elements, since an object client can write the item.
func parseFormerPermissions(object *bucket.Object) (list []namespace.FormerPermissions) {
	for element := range strings.SplitSeq(object.Metadata.User[FormerPermissionsMetadataName], ",") {
		var attributes model.Attributes
		var seconds uint32
		_, err := fmt.Sscanf(element, formerPermissionsFormat, &attributes.UID, &attributes.GID, &attributes.Mode, &seconds)
		if err == nil {
			attributes.Mode &= 0o7777
			list = namespace.AppendFormerPermissions(list,
				namespace.FormerPermissions{Attributes: attributes, EndTime: int64(seconds) * int64(time.Second)})
		}
	}
	return list
}

// FormatFormerPermissions returns the item for the next marker of the directory entry, or for RootKey.
func (e *Engine) FormatFormerPermissions(ctx context.Context, entry *bucketsync.EntrySummary) (string, error) {
	if version.GetActive() < 5 {
		return "", nil
	}
	history, err := e.readDirectoryHistory(ctx, entry)
	return FormatPermissionList(history.intervals), err
}

// FormatPermissionList returns the value of FormerPermissionsMetadataName.
func FormatPermissionList(list []namespace.FormerPermissions) string {
	var elements []string
	for _, former := range list {
		attributes := former.Attributes
		elements = append(elements, fmt.Sprintf(formerPermissionsFormat, attributes.UID, attributes.GID, attributes.Mode,
			former.EndTime/int64(time.Second)))
	}
	return strings.Join(elements, ",")
}

// prepareMarkerExport precedes the export of source, a marker with permissions, to key, and returns its item.
func (e *Engine) prepareMarkerExport(
	ctx context.Context, key string, source *namespace.ExportSource,
) (string, error) {
	if origin := source.Sync.Source; origin != nil && origin.Key != key { // A move gives each key a new time.
		return "", nil
	}
	directory, err := e.getDirectory(ctx, source.File.Location.Directory)
	if err != nil {
		return "", IgnoreStale(err)
	}
	entry, err := e.GetSummary(ctx, directory.Location)
	if entry == nil || entry.Stat.Inode != directory.ID {
		return "", IgnoreStale(err)
	}
	if entry.Stat.PermissionSource == model.PermissionsInherited && version.GetActive() >= 5 {
		// A new cluster lets new keys inherit from this marker, and so must this one.
		request := &namespace.Metadata{File: directory.GetRef(), Revision: entry.Stat.Revision}
		_, err = namespace.ExportPermissions.Call(ctx, e.Caller, directory.Location.Directory.Home(), request)
	}
	if err != nil {
		return "", err
	}
	return e.FormatFormerPermissions(ctx, entry)
}

// readDirectoryHistory merges the former permissions that the bucket has for the directory entry with those of entry.
func (e *Engine) readDirectoryHistory(ctx context.Context, entry *bucketsync.EntrySummary) (permissionHistory, error) {
	history, err := e.readStoredHistory(ctx, entry)
	own := entry.Sync.FormerPermissions
	isStored := len(own) > 0 && !history.isEmpty() && history.getEndTime() >= own[0].EndTime
	if err == nil && len(own) > 0 && own[0].WasInherited && !isStored {
		history.intervals, err = e.readAncestorHistory(ctx, entry, own[0].EndTime)
	}
	history.intervals = MergeFormerPermissions(history.intervals, own)
	return history, err
}

// readAncestorHistory returns what the keys in the directory entry have inherited until endTime, before which it had no
// permissions of its own. The result is empty if a rename can have given it other ancestors.
func (e *Engine) readAncestorHistory(
	ctx context.Context, entry *bucketsync.EntrySummary, endTime int64,
) ([]namespace.FormerPermissions, error) {
	directory, err := e.getDirectory(ctx, entry.Stat.Inode)
	if err != nil || directory.RenameCount > 0 {
		return nil, IgnoreStale(err)
	}
	resolved, err := e.findDirectory(ctx, directory.Prefix)
	if resolved != directory.ID {
		return nil, IgnoreStale(err)
	}
	parent := getParentPrefix(directory.Prefix)
	defaults, isFinal, err := e.findDefaults(ctx, parent, e.lookupAfterFirstRead)
	if err != nil || !isFinal {
		return nil, err
	}
	history, err := e.readPermissionHistory(ctx, parent)
	var intervals []namespace.FormerPermissions
	for _, former := range history.intervals {
		former.EndTime, former.WasInherited = min(former.EndTime, endTime), false
		intervals = namespace.AppendFormerPermissions(intervals, former)
	}
	last := namespace.FormerPermissions{Attributes: defaults.Directory, EndTime: endTime}
	return namespace.AppendFormerPermissions(intervals, last), err
}

// MergeFormerPermissions changes neither list.
func MergeFormerPermissions(first, second []namespace.FormerPermissions) (merged []namespace.FormerPermissions) {
	all := slices.Concat(first, second)
	slices.SortStableFunc(all, func(a, b namespace.FormerPermissions) int { return cmp.Compare(a.EndTime, b.EndTime) })
	for _, former := range all {
		merged = namespace.AppendFormerPermissions(merged, former)
	}
	return merged
}

// readStoredHistory makes no request for a directory whose only marker this cluster has written.
func (e *Engine) readStoredHistory(ctx context.Context, entry *bucketsync.EntrySummary) (permissionHistory, error) {
	key := storedHistoryKey{
		marker: versionKey{key: RootKey}, permissions: entry.Stat.Attributes.GetPermissions(),
		changeCount: len(entry.Sync.FormerPermissions),
	}
	if entry.Stat.Inode != model.RootDirectory {
		marker, err := e.GetSummary(ctx, model.Location{Directory: entry.Stat.Inode})
		if err == nil && (marker == nil || marker.Sync.Source == nil) {
			return e.readDeletedHistory(ctx, entry)
		}
		if marker == nil || marker.Change == 1 && marker.Sync.Host != "" {
			return permissionHistory{}, IgnoreStale(err)
		}
		key = storedHistoryKey{marker: versionKey{marker.Sync.Source.Key, marker.Sync.Source.Version}}
	}
	isCacheable := e.storedHistories != nil && key.marker.version != bucket.NullVersion
	if isCacheable {
		history, isCached := e.storedHistories.GetIfPresent(key)
		if isCached {
			return history, nil
		}
	}
	markers, err := e.headMarkersSinceExport(ctx, key.marker)
	history := deriveHistory(markers, entry.Stat.Attributes)
	if isCacheable && err == nil {
		e.storedHistories.Set(key, history)
	}
	return history, err
}

// headMarkersSinceExport returns newest and the readable versions below it, down to the first that a gateway wrote.
func (e *Engine) headMarkersSinceExport(ctx context.Context, newest versionKey) (markers []*bucket.Object, _ error) {
	versions := []model.VersionID{newest.version}
	isOwn := e.HasCreatedVersion != nil && e.HasCreatedVersion(newest.key, newest.version)
	if !isOwn && newest.key != RootKey && newest.version != bucket.NullVersion {
		object := &model.ObjectRef{Key: newest.key, Version: newest.version}
		predecessors, err := e.listPredecessors(ctx, object, "", nil, maxClientMarkerCount)
		if err != nil {
			return nil, err
		}
		versions = append(versions, predecessors.versions...)
	}
	for index, id := range versions {
		marker, err := e.headListedObject(ctx, newest.key, id)
		if err != nil {
			return nil, err
		}
		if marker == nil || marker.Refusal != nil {
			continue
		}
		markers = append(markers, marker)
		// A client can pass on the metadata of an export, which then names another predecessor than its own.
		exportID, replaced := parseExportMetadata(marker)
		if exportID != "" && index+1 < len(versions) && replaced == versions[index+1] {
			break
		}
	}
	return markers, nil
}

// deriveHistory takes the result of headMarkersSinceExport. current supplies the permissions that no marker states.
// The marker of a client restricts the objects that precede it, and opens none. Its first one applies to all of them.
func deriveHistory(markers []*bucket.Object, current model.Attributes) (history permissionHistory) {
	var previous *model.Attributes
	var firstClientTime int64
	for _, marker := range slices.Backward(markers) {
		if marker.Metadata.FindMissingAttributes()&protocol.SetPermissions == protocol.SetPermissions {
			continue
		}
		_, attributes := marker.GetAttributes(*cmp.Or(previous, &current))
		attributes = attributes.GetPermissions()
		writeTime := marker.LastModified.Truncate(time.Second).UnixNano()
		exportID, _ := parseExportMetadata(marker)
		switch {
		case previous == nil:
			history = permissionHistory{parseFormerPermissions(marker), marker.IsReplica}
			if exportID == "" && len(history.intervals) == 0 {
				firstClientTime = writeTime
			}
		case attributes != *previous:
			history.intervals = namespace.AppendFormerPermissions(history.intervals,
				namespace.FormerPermissions{Attributes: *previous, EndTime: writeTime})
			for index := range history.intervals {
				history.intervals[index].Attributes.RestrictMode(attributes)
			}
		}
		previous = &attributes
	}
	if firstClientTime != 0 && len(history.intervals) > 0 { // An operator can correct the marker of an existing prefix.
		history.intervals = slices.Insert(history.intervals, 0,
			namespace.FormerPermissions{Attributes: *previous, EndTime: firstClientTime})
	}
	return history
}

// recordDeletedMarker precedes the import of the delete of key.
func (e *Engine) recordDeletedMarker(ctx context.Context, key string) error {
	if e.RecordDeletedMarker == nil {
		return nil
	}
	return e.RecordDeletedMarker(ctx, key, func() (model.Attributes, error) {
		defaults, _, err := e.findDefaults(ctx, key, e.LookupName)
		return defaults.Directory, err
	})
}

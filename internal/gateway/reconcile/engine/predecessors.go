package engine

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// An object write without permissions keeps those of the file that it replaces. If no gateway has
// read that file's, they are in the version history.

const (
	// maxPredecessorCount bounds the HEAD requests for the first stat of one key, which has a timeout.
	maxPredecessorCount       = 4096
	predecessorConcurrency    = 128
	maxPredecessorBatchLength = 1024
)

// isFirstVersion reports whether page proves that its version at index replaced no object.
func isFirstVersion(page *bucket.Page, index int) bool {
	if index+1 == len(page.Versions) {
		return !page.IsTruncated || page.NextKeyMarker > page.Versions[index].Key
	}
	return page.Versions[index+1].Key != page.Versions[index].Key || page.Versions[index+1].IsDeleteMarker
}

// probeName creates the subdirectory of parent that has the name of key, if the bucket has keys for it.
// It sets the Hints.FirstVersion of key. For a file, one request usually answers both.
func (e *Engine) probeName(ctx context.Context, parent model.InodeID, key string, hints *Hints) error {
	page, err := e.Store.ListVersions(ctx, bucket.VersionsRequest{Prefix: key, Delimiter: "/", Limit: probeKeyCount})
	if err != nil {
		return err
	}
	describeOwnKey(page, key, hints)
	if prefix := key + "/"; slices.Contains(page.Prefixes, prefix) || page.IsTruncated && page.NextKeyMarker < key+"0" {
		err = e.probeSubdirectory(ctx, parent, prefix)
	}
	return err
}

// describeOwnKey completes hints from page, which lists the keys that start with key. It reports whether key is one.
func describeOwnKey(page *bucket.Page, key string, hints *Hints) bool {
	if len(page.Versions) == 0 || page.Versions[0].Key != key {
		return false
	}
	hints.ListedETag = page.Versions[0].ETag
	if isFirstVersion(page, 0) {
		hints.FirstVersion = page.Versions[0].Version
	}
	return true
}

// inheritFromPredecessors takes the permissions that object lacks from the versions that it has replaced.
// Those that only a version beyond maxPredecessorCount could supply fail closed: owner 0, group 0 and mode 0.
func (e *Engine) inheritFromPredecessors(
	ctx context.Context, metadata *namespace.Metadata, object *model.ObjectRef,
) error {
	if metadata.Missing&protocol.SetPermissions == 0 {
		return nil
	}
	predecessors, err := e.listPredecessors(ctx, object, "", nil, maxPredecessorCount)
	if err != nil || len(predecessors.versions) == 0 {
		return err
	}
	newest, err := e.headListedObject(ctx, object.Key, object.Version)
	if err != nil {
		return err
	}
	return e.inheritFromVersions(ctx, metadata, &permissionSearch{
		key: object.Key, newest: newest, versions: predecessors.versions,
		maxCount: maxPredecessorCount, firstBatchLength: 1,
		headVersion: func(ctx context.Context, version model.VersionID) (*bucket.Object, error) {
			return e.headListedObject(ctx, object.Key, version)
		},
	})
}

// permissionSearch has the newest predecessors of newest at key. newest is nil if it no longer exists.
type permissionSearch struct {
	key      string
	newest   *bucket.Object
	versions []model.VersionID
	// isPartial means that the file has older versions.
	isPartial bool
	// maxCount replaces maxPredecessorCount. firstBatchLength versions are read together.
	maxCount, firstBatchLength int
	headVersion                func(context.Context, model.VersionID) (*bucket.Object, error)
}

// inheritFromVersions is inheritFromPredecessors for the versions of search.
func (e *Engine) inheritFromVersions(
	ctx context.Context, metadata *namespace.Metadata, search *permissionSearch,
) error {
	missing, versions := metadata.Missing&protocol.SetPermissions, search.versions
	var boundary HistoryBoundary
	boundary.AddVersion(search.newest)
	// Each batch is about four times as long as the last, so a recent version with permissions costs few requests.
	for start, end := 0, 0; end < len(versions); start = end {
		if start == search.maxCount {
			slog.Warn("object has too many versions without permissions, so its mode is restricted",
				"key", search.key, "version_count", start)
			supplyPermissions(metadata, missing, &model.Attributes{})
			break
		}
		end = min(4*start+search.firstBatchLength, start+maxPredecessorBatchLength, len(versions), search.maxCount)
		predecessors := make([]*bucket.Object, end-start)
		if err := e.runConcurrently(ctx, len(predecessors), predecessorConcurrency,
			func(ctx context.Context, index int) (err error) {
				predecessors[index], err = search.headVersion(ctx, versions[start+index])
				return err
			}); err != nil {
			return err
		}
		if index := slices.IndexFunc(predecessors, boundary.AddVersion); index >= 0 {
			predecessors, versions = predecessors[:index], nil
		}
		for index, predecessor := range predecessors {
			predecessor, err := e.removeRepeatedPermissions(ctx, search, start+index, predecessor)
			if err != nil {
				return err
			}
			missing = e.copyPermissions(metadata, missing, []*bucket.Object{predecessor})
			if missing == 0 {
				return nil
			}
		}
	}
	return nil
}

// inheritUnreadPermissions is inheritFromPredecessors for object, the source of an entry with sync.
func (e *Engine) inheritUnreadPermissions(
	ctx context.Context, metadata *namespace.Metadata, sync *namespace.EntrySync, object *model.ObjectRef,
) error {
	if sync.HasMovedPredecessor {
		ctx = bucket.WithPermissionRecords(ctx)
	}
	former := sync.FormerSource
	if former == nil {
		return e.inheritFromPredecessors(ctx, metadata, cmp.Or(sync.ImportedSource, object))
	}
	// The versions that were written to the key during the move can restrict the file too.
	ownHistory := *metadata
	err := e.inheritFromPredecessors(ctx, &ownHistory, object)
	if err != nil {
		return err
	}
	hasOwnMode := metadata.Missing&^ownHistory.Missing&protocol.SetMode != 0
	replaced, err := e.headListedObject(ctx, former.Key, former.Version)
	missing := metadata.Missing & protocol.SetPermissions
	if err == nil && e.copyPermissions(metadata, missing, []*bucket.Object{replaced}) != 0 {
		err = e.inheritFromPredecessors(ctx, metadata, former)
	}
	if hasOwnMode {
		metadata.Attributes.Mode &= ownHistory.Attributes.Mode
		metadata.Missing &^= protocol.SetMode
	}
	return err
}

// readMarkerAttributes returns the attributes that marker gives its directory, with the permissions of the
// markers that it has replaced. It also serves a file. defaults supplies those that none of them stores.
func (e *Engine) readMarkerAttributes(
	ctx context.Context, marker *bucket.Object, defaults Defaults,
) (*namespace.Metadata, error) {
	metadata := &namespace.Metadata{Missing: marker.Metadata.FindMissingAttributes()}
	metadata.Kind, metadata.Attributes = defaults.getAttributes(marker)
	return metadata, e.inheritFromPredecessors(ctx, metadata, &marker.ObjectRef)
}

func supplyPermissions(metadata *namespace.Metadata, mask protocol.AttributeMask, source *model.Attributes) {
	mask.Copy(&metadata.Attributes, source)
	metadata.Missing &^= mask
}

// copyPermissions takes each attribute in missing from the first of predecessors that stores it, skipping
// nil elements. It returns the attributes that an older version can still supply.
func (e *Engine) copyPermissions(
	metadata *namespace.Metadata, missing protocol.AttributeMask, predecessors []*bucket.Object,
) protocol.AttributeMask {
	for _, predecessor := range predecessors {
		if predecessor == nil {
			continue
		}
		if status.Is(predecessor.Refusal, status.PermissionDenied) {
			slog.Warn("the store withholds an earlier version that can have the permissions of an object, "+
				"so its mode is restricted", "key", predecessor.Key)
			supplyPermissions(metadata, missing, &model.Attributes{})
			return 0
		}
		kind, attributes := e.Defaults.getAttributes(predecessor)
		if kind != metadata.Kind {
			return 0
		}
		stored := missing &^ predecessor.Metadata.FindMissingAttributes()
		supplyPermissions(metadata, stored, &attributes)
		missing &^= stored
	}
	return missing
}

// predecessorList has the versions below an object, newest first.
type predecessorList struct {
	versions        []model.VersionID
	oldestWriteTime time.Time
	// hasBase means that the base is in the history, below versions.
	hasBase bool
	// hasDeleteMarker means that a delete marker ends versions.
	hasDeleteMarker bool
}

// listPredecessors returns the versions between object and base, which may be empty, or the next older delete marker.
// It stops once it has more than maxCount. listed replaces the request if it is a Hints.History with object.
func (e *Engine) listPredecessors(
	ctx context.Context, object *model.ObjectRef, base model.VersionID, listed []ListedVersion, maxCount int,
) (list predecessorList, err error) {
	isOlder := false
	addVersion := func(version ListedVersion) (needsMore bool) {
		switch {
		case !isOlder:
			isOlder = version.ID == object.Version
		case version.ID == base:
			list.hasBase = true
		case version.IsDeleteMarker || list.hasDeleteMarker:
			list.hasDeleteMarker = true
			return base != "" // The delete can also precede a base that is gone.
		default:
			list.versions, list.oldestWriteTime = append(list.versions, version.ID), time.Unix(0, version.WriteTime)
		}
		return !list.hasBase && len(list.versions) <= maxCount
	}
	if !slices.ContainsFunc(listed, func(version ListedVersion) bool { return version.ID == object.Version }) {
		err = e.Store.ScanHistory(ctx, object.Key, func(version *bucket.Version) bool {
			return addVersion(ListedVersion{version.Version, version.LastModified.UnixNano(), version.IsDeleteMarker})
		})
		return list, err
	}
	for _, version := range listed {
		if !addVersion(version) {
			break
		}
	}
	return list, nil
}

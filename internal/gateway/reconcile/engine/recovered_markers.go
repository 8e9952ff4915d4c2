package engine

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// A marker that a recovery writes lists the former permissions like any other, because the cleared cluster has read
// none of the keys below it. These functions use only the bucket, so they work while the shards are suspended.

// StoredInheritance is what the bucket gives the keys below a prefix.
type StoredInheritance struct {
	Current model.Attributes
	Former  []namespace.FormerPermissions
}

// ReadStoredInheritance reads the nearest marker at or above prefix that has permissions.
func (e *Engine) ReadStoredInheritance(ctx context.Context, prefix string) (*StoredInheritance, error) {
	for ; prefix != ""; prefix = getParentPrefix(prefix) {
		marker, err := e.headListedObject(ctx, prefix, "")
		if marker == nil && err == nil {
			marker, _, err = e.findDeletedMarker(ctx, prefix)
		}
		var inheritance *StoredInheritance
		if marker != nil && isMarker(marker) {
			inheritance, err = e.ReadMarkerInheritance(ctx, marker)
		}
		if inheritance != nil || err != nil {
			return inheritance, err
		}
	}
	inheritance := &StoredInheritance{Current: e.Defaults.Directory}
	root, err := e.headListedObject(ctx, RootKey, "")
	if root != nil {
		_, attributes := root.GetAttributes(e.Defaults.Directory)
		inheritance.Current, inheritance.Former, err = attributes.GetPermissions(), parseFormerPermissions(root), root.Refusal
	}
	return inheritance, err
}

// ReadMarkerInheritance returns nil unless marker has permissions, or keeps those of an older version.
func (e *Engine) ReadMarkerInheritance(ctx context.Context, marker *bucket.Object) (*StoredInheritance, error) {
	if marker.Refusal != nil {
		return nil, marker.Refusal
	}
	metadata, err := e.readMarkerAttributes(ctx, marker, e.Defaults)
	if err != nil || metadata.Missing&protocol.SetPermissions == protocol.SetPermissions {
		return nil, err
	}
	current := metadata.Attributes.GetPermissions()
	markers, err := e.headMarkersSinceExport(ctx, versionKey{marker.Key, marker.Version})
	return &StoredInheritance{current, deriveHistory(markers, current).intervals}, err
}

// ListUntil returns the former permissions for a marker that replaces the inheritance at storeTime.
func (s *StoredInheritance) ListUntil(storeTime time.Time) []namespace.FormerPermissions {
	return MergeFormerPermissions(s.Former,
		[]namespace.FormerPermissions{{Attributes: s.Current, EndTime: storeTime.Truncate(time.Second).UnixNano()}})
}

// GetChangeTime returns a whole second that does not follow the change of permissions which marker stores.
func GetChangeTime(marker *bucket.Object) time.Time {
	former := parseFormerPermissions(marker)
	if exportID, _ := parseExportMetadata(marker); exportID == "" || len(former) == 0 {
		return marker.LastModified
	}
	return time.Unix(0, min(former[len(former)-1].EndTime, marker.LastModified.UnixNano()))
}

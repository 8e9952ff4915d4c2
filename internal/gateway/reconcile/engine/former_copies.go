package engine

import (
	"context"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// A new cluster audits versions whose conflict copies the former one has made, and which users can have removed since.
// The versions of such a copy remain, and name their origin. See journal/bugs/new-cluster-repeats-conflict.md.

const (
	// copyOriginMetadataName is the item of user metadata in which a conflict copy names the version that has all its
	// bytes. The value is "KEYHASH-VERSION".
	copyOriginMetadataName = "duplexfs-copy-of"
	// termAgeMargin covers the resolution of the store's clock and of a version's time.
	termAgeMargin = 3 * time.Second
)

func formatVersionItem(version *model.ObjectRef) string {
	return formatKeyHash(version.Key) + string(version.Version)
}

// formatCopyOrigin returns that item for the export of source to key, or "".
func formatCopyOrigin(key string, source *namespace.ExportSource) string {
	origin, extents := source.Sync.Source, source.Snapshot.Extents
	isCopy := origin != nil && origin.Key != key && origin.Version != bucket.NullVersion &&
		strings.Contains(key, keymap.ConflictInfix)
	if !isCopy || len(extents) != 1 || extents[0].Object == nil || *extents[0].Object != *origin ||
		extents[0].Length != origin.Size {
		return ""
	}
	return formatVersionItem(origin)
}

// hasFormerCopy reports whether the bucket has had a conflict copy of the shadowed object beside its key. It sends no
// request for an object that is newer than the term, since the key's record knows the copies of this cluster.
func (e *Engine) hasFormerCopy(ctx context.Context, object *bucket.Object) (bool, error) {
	if object.Size == 0 || e.Store.GetTime().Sub(object.LastModified)+termAgeMargin < e.Clock.Now()-e.TermStart {
		return false, nil
	}
	prefix, component := keymap.SplitKey(object.Key)
	stem, _ := keymap.SplitExtension(component)
	page, err := e.Store.ListVersions(ctx, bucket.VersionsRequest{Prefix: prefix + stem + keymap.ConflictInfix})
	if err != nil {
		return false, err
	}
	for _, version := range page.Versions {
		if version.IsDeleteMarker || version.Size != object.Size {
			continue
		}
		candidate, err := e.headListedObject(ctx, version.Key, version.Version)
		if err != nil {
			return false, err
		}
		if candidate != nil && candidate.Metadata.User[copyOriginMetadataName] == formatVersionItem(&object.ObjectRef) {
			return true, nil
		}
	}
	return false, nil
}

package engine

import (
	"context"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// An object write without permissions keeps those of the file that it replaces. If no gateway has
// read that file's, they are in the version history.

// maxPredecessorCount bounds the HEAD requests for the first stat of one key.
const maxPredecessorCount = 32

// isFirstVersion reports whether page proves that its version at index replaced no object.
func isFirstVersion(page *bucket.Page, index int) bool {
	if index+1 == len(page.Versions) {
		return !page.IsTruncated || page.NextKeyMarker > page.Versions[index].Key
	}
	return page.Versions[index+1].Key != page.Versions[index].Key || page.Versions[index+1].IsDeleteMarker
}

// probeName creates the subdirectory of parent that has the name of key, if the bucket has keys for it.
// It returns the Hints.FirstVersion of key. For a file, one request usually answers both.
func (e *Engine) probeName(ctx context.Context, parent model.InodeID, key string) (firstVersion model.VersionID, err error) {
	page, err := e.Store.ListVersions(ctx, bucket.VersionsRequest{Prefix: key, Delimiter: "/", Limit: probeKeyCount})
	if err != nil {
		return "", err
	}
	if len(page.Versions) > 0 && page.Versions[0].Key == key && isFirstVersion(page, 0) {
		firstVersion = page.Versions[0].Version
	}
	if prefix := key + "/"; slices.Contains(page.Prefixes, prefix) || page.IsTruncated && page.NextKeyMarker < key+"0" {
		err = e.probeSubdirectory(ctx, parent, prefix)
	}
	return firstVersion, err
}

// inheritFromPredecessors takes the permissions that object lacks from the versions that it has replaced.
func (e *Engine) inheritFromPredecessors(ctx context.Context, metadata *namespace.Metadata, object *model.ObjectRef) error {
	missing := metadata.Missing & protocol.SetPermissions
	if missing == 0 {
		return nil
	}
	versions, err := e.listPredecessors(ctx, object)
	for ; err == nil && missing != 0 && len(versions) > 0; versions = versions[1:] {
		var predecessor *bucket.Object
		if predecessor, err = e.headObject(ctx, object.Key, versions[0]); predecessor == nil {
			continue
		}
		kind, attributes := e.Defaults.getAttributes(predecessor)
		if kind != metadata.Kind {
			break
		}
		stored := missing &^ predecessor.Metadata.FindMissingAttributes()
		stored.Copy(&metadata.Attributes, &attributes)
		missing &^= stored
	}
	return err
}

// listPredecessors returns the versions between object and the next older delete marker, newest first.
func (e *Engine) listPredecessors(ctx context.Context, object *model.ObjectRef) (versions []model.VersionID, err error) {
	isOlder := false
	err = e.Store.ScanHistory(ctx, object.Key, func(version *bucket.Version) bool {
		switch {
		case !isOlder:
			isOlder = version.Version == object.Version
		case version.IsDeleteMarker:
			return false
		default:
			versions = append(versions, version.Version)
		}
		return len(versions) < maxPredecessorCount
	})
	return versions, err
}

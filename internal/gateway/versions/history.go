// Package versions owns the history of a key as users see it: its versions in the bucket and its retained copies, with
// their file names and the rule for who may see them. It keeps no state, and asks the bucket at each call.
package versions

import (
	"context"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// pageLength bounds the HEAD requests of one call.
	pageLength      = 256
	headConcurrency = 32
	// A cursor is one of these, followed by the store's marker.
	retainedCursorPrefix = "r"
	versionCursorPrefix  = "v"
)

// History is what one user may see of the history of one key.
type History struct {
	bucket *bucket.Client
	names  keyNames
	uid    uint32
}

// NewHistory returns the history of key for uid. User 0 sees all of it, so the caller squashes root first.
func NewHistory(client *bucket.Client, key string, uid uint32) *History {
	return &History{client, keyNames{key, keymap.MakeRetainedKeys(key, getKeyLimit(client))}, uid}
}

func getKeyLimit(client *bucket.Client) int { return keymap.MaxKeyBytes - len(client.GetPrefix()) }

// ListPage returns the page at cursor, which is "" for the first.
func (h *History) ListPage(ctx context.Context, cursor string) (*protocol.ListVersionsReply, error) {
	listObjects := h.listRetainedCopies
	if strings.HasPrefix(cursor, versionCursorPrefix) {
		listObjects = h.listVersions
	}
	objects, nextCursor, err := listObjects(ctx, cursor)
	if err != nil {
		return nil, err
	}
	reply := &protocol.ListVersionsReply{Cursor: nextCursor}
	for _, object := range objects {
		if h.isVisible(object) {
			reply.Versions = append(reply.Versions, h.describeObject(object))
		}
	}
	return reply, nil
}

func (h *History) listRetainedCopies(ctx context.Context, cursor string) ([]*bucket.Object, string, error) {
	query := bucket.ListRequest{
		Prefix: h.names.retained.ListingPrefix, Delimiter: "/", Limit: pageLength,
		ContinuationToken: strings.TrimPrefix(cursor, retainedCursorPrefix),
	}
	objects, nextToken, err := listCurrentObjects(ctx, h.bucket, query, h.names.retained.Contains)
	if nextToken != "" {
		return objects, retainedCursorPrefix + nextToken, err
	}
	return objects, versionCursorPrefix, err
}

func (h *History) listVersions(ctx context.Context, cursor string) ([]*bucket.Object, string, error) {
	after := model.VersionID(strings.TrimPrefix(cursor, versionCursorPrefix))
	versions, hasMore, err := h.bucket.ListHistory(ctx, h.names.key, after, pageLength)
	if err != nil {
		return nil, "", err
	}
	var objects []*bucket.Object
	for _, version := range versions {
		if !version.IsDeleteMarker {
			objects = append(objects, &version.Object)
		}
	}
	objects, err = fetchMetadata(ctx, h.bucket, objects)
	if hasMore {
		return objects, versionCursorPrefix + string(versions[len(versions)-1].Version), err
	}
	return objects, "", err
}

// fetchMetadata returns the HEAD of each of listed that still exists.
func fetchMetadata(ctx context.Context, client *bucket.Client, listed []*bucket.Object) ([]*bucket.Object, error) {
	objects := make([]*bucket.Object, len(listed))
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(headConcurrency)
	for index, object := range listed {
		requests.Go(func() (err error) {
			objects[index], err = client.Head(ctx, object.Key, object.Version)
			if status.Is(err, status.NotFound) {
				return nil
			}
			return err
		})
	}
	err := requests.Wait()
	return slices.DeleteFunc(objects, func(object *bucket.Object) bool { return object == nil }), err
}

// getAttributes makes an object that records no owner private to root. The owner that the mount showed for it came
// from a file or a directory whose permissions at that time are no longer known.
func getAttributes(object *bucket.Object) model.Attributes {
	kind, attributes := object.GetAttributes(model.Attributes{Mode: 0o600})
	if kind == model.KindSymlink { // It is shown as a regular file with the target as its content.
		attributes.Mode = 0o644
	}
	if object.Metadata.User[keymap.PendingOwnerMetadataName] != "" {
		attributes.UID, attributes.Mode = 0, attributes.Mode&0o700
	}
	attributes.Mode &= 0o777
	return attributes
}

// GetOwner returns the one user other than root who may see object in a history.
func GetOwner(object *bucket.Object) uint32 { return getAttributes(object).UID }

func (h *History) isVisible(object *bucket.Object) bool {
	source := getOrigin(object, keymap.ConflictPathMetadataName)
	if object.Key != h.names.key && source != "" && source != h.names.key { // Shortened keys can be equal.
		return false
	}
	return h.uid == 0 || h.uid == getAttributes(object).UID
}

func (h *History) describeObject(object *bucket.Object) protocol.Version {
	return protocol.Version{
		Name: h.names.formatName(object), ETag: object.ETag, Size: object.Size, Attributes: getAttributes(object),
	}
}

func (h *History) findObject(ctx context.Context, name string) (*bucket.Object, error) {
	errNotFound := status.Errorf(status.NotFound, "key %q has no version %q for user %d", h.names.key, name, h.uid)
	key, version, isValid := h.names.parseName(name)
	if !isValid {
		return nil, errNotFound
	}
	object, err := h.bucket.Head(ctx, key, version)
	if err != nil && !status.Is(err, status.NotFound) {
		return nil, err
	}
	if err != nil || !h.isVisible(object) || h.names.formatName(object) != name {
		return nil, errNotFound
	}
	return object, nil
}

// FindVersion describes the version that a listing has under name.
func (h *History) FindVersion(ctx context.Context, name string) (*protocol.Version, error) {
	object, err := h.findObject(ctx, name)
	if err != nil {
		return nil, err
	}
	return new(h.describeObject(object)), nil
}

// AuthorizeRead returns the object that has name and etag, if the user may read it now.
func (h *History) AuthorizeRead(ctx context.Context, name, etag string) (*model.ObjectRef, error) {
	const ownerReadBit = 0o400
	object, err := h.findObject(ctx, name)
	switch {
	case err != nil:
		return nil, err
	case h.uid != 0 && getAttributes(object).Mode&ownerReadBit == 0:
		return nil, status.Errorf(status.PermissionDenied, "the mode of version %q denies its owner the read", name)
	case object.ETag != etag:
		return nil, status.Errorf(status.DataLoss, "version %q of key %q was overwritten", name, h.names.key)
	}
	return &object.ObjectRef, object.Refusal
}

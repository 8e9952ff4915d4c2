package versions

import (
	"cmp"
	"context"
	"net/url"
	"slices"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple RetainedCopy RetainedPage

// RetainedCopy describes a retained copy to an operator. Its key supplies what its metadata lacks.
type RetainedCopy struct {
	Key, SourceKey string
	Host, Cause    string
	Time           time.Time
	Size           uint64
}

// RetainedPage is one page of retained copies in the order of their keys. It can be empty. Cursor is "" in the last.
type RetainedPage struct {
	Copies []RetainedCopy
	Cursor string
	// OmittedCount counts the copies beyond the fileLimit of ListRetainedCopies.
	OmittedCount int
}

// ListRetainedCopies returns the page at cursor of the copies of the key source. If source is "" or ends in a slash,
// they are those of all keys below it, and the page has at most fileLimit copies of one key, unless that is 0.
func ListRetainedCopies(
	ctx context.Context, client *bucket.Client, source, cursor string, fileLimit int,
) (*RetainedPage, error) {
	page, countBySource := &RetainedPage{}, map[string]int{}
	keys := keymap.MakeRetainedKeys(source, getKeyLimit(client))
	query := bucket.ListRequest{
		Prefix: keys.ListingPrefix, Delimiter: "/", ContinuationToken: cursor, Limit: pageLength,
	}
	isSelected := keys.Contains
	if source == "" || strings.HasSuffix(source, "/") {
		query.Prefix, query.Delimiter = keymap.RetainedPrefix+source, ""
		isSelected = func(key string) bool {
			sourceKey, _, _, isValid := keymap.ParseRetainedKey(key)
			countBySource[sourceKey]++
			if isValid && fileLimit > 0 && countBySource[sourceKey] > fileLimit {
				page.OmittedCount++
				return false
			}
			return isValid
		}
	}
	if len(query.Prefix) > getKeyLimit(client) { // The copies of such a directory have shortened keys.
		return &RetainedPage{}, nil
	}
	objects, nextCursor, err := listCurrentObjects(ctx, client, query, isSelected)
	if err != nil {
		return nil, err
	}
	page.Cursor = nextCursor
	for _, object := range objects {
		page.Copies = append(page.Copies, describeRetainedCopy(object))
	}
	return page, nil
}

// listCurrentObjects returns the HEAD of each key of one page that isSelected accepts, and the next continuation token.
func listCurrentObjects(
	ctx context.Context, client *bucket.Client, query bucket.ListRequest, isSelected func(key string) bool,
) (objects []*bucket.Object, nextToken string, err error) {
	page, err := client.List(ctx, query)
	if err != nil {
		return nil, "", err
	}
	for _, listed := range slices.Backward(page.Versions) { // The newest copy of a file has its last key.
		if isSelected(listed.Key) {
			objects = append(objects, &bucket.Object{ObjectRef: model.ObjectRef{Key: listed.Key}})
		}
	}
	slices.Reverse(objects)
	if page.IsTruncated {
		nextToken = page.NextContinuationToken
	}
	objects, err = fetchMetadata(ctx, client, objects)
	return objects, nextToken, err
}

// FindRetainedCopy describes the copy with key.
func FindRetainedCopy(ctx context.Context, client *bucket.Client, key string) (*RetainedCopy, error) {
	_, _, _, isValid := keymap.ParseRetainedKey(key)
	if isValid {
		object, err := client.Head(ctx, key, "")
		if err == nil {
			return new(describeRetainedCopy(object)), nil
		}
		if !status.Is(err, status.NotFound) {
			return nil, err
		}
	}
	return nil, status.Errorf(status.NotFound, "%q is not a retained copy; see duplexfs conflicts list", key)
}

// getOrigin returns one item of the metadata of a retained copy, or "".
func getOrigin(object *bucket.Object, metadataName string) string {
	value, _ := url.PathUnescape(object.Metadata.User[metadataName])
	return value
}

func describeRetainedCopy(object *bucket.Object) RetainedCopy {
	sourceKey, hostLabel, copyTime, _ := keymap.ParseRetainedKey(object.Key)
	return RetainedCopy{
		Key: object.Key, Time: copyTime, Size: object.Size,
		SourceKey: cmp.Or(getOrigin(object, keymap.ConflictPathMetadataName), sourceKey),
		Host:      cmp.Or(getOrigin(object, keymap.ConflictHostMetadataName), hostLabel),
		Cause:     cmp.Or(getOrigin(object, keymap.ConflictCauseMetadataName), "unknown"),
	}
}

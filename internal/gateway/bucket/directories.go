package bucket

import (
	"context"
	"slices"
	"strings"
	"unicode/utf8"

	"duplexfs.dev/duplexfs/internal/platform/status"
)

// This file makes a store without Capabilities.FlatKeys answer as a flat one would.

const (
	prefixCheckConcurrency = 16
	// directoryETag is the ETag of SeaweedFS's own directories.
	directoryETag = `""`
)

func (c *Client) isMarkerKey(key string) bool { return strings.HasSuffix(c.config.Prefix+key, "/") }

// findFirstObject returns the first item that ListObjectsV2 has for prefix, or nil.
func (c *Client) findFirstObject(ctx context.Context, prefix string) (*Version, error) {
	for query := (ListRequest{Prefix: prefix, Limit: 1}); ; {
		page, err := c.listObjects(ctx, query)
		switch {
		case err != nil:
			return nil, err
		case len(page.Versions) > 0:
			return &page.Versions[0], nil
		case !page.IsTruncated:
			return nil, nil
		}
		query.ContinuationToken = page.NextContinuationToken
	}
}

// hasObjects reports whether a scan finds a current object with prefix.
func (c *Client) hasObjects(ctx context.Context, prefix string) (bool, error) {
	isFound := false
	err := c.scanItems(ctx, VersionsRequest{Prefix: prefix}, func(item *listedItem) error {
		if isFound = item.isCurrent(); isFound {
			return errScanDone
		}
		return nil
	})
	return isFound, ignoreScanDone(err)
}

// isFirstObjectCurrent reports whether ListObjectsV2 of prefix starts with a marker, or with a key whose HEAD succeeds.
// SeaweedFS also lists deleted objects from before versioning. It can omit current keys, so false does not mean that
// prefix is empty.
func (c *Client) isFirstObjectCurrent(ctx context.Context, prefix string) (bool, error) {
	page, err := c.listObjects(ctx, ListRequest{Prefix: prefix, Limit: firstScanLength})
	if err != nil || len(page.Versions) == 0 {
		return false, err
	}
	if key := page.Versions[0].Key; !c.isMarkerKey(key) {
		_, err = c.sendHead(ctx, key, "")
	}
	return err == nil, nil
}

// rejectDirectory returns status.NotFound if object is one of the store's own directories. It gives a
// directory marker the ETag that listings and writes report, which on MinIO with encryption is not that of HEAD.
func (c *Client) rejectDirectory(ctx context.Context, object *Object) error {
	if object.Size > 0 && !c.isMarkerKey(object.Key) || object.Version != NullVersion {
		return nil
	}
	if capabilities, _ := c.GetCapabilities(); capabilities.FlatKeys {
		return nil
	}
	first, err := c.findFirstObject(ctx, object.Key)
	if err == nil && (first == nil || first.Key != object.Key || object.ETag == directoryETag) {
		return status.Errorf(status.NotFound, "%q is a directory of the store and not an object", object.Key)
	}
	if err == nil && c.isMarkerKey(object.Key) && c.hasOrderedListings() {
		object.ETag = first.ETag
	}
	return err
}

// sendWrite sends request under condition. A store with directories compares conditions with the ETag of its HEAD
// response, also where rejectDirectory corrects that response. There a refused write is repeated, on condition of that
// ETag.
func (c *Client) sendWrite(ctx context.Context, request *request, condition Condition) (*response, error) {
	c.requireOwnership(request, condition)
	repetition := *request
	repetition.headers = slices.Clone(request.headers)
	request.addCondition(condition)
	response, writeErr := c.store.send(ctx, request)
	key := request.subject
	if capabilities, _ := c.GetCapabilities(); capabilities.FlatKeys || !status.Is(writeErr, status.Stale) ||
		condition.Unconditional {
		return response, writeErr
	}
	head, err := c.store.send(ctx, c.newRequest(headObject, key))
	if err != nil {
		return nil, writeErr
	}
	current, headETag := decodeObject(key, head.header), head.header.Get("Etag")
	if err = c.rejectDirectory(ctx, current); status.Is(err, status.NotFound) {
		current.ETag, headETag, err = "", directoryETag, nil
	}
	if err == nil && headETag == condition.ETag && c.isMarkerKey(key) && c.CheckMarkerDelete() != nil {
		headETag = "" // After a delete, such a store still serves the marker, but its conditions take it for absent.
	}
	if err != nil || current.ETag != condition.ETag || headETag == condition.ETag {
		return nil, writeErr
	}
	condition.ETag = headETag
	repetition.addCondition(condition)
	return c.store.send(ctx, &repetition)
}

// listAfter corrects that starting after "d" skips "d/".
func (c *Client) listAfter(ctx context.Context, query ListRequest) (*Page, error) {
	startAfter := query.StartAfter
	if last, width := utf8.DecodeLastRuneInString(startAfter); width > 0 && last > 0 && last != '/' {
		query.StartAfter = startAfter[:len(startAfter)-width] + string([]rune{last - 1, utf8.MaxRune})
	}
	page, err := c.listObjects(ctx, query)
	if err == nil {
		page.Versions = slices.DeleteFunc(page.Versions, func(version Version) bool {
			return startAfter != "" && version.Key == startAfter
		})
	}
	return page, err
}

// listWithoutDirectories corrects that a directory stays a common prefix after its last key is deleted.
func (c *Client) listWithoutDirectories(ctx context.Context, query ListRequest) (*Page, error) {
	listPage := c.listAfter
	if !c.hasOrderedListings() {
		listPage = c.listObjectsInOrder
	}
	page, err := listPage(ctx, query)
	if err != nil {
		return nil, err
	}
	emptyPrefixes, err := c.findEmptyPrefixes(ctx, page.Prefixes)
	if err != nil {
		return nil, err
	}
	page.Prefixes = slices.DeleteFunc(page.Prefixes, func(prefix string) bool {
		return slices.Contains(emptyPrefixes, prefix)
	})
	return page, nil
}

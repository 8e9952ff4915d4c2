package bucket

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/platform/status"
)

// This file builds complete listings on a store without Capabilities.OrderedListings.
//
// SeaweedFS keeps the versions of key K in a directory named K + versionsSuffix. It fills a page of versions in
// the order of those names, and sorts it afterwards. So a truncated page can lack keys that precede its last item:
// those that are prefixes of that item and, if the item is the common prefix "d/", those between "d" and "d/".
// Its ListObjectsV2 counts deleted keys toward the limit, and then reports the page as the last.

const (
	versionsSuffix = ".versions"
	// firstScanLength is the limit of the first request of a scan, because many scans stop after a few items.
	firstScanLength = 32
)

// errScanDone is returned by a visitor that needs no more items.
var errScanDone = errors.New("the scan is done")

// listedItem is a version, or the common prefix Key.
type listedItem struct {
	Version
	isPrefix bool
}

type itemVisitor func(*listedItem) error

func ignoreScanDone(err error) error {
	if errors.Is(err, errScanDone) {
		return nil
	}
	return err
}

// hasOrderedListings tests whether the store lists the scratch key under the name of its directory of versions.
func (p *prober) hasOrderedListings(ctx context.Context) (bool, error) {
	page, err := p.client.ListVersions(ctx, VersionsRequest{Prefix: p.key + versionsSuffix, Limit: 1})
	return err == nil && len(page.Versions) == 0, err
}

// listVersionsInOrder is ListVersions.
func (c *Client) listVersionsInOrder(ctx context.Context, query VersionsRequest) (*Page, error) {
	return c.collectPage(ctx, query, func(*Version) bool { return true })
}

// listObjectsInOrder is List, except that a common prefix may have no current key.
func (c *Client) listObjectsInOrder(ctx context.Context, query ListRequest) (*Page, error) {
	request := VersionsRequest{
		Prefix: query.Prefix, Delimiter: query.Delimiter, KeyMarker: cmp.Or(query.ContinuationToken, query.StartAfter),
		Limit: query.Limit,
	}
	page, err := c.collectPage(ctx, request, (*Version).isCurrent)
	if err != nil {
		return nil, err
	}
	for index := range page.Versions {
		page.Versions[index].Version = ""
	}
	return &Page{
		Versions: page.Versions, Prefixes: page.Prefixes, IsTruncated: page.IsTruncated,
		NextContinuationToken: page.NextKeyMarker,
	}, nil
}

// collectPage returns the common prefixes of query, and those of its versions that satisfy isSelected.
// A page does not end with the empty key, which as a marker would restart the listing.
func (c *Client) collectPage(
	ctx context.Context, query VersionsRequest, isSelected func(*Version) bool,
) (*Page, error) {
	page := &Page{}
	var last Version
	err := c.scanItems(ctx, query, func(item *listedItem) error {
		switch {
		case !item.isPrefix && !isSelected(&item.Version):
			return nil
		case len(page.Versions)+len(page.Prefixes) >= cmp.Or(query.Limit, maxPageLength) && last.Key != "":
			page.IsTruncated, page.NextKeyMarker, page.NextVersionMarker = true, last.Key, last.Version
			return errScanDone
		case item.isPrefix:
			page.Prefixes = append(page.Prefixes, item.Key)
		default:
			page.Versions = append(page.Versions, item.Version)
		}
		last = item.Version
		return nil
	})
	if err = ignoreScanDone(err); err != nil {
		return nil, err
	}
	return page, nil
}

// scanItems visits all items of query in order. Without a delimiter it descends into each common prefix.
func (c *Client) scanItems(ctx context.Context, query VersionsRequest, visit itemVisitor) error {
	if query.VersionMarker != "" {
		isPastMarker := false
		if err := c.scanKey(ctx, query.KeyMarker, func(item *listedItem) error {
			if isPastMarker {
				return visit(item)
			}
			isPastMarker = item.Version.Version == query.VersionMarker
			return nil
		}); err != nil {
			return err
		}
	}
	if query.Delimiter != "" {
		return c.scanDirectory(ctx, query.Prefix, query.KeyMarker, visit)
	}
	if suffix, isInside := strings.CutPrefix(query.KeyMarker, query.Prefix); isInside && strings.Contains(suffix, "/") {
		subdirectory := query.Prefix + suffix[:strings.IndexByte(suffix, '/')+1]
		if err := c.scanItems(ctx, VersionsRequest{Prefix: subdirectory, KeyMarker: query.KeyMarker}, visit); err != nil {
			return err
		}
	}
	return c.scanDirectory(ctx, query.Prefix, query.KeyMarker, func(item *listedItem) error {
		if item.isPrefix {
			return c.scanItems(ctx, VersionsRequest{Prefix: item.Key}, visit)
		}
		return visit(item)
	})
}

// scanDirectory visits the items of a listing of prefix with a delimiter that follow keyMarker.
func (c *Client) scanDirectory(ctx context.Context, prefix, keyMarker string, visit itemVisitor) error {
	if c.isMarkerKey(prefix) && (keyMarker == "" || keyMarker < prefix) {
		if err := c.scanKey(ctx, prefix, visit); err != nil {
			return err
		}
	}
	for limit := firstScanLength; ; limit = maxPageLength {
		page, err := c.listVersions(ctx, VersionsRequest{
			Prefix: prefix, Delimiter: "/", KeyMarker: keyMarker, Limit: limit,
		}, keyMarker != "")
		if err != nil {
			return err
		}
		groups, suspects := c.groupItems(page), []string(nil)
		if page.IsTruncated {
			if groups = trimCommonPrefixes(groups); len(groups) > 0 {
				suspects = listSuspectKeys(groups[len(groups)-1][0].Key, prefix, keyMarker)
			} else if limit == maxPageLength {
				return status.Errorf(status.Unsupported, "the store lists no key of prefix %q after %q in a page of %d items",
					prefix, keyMarker, limit)
			}
		}
		for _, group := range groups {
			keyMarker = group[0].Key
			isSuspect := slices.Contains(suspects, keyMarker)
			for ; err == nil && len(suspects) > 0 && suspects[0] <= keyMarker; suspects = suspects[1:] {
				err = c.scanKey(ctx, suspects[0], visit)
			}
			if err == nil && !isSuspect {
				err = c.visitGroup(ctx, group, visit)
			}
			if err != nil {
				return err
			}
		}
		if !page.IsTruncated {
			return nil
		}
	}
}

// groupItems returns the items of each key and common prefix of page, in order. It omits directory markers,
// which the store lists only with one content type, and beside delete markers that have no effect.
func (c *Client) groupItems(page *Page) (groups [][]listedItem) {
	for index, version := range page.Versions {
		if c.isMarkerKey(version.Key) {
			continue
		}
		if index == 0 || version.Key != page.Versions[index-1].Key {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], listedItem{Version: version})
	}
	for _, prefix := range page.Prefixes {
		item := listedItem{isPrefix: true}
		item.Key = prefix
		groups = append(groups, []listedItem{item})
	}
	slices.SortFunc(groups, func(left, right []listedItem) int { return strings.Compare(left[0].Key, right[0].Key) })
	return groups
}

// trimCommonPrefixes cuts a truncated page that ends with the common prefix "d/" before its final prefixes that start
// with "d".
func trimCommonPrefixes(groups [][]listedItem) [][]listedItem {
	for name := ""; len(groups) > 0; groups = groups[:len(groups)-1] {
		last := &groups[len(groups)-1][0]
		if !last.isPrefix || !strings.HasPrefix(last.Key, name) {
			break
		}
		name = strings.TrimSuffix(last.Key, "/")
	}
	return groups
}

// listSuspectKeys returns the keys whose versions a truncated page from keyMarker to lastKey can lack, in order.
func listSuspectKeys(lastKey, prefix, keyMarker string) (keys []string) {
	for length := len(prefix); length <= len(lastKey); length++ {
		if key := lastKey[:length]; key > keyMarker && !strings.HasSuffix(key, "/") &&
			(key == lastKey || lastKey[length] <= '/') {
			keys = append(keys, key)
		}
	}
	return keys
}

// visitGroup visits one element of groupItems. The store lists an object from before versioning as the
// latest even below newer versions, and with a wrong ETag unless it has exactly one chunk.
func (c *Client) visitGroup(ctx context.Context, group []listedItem, visit itemVisitor) error {
	if oldest := &group[len(group)-1]; oldest.Version.Version == NullVersion &&
		(len(group) > 1 || len(oldest.ETag) != plainETagLength) {
		return c.scanKey(ctx, oldest.Key, visit)
	}
	for index := range group {
		if err := visit(&group[index]); err != nil {
			return err
		}
	}
	return nil
}

// scanKey visits the versions and delete markers of key, newest first.
func (c *Client) scanKey(ctx context.Context, key string, visit itemVisitor) error {
	if c.isMarkerKey(key) {
		marker, err := c.findFirstObject(ctx, key)
		if marker == nil || marker.Key != key {
			return err
		}
		marker.Version = NullVersion
		return visit(&listedItem{Version: *marker})
	}
	var visitErr error
	hasLatest, hasNull := false, false
	err := c.scanHistoryUnder(ctx, key+versionsSuffix, key, func(version *Version) bool {
		hasLatest, hasNull = hasLatest || version.IsLatest, hasNull || version.Version == NullVersion
		visitErr = visit(&listedItem{Version: *version})
		return visitErr == nil
	})
	if err = cmp.Or(err, visitErr); err != nil || hasNull || key == "" {
		return err
	}
	unversioned, err := c.sendHead(ctx, key, NullVersion)
	if status.Is(err, status.NotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return visit(&listedItem{
		Version: Version{
			Object: Object{ObjectRef: unversioned.ObjectRef, LastModified: unversioned.LastModified}, IsLatest: !hasLatest,
		},
	})
}

package bucket

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const maxPageLength = 1000

// ListRequest asks for one page of current objects.
type ListRequest struct {
	Prefix string
	// Delimiter is "/" to group the keys of subdirectories into Page.Prefixes, or empty.
	Delimiter  string
	StartAfter string
	// ContinuationToken is the NextContinuationToken of the previous page.
	ContinuationToken string
	// Limit is at most 1,000, the default.
	Limit int
}

// VersionsRequest asks for one page of versions and delete markers. Its fields are as in ListRequest.
type VersionsRequest struct {
	Prefix    string
	Delimiter string
	// KeyMarker alone starts after every version of that key.
	KeyMarker     string
	VersionMarker model.VersionID
	Limit         int
}

// Version is one item of a listing. List reports no version id.
type Version struct {
	Object
	IsLatest       bool
	IsDeleteMarker bool
	// OverlappedCount is set by ScanHistory for the latest version. That many of the next versions began after it, and
	// ended before it.
	OverlappedCount int
}

func (v *Version) isCurrent() bool { return v.IsLatest && !v.IsDeleteMarker }

// Page is one page of a listing. It can be empty although IsTruncated is set.
type Page struct {
	// Versions is in byte order of the keys, and newest first within a key.
	Versions []Version
	Prefixes []string

	IsTruncated           bool
	NextContinuationToken string
	NextKeyMarker         string
	NextVersionMarker     model.VersionID

	hadCacheTag bool
}

// hasOrderedListings is true before the first probe.
func (c *Client) hasOrderedListings() bool {
	capabilities := c.getListingCapabilities()
	return capabilities == nil || capabilities.OrderedListings
}

// List calls ListObjectsV2.
func (c *Client) List(ctx context.Context, query ListRequest) (*Page, error) {
	if capabilities, _ := c.GetCapabilities(); !capabilities.FlatKeys {
		return c.listWithoutDirectories(ctx, query)
	}
	return c.listObjects(ctx, query)
}

func (c *Client) listObjects(ctx context.Context, query ListRequest) (*Page, error) {
	request := c.newListRequest(listObjects, query.Prefix, query.Delimiter, query.Limit)
	request.addQuery("list-type", "2")
	request.addQuery("continuation-token", query.ContinuationToken)
	if query.StartAfter != "" && query.ContinuationToken == "" {
		return c.fetchPageAfter(ctx, request, "start-after", query.StartAfter)
	}
	return c.fetchPage(ctx, request)
}

// ListVersions calls ListObjectVersions. A page can end inside a key, except the empty one, which is the
// marker of Config.Prefix: as a KeyMarker it would restart the listing.
func (c *Client) ListVersions(ctx context.Context, query VersionsRequest) (*Page, error) {
	isProbed := c.getListingCapabilities() != nil
	if !c.hasOrderedListings() {
		return c.listVersionsInOrder(ctx, query)
	}
	first, err := c.listVersions(ctx, query, query.KeyMarker != "" || query.VersionMarker != "")
	if err == nil && !isProbed && (first.IsTruncated ||
		slices.ContainsFunc(first.Versions, func(version Version) bool { return version.Version == NullVersion })) {
		return nil, status.Errorf(status.Unavailable, "the listing of %q cannot be trusted before bucket %q is probed",
			query.Prefix, c.config.Bucket)
	}
	if err != nil || !first.IsTruncated || first.NextKeyMarker != "" {
		return first, err
	}
	query.VersionMarker = ""
	page, err := c.listVersions(ctx, query, true)
	if err == nil {
		page.Versions = append(first.Versions, page.Versions...)
	}
	return page, err
}

func (c *Client) listVersions(ctx context.Context, query VersionsRequest, hasMarker bool) (*Page, error) {
	request := c.newListRequest(listObjectVersions, query.Prefix, query.Delimiter, query.Limit)
	request.addSubresource("versions")
	if !hasMarker {
		return c.fetchPage(ctx, request)
	}
	request.addQuery("version-id-marker", string(query.VersionMarker))
	page, err := c.fetchPageAfter(ctx, request, "key-marker", query.KeyMarker)
	if err == nil && page.IsTruncated && page.NextKeyMarker == query.KeyMarker &&
		page.NextVersionMarker == query.VersionMarker {
		return nil, newTransportError(request, true, errors.New("truncated page has the marker of its request"))
	}
	return page, err
}

// ScanHistory visits the versions and delete markers of key, newest first, until visit returns false.
func (c *Client) ScanHistory(ctx context.Context, key string, visit func(*Version) bool) error {
	if c.hasOrderedListings() {
		return c.scanHistoryUnder(ctx, key, key, visit)
	}
	return ignoreScanDone(c.scanKey(ctx, key, func(item *listedItem) error {
		if !visit(&item.Version) {
			return errScanDone
		}
		return nil
	}))
}

type historyLengthKey struct{}

// WithHistoryLength returns a context in which the first request of ScanHistory asks for length versions.
func WithHistoryLength(ctx context.Context, length int) context.Context {
	return context.WithValue(ctx, historyLengthKey{}, length)
}

// scanHistoryUnder is ScanHistory for a key that is the first in the listing of prefix.
func (c *Client) scanHistoryUnder(ctx context.Context, prefix, key string, visit func(*Version) bool) error {
	// The first page is small because it also holds the keys that have key as a prefix.
	query := VersionsRequest{Prefix: prefix, Limit: 16}
	if length, isKnown := ctx.Value(historyLengthKey{}).(int); isKnown {
		query.Limit = min(length, maxPageLength)
	}
	var unvisited []Version
	for isLatestPending := !c.hasOrderedListings(); ; {
		page, err := c.listVersions(ctx, query, query.KeyMarker != "" || query.VersionMarker != "")
		if err != nil {
			return err
		}
		// SeaweedFS can list the marker of the key's directory, whatever the prefix.
		page.Versions = slices.DeleteFunc(page.Versions, func(version Version) bool {
			return version.Key != key && strings.HasPrefix(key, version.Key)
		})
		unvisited = append(unvisited, page.Versions...)
		// SeaweedFS lists versions by the start of their upload, but the one that ended last is current.
		if index := slices.IndexFunc(unvisited, func(version Version) bool {
			return version.Key == key && version.IsLatest
		}); index >= 0 {
			unvisited[index].OverlappedCount = index
			unvisited, isLatestPending = slices.Concat(unvisited[index:index+1], unvisited[:index], unvisited[index+1:]), false
		}
		if !isLatestPending || !page.IsTruncated ||
			slices.ContainsFunc(page.Versions, func(version Version) bool { return version.Key != key }) {
			for index := range unvisited {
				if version := &unvisited[index]; version.Key != key || !visit(version) {
					return nil
				}
			}
			unvisited = nil
		}
		if !page.IsTruncated {
			return nil
		}
		query = VersionsRequest{
			Prefix: prefix, KeyMarker: page.NextKeyMarker, VersionMarker: page.NextVersionMarker,
			Limit: min(8*query.Limit, maxPageLength),
		}
	}
}

func (c *Client) newListRequest(operation *operation, prefix, delimiter string, limit int) *request {
	request := c.newBucketRequest(operation, prefix)
	request.addQuery("encoding-type", "url")
	request.addQuery("prefix", c.config.Prefix+prefix)
	request.addQuery("delimiter", delimiter)
	if limit > 0 {
		request.addQuery("max-keys", strconv.Itoa(limit))
	}
	return request
}

func (c *Client) fetchPage(ctx context.Context, request *request) (*Page, error) {
	response, err := c.store.send(ctx, request)
	if err != nil {
		return nil, err
	}
	page, err := decodePage(response.body, c.config.Prefix)
	if err == nil && page.IsTruncated && page.NextContinuationToken == "" && page.NextKeyMarker == "" &&
		page.NextVersionMarker == "" {
		err = errors.New("truncated page has no marker")
	}
	if err != nil {
		return nil, newTransportError(request, true, fmt.Errorf("decode the listing: %w", err))
	}
	page.removeCacheTag()
	slices.Sort(page.Prefixes) // a store with directories sorts them without their slash
	return page, nil
}

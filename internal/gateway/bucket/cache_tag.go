package bucket

import (
	"context"
	"regexp"
)

// MinIO appends a tag to NextKeyMarker that names a cached listing. Callers compare that marker with keys, so the tag
// is removed. After a marker without a tag, MinIO counts some of the keys before it toward the limit, and then reports
// the page as the last.

// newCacheTag asks for a new cached listing, which is complete.
const newCacheTag = "[minio_cache:v2,return:]"

var cacheTagPattern = regexp.MustCompile(`\[minio_cache:v2,[^\[]*\]$`)

func (p *Page) removeCacheTag() {
	if count := len(p.Versions); count > 0 && p.Versions[count-1].Key == p.NextKeyMarker {
		return
	}
	if tag := cacheTagPattern.FindStringIndex(p.NextKeyMarker); tag != nil {
		p.NextKeyMarker, p.hadCacheTag = p.NextKeyMarker[:tag[0]], true
	}
}

// fetchPageAfter sends request with the key marker as its query parameter name.
func (c *Client) fetchPageAfter(ctx context.Context, request *request, name, marker string) (*Page, error) {
	request.addQuery(name, c.config.Prefix+marker)
	page, err := c.fetchPage(ctx, request)
	if capabilities := c.getListingCapabilities(); err != nil || page.IsTruncated || capabilities == nil ||
		capabilities.UntaggedKeyMarkers || c.config.Prefix+marker == "" {
		return page, err
	}
	confirmation := *request
	confirmation.query = append(request.query[:len(request.query)-1:len(request.query)-1], field{
		name, c.config.Prefix + marker + newCacheTag,
	})
	return c.fetchPage(ctx, &confirmation)
}

// hasUntaggedKeyMarkers needs two versions of the scratch key.
func (p *prober) hasUntaggedKeyMarkers(ctx context.Context) (bool, error) {
	page, err := p.client.ListVersions(ctx, VersionsRequest{Prefix: p.key, Limit: 1})
	return err == nil && !page.hadCacheTag, err
}

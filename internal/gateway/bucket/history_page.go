package bucket

import (
	"context"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// ListHistory returns up to limit of the versions and delete markers of key that are older than after, newest first.
// after is "" for the first page. hasMore implies a page that is not empty.
func (c *Client) ListHistory(
	ctx context.Context, key string, after model.VersionID, limit int,
) (versions []Version, hasMore bool, err error) {
	if after != "" && c.hasOrderedListings() {
		return c.resumeHistory(ctx, VersionsRequest{Prefix: key, KeyMarker: key, VersionMarker: after, Limit: limit})
	}
	isSkipping := after != "" // The other stores cannot be trusted to resume at a version.
	err = c.ScanHistory(ctx, key, func(version *Version) bool {
		hasMore = len(versions) == limit
		if !isSkipping && !hasMore {
			versions = append(versions, *version)
		}
		isSkipping = isSkipping && version.Version != after
		return !hasMore
	})
	if err == nil && isSkipping {
		err = status.Errorf(status.DataLoss, "version %q of key %q was deleted during the listing", after, key)
	}
	return versions, hasMore, err
}

// resumeHistory returns the first page of query that has a version of query.Prefix, if there is one.
func (c *Client) resumeHistory(ctx context.Context, query VersionsRequest) ([]Version, bool, error) {
	for {
		page, err := c.listVersions(ctx, query, true)
		if err != nil {
			return nil, false, err
		}
		hasMore := page.IsTruncated && page.NextKeyMarker == query.Prefix
		versions := slices.DeleteFunc(page.Versions, func(version Version) bool { return version.Key != query.Prefix })
		if len(versions) > 0 || !hasMore {
			return versions, hasMore, nil
		}
		query.VersionMarker = page.NextVersionMarker
	}
}

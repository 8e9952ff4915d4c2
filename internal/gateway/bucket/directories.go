package bucket

import (
	"context"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/platform/status"
)

// This file makes a store without Capabilities.FlatKeys answer as a flat one would.

const prefixCheckConcurrency = 16

// findFirstKey returns the first current key with prefix, if there is one.
func (c *Client) findFirstKey(ctx context.Context, prefix string) (key string, isFound bool, err error) {
	for query := (ListRequest{Prefix: prefix, Limit: 1}); ; {
		page, err := c.listObjects(ctx, query)
		switch {
		case err != nil:
			return "", false, err
		case len(page.Versions) > 0:
			return page.Versions[0].Key, true, nil
		case !page.IsTruncated:
			return "", false, nil
		}
		query.ContinuationToken = page.NextContinuationToken
	}
}

// rejectDirectory returns status.NotFound if object is one of the store's own directories.
func (c *Client) rejectDirectory(ctx context.Context, object *Object) error {
	if object.Size > 0 || object.Version != NullVersion {
		return nil
	}
	if capabilities, _ := c.GetCapabilities(); capabilities.FlatKeys {
		return nil
	}
	key, isFound, err := c.findFirstKey(ctx, object.Key)
	if err == nil && (!isFound || key != object.Key) {
		return status.Errorf(status.NotFound, "%q is a directory of the store and not an object", object.Key)
	}
	return err
}

// isBlockedByDirectory reports whether key is an absent directory marker for which If-None-Match
// fails only because the store has a directory of its own there.
func (c *Client) isBlockedByDirectory(ctx context.Context, key string, condition Condition) bool {
	if capabilities, _ := c.GetCapabilities(); capabilities.FlatKeys || condition.Unconditional || condition.ETag != "" || !strings.HasSuffix(key, "/") {
		return false
	}
	_, err := c.Head(ctx, key, "")
	return status.Is(err, status.NotFound)
}

// listWithoutDirectories corrects two effects: starting after "d" skips "d/", and a directory stays a
// common prefix after its last key is deleted.
func (c *Client) listWithoutDirectories(ctx context.Context, query ListRequest) (*Page, error) {
	startAfter := query.StartAfter
	if last, width := utf8.DecodeLastRuneInString(startAfter); width > 0 && last > 0 && last != '/' {
		query.StartAfter = startAfter[:len(startAfter)-width] + string([]rune{last - 1, utf8.MaxRune})
	}
	page, err := c.listObjects(ctx, query)
	if err != nil {
		return nil, err
	}
	page.Versions = slices.DeleteFunc(page.Versions, func(version Version) bool { return startAfter != "" && version.Key == startAfter })
	var group errgroup.Group
	group.SetLimit(prefixCheckConcurrency)
	for index, prefix := range page.Prefixes {
		group.Go(func() error {
			_, isFound, err := c.findFirstKey(ctx, prefix)
			if !isFound {
				page.Prefixes[index] = ""
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	page.Prefixes = slices.DeleteFunc(page.Prefixes, func(prefix string) bool { return prefix == "" })
	return page, nil
}

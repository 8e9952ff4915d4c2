package bucket

import (
	"context"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/platform/status"
)

// This file finds the common prefixes without a current object on a store without Capabilities.FlatKeys.
// It sends few ListObjectVersions, because for each one SeaweedFS reads all siblings of the prefix.

// maxBatchLength bounds the deleted keys of a directory, and its subdirectories. Together they stay below the limit of
// one ListObjectsV2.
const maxBatchLength = maxPageLength / 2

// filterPrefixes returns the prefixes that satisfy isSelected, which it calls concurrently.
func filterPrefixes(prefixes []string, isSelected func(prefix string) (bool, error)) ([]string, error) {
	selected := make([]string, len(prefixes))
	var group errgroup.Group
	group.SetLimit(prefixCheckConcurrency)
	for index, prefix := range prefixes {
		group.Go(func() error {
			isMatch, err := isSelected(prefix)
			if isMatch {
				selected[index] = prefix
			}
			return err
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(selected, func(prefix string) bool { return prefix == "" }), err
}

// findEmptyPrefixes returns those of the sorted prefixes that no current object has.
func (c *Client) findEmptyPrefixes(ctx context.Context, prefixes []string) ([]string, error) {
	if isProbed := c.getListingCapabilities() != nil; c.hasOrderedListings() {
		return filterPrefixes(prefixes, func(prefix string) (bool, error) {
			first, err := c.findFirstObject(ctx, prefix)
			if first == nil && err == nil && !isProbed {
				err = c.checkPrefixDeleted(ctx, prefix)
			}
			return first == nil, err
		})
	}
	candidates, err := filterPrefixes(prefixes, func(prefix string) (bool, error) {
		isCurrent, err := c.isFirstObjectCurrent(ctx, prefix)
		return !isCurrent, err
	})
	if err != nil {
		return nil, err
	}
	isDeleted, err := c.findDeletedPrefixes(ctx, candidates)
	if err != nil {
		return nil, err
	}
	return filterPrefixes(candidates, func(prefix string) (bool, error) {
		if isDeleted[prefix] {
			if isEmpty, err := c.hasNoMarkers(ctx, prefix); isEmpty || err != nil {
				return isEmpty, err
			}
		}
		isFound, err := c.hasObjects(ctx, prefix)
		return !isFound, err
	})
}

// checkPrefixDeleted fails unless an untruncated version listing has versions with prefix, none of them is current, and
// no marker has prefix. That holds without Capabilities.OrderedListings too, so it needs no probe.
func (c *Client) checkPrefixDeleted(ctx context.Context, prefix string) error {
	page, err := c.listVersions(ctx, VersionsRequest{Prefix: prefix, Limit: maxBatchLength}, false)
	if err != nil {
		return err
	}
	versions := slices.DeleteFunc(page.Versions, func(version Version) bool {
		return !strings.HasPrefix(version.Key, prefix)
	})
	if !page.IsTruncated && len(versions) > 0 &&
		!slices.ContainsFunc(versions, func(version Version) bool { return version.isCurrent() }) {
		if isEmpty, err := c.hasNoMarkers(ctx, prefix); isEmpty || err != nil {
			return err
		}
	}
	return status.Errorf(status.Unavailable, "the empty listing of %q cannot be trusted before bucket %q is probed",
		prefix, c.config.Bucket)
}

// findDeletedPrefixes returns the prefixes for which an untruncated version listing of several of them has no current
// version. Such a listing is complete, except for directory markers.
func (c *Client) findDeletedPrefixes(ctx context.Context, prefixes []string) (map[string]bool, error) {
	var mutex sync.Mutex
	isDeleted := map[string]bool{}
	for batches := [][]string{prefixes}; len(batches) > 0; {
		var nextBatches [][]string
		var group errgroup.Group
		group.SetLimit(prefixCheckConcurrency)
		for _, batch := range batches {
			if len(batch) == 0 || batch[0] == batch[len(batch)-1] {
				continue
			}
			group.Go(func() error {
				sharedPrefix, partitions := partitionPrefixes(batch)
				page, err := c.listVersions(ctx, VersionsRequest{Prefix: sharedPrefix, Limit: maxBatchLength}, false)
				if err != nil {
					return err
				}
				mutex.Lock()
				defer mutex.Unlock()
				if page.IsTruncated {
					nextBatches = append(nextBatches, partitions...)
					return nil
				}
				for _, prefix := range batch {
					isDeleted[prefix] = !slices.ContainsFunc(page.Versions, func(version Version) bool {
						return version.isCurrent() && strings.HasPrefix(version.Key, prefix)
					})
				}
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		batches = nextBatches
	}
	return isDeleted, nil
}

// partitionPrefixes splits sorted prefixes by the first byte in which they differ. sharedPrefix has the whole
// characters before it.
func partitionPrefixes(prefixes []string) (sharedPrefix string, partitions [][]string) {
	first, last, length := prefixes[0], prefixes[len(prefixes)-1], 0
	for length < len(first) && first[length] == last[length] {
		length++
	}
	for index, prefix := range prefixes {
		if index == 0 || !strings.HasPrefix(prefixes[index-1], prefix[:min(length+1, len(prefix))]) {
			partitions = append(partitions, nil)
		}
		partitions[len(partitions)-1] = append(partitions[len(partitions)-1], prefix)
	}
	for length > 0 && !utf8.RuneStart(last[length]) {
		length--
	}
	return last[:length], partitions
}

// hasNoMarkers reports whether ListObjectsV2 shows that no marker has prefix, which has at most maxBatchLength deleted
// keys.
func (c *Client) hasNoMarkers(ctx context.Context, prefix string) (bool, error) {
	if first, err := c.findFirstObject(ctx, prefix); err != nil || first != nil {
		return false, err
	}
	page, err := c.listObjects(ctx, ListRequest{Prefix: prefix, Delimiter: "/", Limit: maxPageLength})
	if err != nil || page.IsTruncated || len(page.Versions) > 0 || len(page.Prefixes) >= maxBatchLength {
		return false, err
	}
	for _, subdirectory := range page.Prefixes {
		if len(subdirectory) <= len(prefix) {
			return false, nil
		}
		if isEmpty, err := c.hasNoMarkers(ctx, subdirectory); !isEmpty {
			return false, err
		}
	}
	return true, nil
}

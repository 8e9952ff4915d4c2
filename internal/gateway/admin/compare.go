package admin

import (
	"context"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
)

const (
	comparePageSize    = 1000
	inspectConcurrency = 16
)

// serveCompare compares one range of a directory's entries with the same range of its keys, and
// inspects each key that does not match. Names and keys sort almost alike: an item that falls into
// different pages on the two sides is only inspected without need.
func (s *Server) serveCompare(ctx context.Context, _ *rpc.Conn, request *compareRequest) (*compareReply, error) {
	directory, isExact, err := s.findDirectory(ctx, request.Prefix)
	if err != nil || !isExact {
		return nil, err
	}
	query := &bucketsync.SummaryQuery{Directory: directory.ID, After: request.After, Limit: comparePageSize}
	summaries, err := bucketsync.ListSummaries.Call(ctx, s.Node, directory.ID.Home(), query)
	if err != nil {
		return nil, engine.IgnoreStale(err)
	}
	reply := &compareReply{IsImported: directory.Listed, Next: summaries.Next}
	// unmatched maps keys to ETags, and the prefixes of subdirectories to "".
	unmatched := map[string]string{}
	if directory.Listed {
		if unmatched, reply.Next, err = s.listKeyRange(ctx, request, summaries.Next); err != nil {
			return nil, err
		}
	}
	for _, entry := range summaries.Entries {
		if reply.Next != "" && entry.Location.Name > reply.Next {
			break
		}
		key := request.Prefix + keymap.DecodeName(entry.Location.Name)
		if entry.Stat.Kind == model.KindDirectory {
			key += "/"
			reply.Subprefixes = append(reply.Subprefixes, key)
		} else {
			reply.FileCount++
		}
		if etag, isListed := unmatched[key]; isListed &&
			(entry.Stat.Kind == model.KindDirectory || (!request.CompareContent && matchesETag(&entry, key, etag))) {
			delete(unmatched, key)
		} else {
			unmatched[key] = ""
		}
	}
	reply.Suspects, err = s.findSuspects(ctx, slices.Collect(maps.Keys(unmatched)), request.CompareContent)
	return reply, err
}

func matchesETag(entry *bucketsync.EntrySummary, key, etag string) bool {
	return entry.Sync.HasExported(key, entry.Change) && entry.Sync.Source.ETag == etag &&
		entry.Sync.Source.Size == entry.Stat.Size
}

// listKeyRange lists the items in (request.After, end], where an empty end is unbounded. It lowers
// end if the range exceeds one page.
func (s *Server) listKeyRange(
	ctx context.Context, request *compareRequest, end string,
) (map[string]string, string, error) {
	query := bucket.ListRequest{Prefix: request.Prefix, Delimiter: "/", Limit: comparePageSize}
	if request.After != "" {
		query.StartAfter = request.Prefix + request.After
	}
	items := map[string]string{}
	var page *bucket.Page
	for page == nil || (page.IsTruncated && len(items) == 0) {
		var err error
		if page, err = s.Bucket.List(ctx, query); err != nil {
			return nil, "", err
		}
		query.ContinuationToken = page.NextContinuationToken
		for _, version := range page.Versions {
			items[version.Key] = version.ETag
		}
		for _, prefix := range page.Prefixes {
			items[prefix] = ""
		}
		delete(items, query.StartAfter) // a common prefix is repeated
	}
	if page.IsTruncated {
		// The lower bound keeps a page that holds only the directory's marker from ending the comparison.
		last := max(strings.TrimPrefix(slices.Max(slices.Collect(maps.Keys(items))), request.Prefix), "\x01")
		if end == "" || last < end {
			end = last
		}
	}
	maps.DeleteFunc(items, func(key, _ string) bool {
		return engine.IsReserved(key) || (end != "" && key > request.Prefix+end)
	})
	return items, end, nil
}

func (s *Server) findSuspects(ctx context.Context, keys []string, compareContent bool) ([]PathStatus, error) {
	results, err := inspectConcurrently(ctx, keys, func(ctx context.Context, key string) (*PathStatus, error) {
		return s.inspectKey(ctx, key, compareContent)
	})
	return slices.DeleteFunc(results, func(result PathStatus) bool { return result.State.IsAgreed() }), err
}

// inspectConcurrently returns the result of inspect for each of keys, in their order.
func inspectConcurrently(
	ctx context.Context, keys []string, inspect func(context.Context, string) (*PathStatus, error),
) ([]PathStatus, error) {
	results := make([]PathStatus, len(keys))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(inspectConcurrency)
	for index, key := range keys {
		group.Go(func() error {
			result, err := inspect(ctx, key)
			if err == nil {
				results[index] = *result
			}
			return err
		})
	}
	return results, group.Wait()
}

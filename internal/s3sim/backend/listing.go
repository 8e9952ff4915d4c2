package backend

import (
	"container/heap"
	"context"
	"strings"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/s3sim/objects"
)

const (
	maxShardPageSize = 4096
	// afterAllKeys is greater than every byte of a UTF-8 key.
	afterAllKeys = "\xff"
)

// ListQuery describes one page of a listing.
type ListQuery struct {
	Listing           objects.Listing
	Prefix, Delimiter string
	// AfterKey is the exclusive lower bound, or empty.
	AfterKey string
	// AfterRank, if it is not 0, starts the page inside AfterKey, after that version or upload.
	AfterRank objects.Rank
	Limit     int
}

// getCommonPrefix returns the common prefix that key is listed as, or an empty string.
func (q *ListQuery) getCommonPrefix(key string) string {
	rest, hasPrefix := strings.CutPrefix(key, q.Prefix)
	if index := strings.Index(rest, q.Delimiter); hasPrefix && q.Delimiter != "" && index >= 0 {
		return key[:len(q.Prefix)+index+len(q.Delimiter)]
	}
	return ""
}

// getStarts returns the inclusive lower bounds for the shards and for the base layer.
func (q *ListQuery) getStarts() (shardStart, baseStart string) {
	if prefix := q.getCommonPrefix(q.AfterKey); prefix != "" {
		return prefix + afterAllKeys, prefix + afterAllKeys
	}
	if q.AfterRank != 0 {
		return objects.MakePositionAfter(q.Listing, q.AfterKey, q.AfterRank), q.AfterKey
	}
	return q.AfterKey + "\x01", q.AfterKey + "\x01"
}

// List returns a page of entries, and whether more follow. The page reflects every write that was
// acknowledged before the call.
func (b *Backend) List(
	ctx context.Context, bucket *Bucket, query ListQuery,
) (entries []objects.ListEntry, isTruncated bool, err error) {
	if query.Limit == 0 || strings.ContainsRune(query.Prefix, 0) {
		return nil, false, nil
	}
	query.AfterKey, _, _ = strings.Cut(query.AfterKey, "\x00")
	shardStart, baseStart := query.getStarts()
	stored, err := b.openCursors(ctx, objects.ListRequest{
		Bucket: bucket.ID, Listing: query.Listing, Prefix: query.Prefix, Delimiter: query.Delimiter, Start: shardStart,
		Limit: query.Limit + 1,
	})
	if err != nil {
		return nil, false, err
	}
	base := baseCursor{bucket: bucket, query: &query}
	if query.Listing != objects.Uploads {
		base.index = bucket.Base.CountBefore(max(baseStart, query.Prefix))
		base.end = bucket.Base.CountBefore(query.Prefix + afterAllKeys)
	}
	base.advance()

	for len(entries) <= query.Limit {
		if len(stored) == 0 || base.count > 0 && base.entry.Key < stored[0].entries[0].Key {
			if base.count == 0 {
				return entries, false, nil
			}
			entries = appendEntry(entries, base.entry)
			base.advance()
			continue
		}
		entry := stored[0].entries[0]
		if entry.HiddenCount == 0 {
			entries = appendEntry(entries, entry)
		}
		base.subtract(&entry)
		if len(entries) <= query.Limit {
			if err := b.advanceCursors(ctx, &stored); err != nil {
				return nil, false, err
			}
		}
	}
	return entries[:query.Limit], true, nil
}

// appendEntry appends entry unless it repeats the last common prefix.
func appendEntry(entries []objects.ListEntry, entry objects.ListEntry) []objects.ListEntry {
	if entry.IsPrefix && len(entries) > 0 && entries[len(entries)-1].Key == entry.Key {
		return entries
	}
	return append(entries, entry)
}

// baseCursor iterates over the entries of the base layer.
type baseCursor struct {
	bucket     *Bucket
	query      *ListQuery
	index, end int
	entry      objects.ListEntry
	// count is the number of documents in entry that no stored record hides. It is 0 at the end.
	count int
}

func (c *baseCursor) advance() {
	if c.count = 0; c.index >= c.end {
		return
	}
	key := c.bucket.Base.GetKey(c.index)
	if prefix := c.query.getCommonPrefix(key); prefix != "" {
		c.entry, c.count = objects.ListEntry{Key: prefix, IsPrefix: true},
			c.bucket.Base.CountBefore(prefix+afterAllKeys)-c.index
	} else {
		c.entry, c.count = objects.ListEntry{Key: key, Summary: c.bucket.getBaseSummary(c.index)}, 1
	}
	c.index += c.count
}

// subtract accounts for the documents of the current entry that stored hides or replaces.
func (c *baseCursor) subtract(stored *objects.ListEntry) {
	switch {
	case c.count == 0 || stored.Key != c.entry.Key:
		return
	case stored.IsPrefix:
		c.count -= stored.HiddenCount
	case c.query.Listing == objects.CurrentObjects || stored.Summary.Rank == 0:
		c.count--
	}
	if c.count == 0 {
		c.advance()
	}
}

// shardCursor iterates over the entries of one shard.
type shardCursor struct {
	shard statemachine.ShardID
	// request reads the next page. Its Start is empty after the last page.
	request  objects.ListRequest
	entries  []objects.ListEntry
	isSpread bool
}

func (b *Backend) fetchPage(ctx context.Context, cursor *shardCursor) error {
	request := cursor.request
	response, err := b.listShard(ctx, cursor.shard, request)
	if err != nil {
		return err
	}
	cursor.entries, cursor.isSpread = response.Entries, response.IsSpread
	cursor.request.Start, cursor.request.Limit = response.Next, min(request.Limit+request.Limit/2+1, maxShardPageSize)
	return nil
}

// openCursors reads the first page of each shard that can hold entries.
func (b *Backend) openCursors(ctx context.Context, request objects.ListRequest) (cursorHeap, error) {
	shardCount := len(b.queues)
	cursors := make([]*shardCursor, shardCount)
	directory := directoryKey{request.Bucket, objects.GetDirectoryName(request.Prefix)}
	_, isSpread := b.spread.GetIfPresent(directory)
	if !isSpread {
		home := &shardCursor{shard: objects.GetHomeShard(request.Prefix, shardCount), request: request}
		if err := b.fetchPage(ctx, home); err != nil {
			return nil, err
		}
		if cursors[home.shard-1], isSpread = home, home.isSpread; isSpread {
			b.spread.Set(directory, struct{}{})
		}
	}
	if isSpread {
		// A shard that has more than this share of the page is asked again.
		request.Limit = min(request.Limit, request.Limit*5/4/shardCount+16)
		var fetches errgroup.Group
		for index := range cursors {
			if cursors[index] == nil {
				cursors[index] = &shardCursor{shard: statemachine.ShardID(index + 1), request: request}
				fetches.Go(func() error { return b.fetchPage(ctx, cursors[index]) })
			}
		}
		if err := fetches.Wait(); err != nil {
			return nil, err
		}
	}
	var nonEmpty cursorHeap
	for _, cursor := range cursors {
		if cursor != nil && len(cursor.entries) > 0 {
			heap.Push(&nonEmpty, cursor)
		}
	}
	return nonEmpty, nil
}

// advanceCursors drops the least entry of cursors.
func (b *Backend) advanceCursors(ctx context.Context, cursors *cursorHeap) error {
	least := (*cursors)[0]
	if least.entries = least.entries[1:]; len(least.entries) == 0 && least.request.Start != "" {
		if err := b.fetchPage(ctx, least); err != nil {
			return err
		}
	}
	if len(least.entries) == 0 {
		heap.Pop(cursors)
	} else {
		heap.Fix(cursors, 0)
	}
	return nil
}

// cursorHeap orders non-empty cursors by their first key. Only common prefixes occur on two shards.
type cursorHeap []*shardCursor

func (h cursorHeap) Len() int           { return len(h) }
func (h cursorHeap) Less(i, j int) bool { return h[i].entries[0].Key < h[j].entries[0].Key }
func (h cursorHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *cursorHeap) Push(cursor any)   { *h = append(*h, cursor.(*shardCursor)) }

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

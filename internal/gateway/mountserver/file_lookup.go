package mountserver

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// writerCheckTimeout is short because the host's kernel locks the directory during a lookup. The open
// that follows repeats a check that did not finish.
const writerCheckTimeout = 250 * time.Millisecond

func (c *call) lookupFile(ctx context.Context, request *protocol.FileLookupRequest) (*protocol.FileLookupReply, error) {
	lookup := &protocol.LookupRequest{
		Location: request.Location, Content: request.IsWriter || request.NeedsExtents,
		Lease: request.Lease, Renewals: request.Renewals,
	}
	c.isReader = request.NeedsBytes
	entry, err := c.lookupName(ctx, lookup)
	isChecked := false
	if err == nil && request.IsWriter && entry.Snapshot.Stat.Kind == model.KindFile {
		c.term.writers.recordWriter(&entry.Snapshot.Stat, c.conn)
		if request.NeedsBytes {
			c.prefetchContent(ctx, &entry.Snapshot) // fills the cache during the check
		}
		checkCtx, cancel := context.WithTimeout(ctx, writerCheckTimeout)
		defer cancel()
		isChecked = c.awaitEarlyCheck(checkCtx, request.CheckID, lookup.Location, false) ||
			c.Syncer.CheckResolvedName(checkCtx, lookup.Location, request.Prefix) == nil
		entry, err = c.lookupName(ctx, lookup)
	}
	if err != nil || lookup.Content && entry.Found && !entry.HasExtents {
		return &protocol.FileLookupReply{}, err
	}
	found := protocol.FileRevision{Inode: entry.Snapshot.Stat.Inode, Revision: entry.Snapshot.Stat.Revision}
	if isChecked == request.IsWriter && request.NeedsBytes && found != request.Cached {
		c.inlineContent(ctx, &entry.Snapshot)
	}
	if err := c.holdChunks(ctx, request.Holder, entry.Snapshot.Extents); err != nil {
		return nil, err
	}
	return &protocol.FileLookupReply{Directory: lookup.Location.Directory, Entry: *entry, IsChecked: isChecked}, nil
}

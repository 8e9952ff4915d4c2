package mountserver

import (
	"cmp"
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/content"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	// truncationWait is how long after the close of a bare truncation a lookup waits for it.
	truncationWait = 100 * time.Millisecond
	// Extents within these limits cost less than a second request, and are sent unasked.
	maxUnaskedExtents     = 8
	maxUnaskedInlineBytes = 32 << 10
)

func (c *call) lookupName(ctx context.Context, request *protocol.LookupRequest) (*protocol.LookupReply, error) {
	counter := c.term.directories.GetCounter()
	reply, err := c.describeName(ctx, request)
	if err != nil {
		return nil, err
	}
	var directory model.InodeID
	if isLeasable(&reply.Snapshot.Stat) {
		directory = reply.Snapshot.Stat.Inode
	}
	reply.Lease = c.term.directories.Grant(c.conn, request.Lease, directory, counter)
	reply.Grants, err = c.grantRenewals(c.conn, request.Renewals)
	return reply, err
}

func (c *call) describeName(ctx context.Context, request *protocol.LookupRequest) (*protocol.LookupReply, error) {
	result, err := c.findEntry(ctx, request.Location, request.CheckBucket, request.Content)
	if status.Is(err, status.NotFound) && c.awaitReplacement(ctx, request.Location) {
		result, err = c.findEntry(ctx, request.Location, false, request.Content)
	}
	if err == nil && c.term.closes.isExpectedUnderOtherName(request.Location, &result.Reply.Snapshot.Stat) {
		err = c.awaitCloseForLookup(ctx, result.Reply.Snapshot.Stat.Inode, request.Content)
		if err == nil {
			result, err = c.findEntry(ctx, request.Location, false, request.Content)
		}
	}
	if err == nil && request.Content && c.term.closes.findRewrite(result.Reply.Snapshot.Stat.Inode) != nil {
		// The opens of its own host share the draft of a never-saved file.
		stat := &result.Reply.Snapshot.Stat
		err = c.checkGuardedRewrite(ctx, stat.Inode, stat.Revision > 0)
		if err == nil { // The rewrite can have been published since the lookup.
			result, err = c.findEntry(ctx, request.Location, false, request.Content)
		}
	}
	// The kernel reports a last close only after close has returned, so its save is probably in flight.
	for delay := time.Millisecond; err == nil && result.TruncationTime != 0 && delay < truncationWait; delay *= 2 {
		if time.Since(time.Unix(0, result.TruncationTime)) > truncationWait || clock.Sleep(ctx, delay) != nil {
			break
		}
		result, err = c.findEntry(ctx, request.Location, false, request.Content)
	}
	if err != nil && !status.Is(err, status.NotFound) {
		return nil, err
	}
	reply := &protocol.LookupReply{Found: err == nil}
	if err := c.term.recalls.awaitRecalls(ctx, request.Location); err != nil {
		return nil, err
	}
	if reply.Found {
		c.term.progress.applyProgress(&result.Reply.Snapshot.Stat)
		trimReply(&result.Reply, request.Content, false)
		stat := &result.Reply.Snapshot.Stat
		skipsContent := request.SkipsContent || c.term.closes.mayRefuseContent(stat.Inode)
		if skipsContent && !request.Content && stat.Kind == model.KindFile {
			result.Reply.Snapshot.Extents, result.Reply.HasExtents = nil, false
		}
		if err := c.withholdContent(ctx, result, false); err != nil {
			return nil, err
		}
		reply.Snapshot, reply.HasExtents = result.Reply.Snapshot, result.Reply.HasExtents
	}
	return reply, nil
}

func (c *call) findName(ctx context.Context, location model.Location, checkBucket bool) (*namespace.Result, error) {
	return c.findEntry(ctx, location, checkBucket, false)
}

// findEntry asks the namespace first, which also authorizes the request, and then the bucket if needed.
// An import during that check can leave the entry with placeholder permissions again, which no host may see.
func (c *call) findEntry(
	ctx context.Context, location model.Location, checkBucket, needsContent bool,
) (*namespace.Result, error) {
	if err := c.preparePrefixCheck(ctx, location.Directory); err != nil {
		return nil, err
	}
	if err := c.awaitCloseForLookup(ctx, location, needsContent); err != nil {
		return nil, err
	}
	skipsBucket := location.Directory == model.RootParent || !keymap.IsCanonical(location.Name)
	query := &namespace.FileQuery{
		Origin: makeOrigin(c.identity), File: model.FileRef{Location: location}, IsStat: !needsContent,
	}
	query.Origin.NamesChecked = skipsBucket
	if _, err := c.authorizeDirectory(ctx, &query.Origin, location.Directory, model.AccessSearch); err != nil {
		return nil, err
	}
	home := location.Directory.Home()
	result, err := namespace.Lookup.Call(ctx, c.term.leader, home, query)
	needsCheck := status.Is(err, status.Unlisted)
	if !skipsBucket && (err == nil || status.Is(err, status.NotFound)) {
		// A mount can open a file with the reply to any lookup. It reports the leased directories that need a check.
		needsCheck = checkBucket || c.Syncer.NeedsCheck(location)
		switch {
		case needsCheck:
		case err != nil || isUnreadableDirectory(&result.Reply.Snapshot.Stat):
			c.Syncer.NoteOpen(location, err != nil)
		case result.Reply.Snapshot.Stat.Kind != model.KindDirectory:
			c.Syncer.NoteFile(location)
		}
	}
	query.Origin.NamesChecked = true
	if needsCheck && c.isReader {
		ctx = content.WithReader(ctx)
	}
	for ; needsCheck; needsCheck = err == nil && result.Reply.Snapshot.Stat.PermissionSource == model.PermissionsUnknown {
		if err := cmp.Or(ctx.Err(), c.Syncer.CheckName(ctx, location)); err != nil {
			return nil, err
		}
		result, err = namespace.Lookup.Call(ctx, c.term.leader, home, query)
	}
	return result, err
}

func (c *call) getFile(ctx context.Context, request *protocol.GetFileRequest) (*protocol.FileReply, error) {
	if err := c.preparePrefixCheck(ctx, request.File.Location.Directory); err != nil {
		return nil, err
	}
	if err := c.awaitClose(ctx, request.File.Inode, false); err != nil {
		return nil, err
	}
	if err := c.checkGuardedRewrite(ctx, request.File.Inode, false); err != nil {
		return nil, err
	}
	query := &namespace.FileQuery{
		Origin: makeOrigin(c.identity), File: request.File, IsStat: !request.Content, RemovedTail: request.RemovedTail,
	}
	result, err := namespace.FindFile(ctx, c.term.leader, query)
	needsCheck := status.Is(err, status.Unlisted) // The file is unverified.
	if err == nil && request.File.Inode != model.RootDirectory {
		needsCheck = request.CheckBucket || c.Syncer.NeedsCheck(query.File.Location) ||
			isUnreadableDirectory(&result.Reply.Snapshot.Stat)
	}
	if needsCheck {
		if err = c.Syncer.CheckName(ctx, query.File.Location); err == nil {
			result, err = namespace.FindFile(ctx, c.term.leader, query)
		}
	}
	if err == nil && request.IncludesEntryChanges && result.Reply.Snapshot.Stat.Kind == model.KindDirectory {
		err = c.applyEntryChanges(ctx, &result.Reply)
	}
	if err == nil && result.Reply.Outcome == protocol.OutcomeUnlinked {
		err = c.confirmRemovedTail(ctx, &result.Reply.Snapshot)
	}
	if err != nil {
		return nil, err
	}
	if request.CheckBucket && request.Content { // Such is an open for writing.
		c.term.writers.recordWriter(&result.Reply.Snapshot.Stat, c.conn)
	}
	c.term.progress.applyProgress(&result.Reply.Snapshot.Stat)
	trimReply(&result.Reply, request.Content, request.ExtendedAttributes)
	if err := c.withholdContent(ctx, result, request.Content); err != nil {
		return nil, err
	}
	return &result.Reply, c.holdChunks(ctx, request.Holder, result.Reply.Snapshot.Extents)
}

// confirmRemovedTail pins the chunks of tail until the host does. If one was collected, it keeps only the extents after
// the last chunk.
func (c *call) confirmRemovedTail(ctx context.Context, tail *model.Snapshot) error {
	err := c.Chunks.Confirm(ctx, tail.Extents.ListChunks())
	if !status.Is(err, status.DataLoss) {
		return err
	}
	start := len(tail.Extents)
	for start > 0 && tail.Extents[start-1].Chunk == nil {
		start--
	}
	tail.Extents = tail.Extents[start:]
	return nil
}

// isUnreadableDirectory selects a directory that a host can keep using without a lookup, which would read its marker
// again.
func isUnreadableDirectory(stat *model.Stat) bool {
	return stat.Kind == model.KindDirectory && stat.PermissionSource == model.PermissionsUnreadable
}

func isLeasable(stat *model.Stat) bool {
	return stat.Kind == model.KindDirectory && !isUnreadableDirectory(stat)
}

func trimReply(reply *protocol.FileReply, keepContent, keepExtendedAttributes bool) {
	extents := reply.Snapshot.Extents
	if !keepContent && (len(extents) > maxUnaskedExtents || extents.CountInlineBytes() > maxUnaskedInlineBytes) {
		reply.Snapshot.Extents, reply.HasExtents = nil, false
	}
	if !keepExtendedAttributes {
		reply.ExtendedAttributes = nil
	}
}

// withholdContent removes from the reply of result what authorizeContent refuses. With isRequired it returns that
// refusal instead.
func (c *call) withholdContent(ctx context.Context, result *namespace.Result, isRequired bool) error {
	c.maskContent(result)
	reply := &result.Reply
	err := c.authorizeContent(ctx, new(makeOrigin(c.identity)), reply.Location.Directory, &reply.Snapshot.Stat)
	if isRequired || !status.Is(err, status.PermissionDenied) {
		return err
	}
	reply.Snapshot.Extents, reply.HasExtents, reply.ExtendedAttributes = nil, false, nil
	return nil
}

func (c *call) awaitExport(ctx context.Context, request *protocol.GetFileRequest) (*wire.Empty, error) {
	file, err := c.getFile(ctx, request)
	if status.Is(err, status.NotFound) {
		return c.awaitName(ctx, &protocol.AwaitNameRequest{Location: request.File.Location})
	}
	if err == nil && file.Snapshot.Stat.Kind == model.KindDirectory { // a message changes its marker
		err = statemachine.FlushOutbox(ctx, c.Node, file.Location.Directory.Home(), request.File.Inode.Home())
	}
	if err != nil {
		return nil, err
	}
	if file.Snapshot.Stat.ExtraLinkCount > 0 {
		return nil, c.Syncer.AwaitLinkExports(ctx, request.File)
	}
	return nil, c.Syncer.AwaitExport(ctx, request.File)
}

package client

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/api/dirlease"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const maxSymlinkBytes = 4095

var errNotFound = status.Errorf(status.NotFound, "no such file or directory")

// LookupName returns what a handle would see if it opened location now.
func (c *Client) LookupName(location model.Location) (model.Stat, error) {
	stat, _, err := c.LookupContent(location, false)
	return stat, err
}

// LookupContent is LookupName that, with needsContent, also returns a file's OpenOptions.Fallback.
func (c *Client) LookupContent(location model.Location, needsContent bool) (model.Stat, *model.Snapshot, error) {
	return c.lookupEntry(location, needsContent, true)
}

// lookupEntry is LookupContent that fetches the entries of a directory only with needsPage.
func (c *Client) lookupEntry(location model.Location, needsContent, needsPage bool) (stat model.Stat, content *model.Snapshot, err error) {
	if cached, isTrusted := c.findLeasedDirectory(location); isTrusted {
		return cached, nil, nil
	}
	ctx := c.getContext()
	if err := c.awaitSaves(ctx, location); err != nil {
		return stat, nil, err
	}
	var reply *protocol.LookupReply
	if !needsContent {
		reply = c.lookupInPage(location)
	}
	if reply == nil {
		if reply, err = c.sendLookup(ctx, &protocol.LookupRequest{Location: location, CheckBucket: c.config.Strict, Content: needsContent}, needsPage); err != nil {
			return stat, nil, err
		}
	}
	return c.acceptLookup(location, reply, needsContent)
}

func (c *Client) acceptLookup(location model.Location, reply *protocol.LookupReply, needsContent bool) (stat model.Stat, content *model.Snapshot, err error) {
	c.recordQueuedCheck(location)
	if !reply.Found {
		return stat, nil, errNotFound
	}
	c.sightings.recordImport(location, reply.Snapshot.Stat.ImportIndex)
	c.lookups.addLookup(location, &reply.Snapshot.Stat)
	if reply.HasExtents && reply.Snapshot.Stat.Kind != model.KindDirectory {
		c.recent.addSnapshot(&reply.Snapshot)
		if needsContent {
			content = &reply.Snapshot
		}
	}
	if file := c.findFile(reply.Snapshot.Stat.Inode); file != nil && reply.Snapshot.Stat.ExtraLinkCount > 0 {
		file.mutex.Lock()
		location = file.Ref.Location // A lookup of another name does not change the name that handles lock.
		file.mutex.Unlock()
	}
	return c.mergeAppends(c.observeStat(location, reply.Snapshot.Stat)), content, nil
}

// sendLookup asks the shard, and keeps the lease and the page of a directory that it finds.
func (c *Client) sendLookup(ctx context.Context, request *protocol.LookupRequest, needsPage bool) (*protocol.LookupReply, error) {
	var page *leasedPage
	if needsPage {
		page = c.prefetchPage(request.Location)
	}
	finishLookup := c.beginLookup(request.Location, &request.Lease)
	reply, err := call(ctx, c, mountrpc.Lookup, request)
	if err != nil {
		return nil, err
	}
	finishLookup(reply)
	if found := reply.Snapshot.Stat.Inode; page != nil && page.request.Shard == found.Home() {
		c.pages.setPage(found, page)
	}
	return reply, nil
}

// beginLookup sets the lease version of a request for location. finishLookup records its reply.
func (c *Client) beginLookup(location model.Location, version *dirlease.Version) (finishLookup func(*protocol.LookupReply)) {
	ticket, sendTime := c.directories.BeginLookup(location), clock.Now()
	*version = ticket.Version
	return func(reply *protocol.LookupReply) {
		c.roundTrip.recordReply(c.router.GetLeader(ticket.Shard), sendTime, clock.Now())
		c.directories.FinishLookup(ticket, &reply.Lease, &reply.Snapshot.Stat)
		c.pages.recordKind(location.Directory, reply.Snapshot.Stat.Kind)
	}
}

// GetLeasedDirectory returns the cached directory at location and how long it stays valid without
// a recall. The duration is not positive if there is none.
func (c *Client) GetLeasedDirectory(location model.Location) (model.Stat, time.Duration) {
	stat, remaining, _ := c.directories.Get(location)
	return stat, remaining
}

// DropDirectory removes a directory that is gone from the cache. An import removes one without a recall.
func (c *Client) DropDirectory(ref model.FileRef) {
	c.directories.ApplyRecall(&dirlease.Recall{Shard: ref.Location.Directory.Home(), Directory: ref.Inode})
}

// GetStat is LookupName for an inode, which it follows through renames.
func (c *Client) GetStat(ref model.FileRef) (model.Stat, error) {
	reply, err := call(c.getContext(), c, mountrpc.GetFile, &protocol.GetFileRequest{File: ref})
	if err != nil {
		return model.Stat{}, err
	}
	return c.observeStat(reply.Location, reply.Snapshot.Stat), nil
}

// GetExtendedAttributes returns the user.* attributes of an inode.
func (c *Client) GetExtendedAttributes(ref model.FileRef) ([]model.ExtendedAttribute, error) {
	reply, err := call(c.getContext(), c, mountrpc.GetFile, &protocol.GetFileRequest{File: ref, ExtendedAttributes: true})
	if err != nil {
		return nil, err
	}
	return reply.ExtendedAttributes, nil
}

// ReadDirectory returns one page of a listing.
func (c *Client) ReadDirectory(request *protocol.ReadDirectoryRequest) (*protocol.ReadDirectoryReply, error) {
	defer c.pages.recordListing(request.Directory)
	if request.After == "" {
		defer c.recordQueuedCheck(model.Location{Directory: request.Directory})
		if reply := c.listFromPage(request.Directory, request.Limit); reply != nil {
			return reply, nil
		}
	}
	request.CheckBucket = c.config.Strict
	reply, err := call(c.getContext(), c, mountrpc.ReadDirectory, request)
	if err != nil {
		return nil, err
	}
	return reply.Decompress()
}

// ReadSymlink returns the target of the symlink that a lookup described with stat.
func (c *Client) ReadSymlink(ref model.FileRef, stat model.Stat) ([]byte, error) {
	handle, err := c.OpenFile(ref, &stat, OpenOptions{})
	if err != nil {
		return nil, err
	}
	defer handle.Release(0)
	target := make([]byte, min(handle.GetStat().Size, maxSymlinkBytes))
	_, err = handle.ReadAt(target, 0)
	return target, err
}

// CreateEntry makes an inode of any kind but a regular file.
func (c *Client) CreateEntry(thread process.Thread, request *protocol.CreateRequest) (model.Stat, error) {
	request.LastRead = c.getLastReadOfName(thread, request.Location)
	reply, err := mutateAs(c, thread, mountrpc.Create, request, &request.ID)
	if err != nil {
		return model.Stat{}, err
	}
	c.settleLastRead(thread, request.Location, request.LastRead, reply)
	return reply.Snapshot.Stat, c.awaitNames(reply.Snapshot.Stat.Kind, request.Location)
}

// LinkFile gives a file another name. It first saves what the caller has written to that file.
func (c *Client) LinkFile(thread process.Thread, request *protocol.LinkRequest) (model.Stat, error) {
	err := c.saveBeforeLink(thread, request.File.Inode)
	if err != nil {
		return model.Stat{}, err
	}
	c.transferStaleRead(thread, request.File.Location)
	request.LastRead = c.getLastReadOfName(thread, request.Location)
	reply, err := mutateAs(c, thread, mountrpc.Link, request, &request.ID)
	if status.Is(err, status.WouldBlock) {
		err = ErrNeverSaved
	}
	if err != nil {
		return model.Stat{}, err
	}
	stat := c.observeStat(request.File.Location, reply.Snapshot.Stat)
	return stat, c.awaitNames(stat.Kind, request.Location)
}

// RemoveEntry is unlink and rmdir. It returns the time of the change on the gateway's clock.
func (c *Client) RemoveEntry(thread process.Thread, request *protocol.RemoveRequest) (changeTime int64, err error) {
	if request.IsDirectory {
		if err := c.checkRemovedDirectory(request.Location); err != nil {
			return 0, err
		}
	}
	if !request.IsDirectory {
		request.LastRead = c.getLastReadForUnlink(thread, request.Location)
		c.recordRemover(thread, request.Location)
		c.keepSeparatedWrites(request.Location)
	}
	c.followAppendsAt(request.Location)
	reply, err := c.sendRemoval(thread, request)
	if err != nil {
		return 0, err
	}
	c.recordRemoval(reply.Snapshot.Stat.Inode)
	if file := c.findFile(reply.Snapshot.Stat.Inode); file != nil && reply.Snapshot.Stat.ExtraLinkCount == 0 {
		file.mutex.Lock()
		file.MarkLocal()
		file.mutex.Unlock()
	}
	c.expireFilesAt(request.Location)
	return reply.Snapshot.Stat.ChangeTime, c.awaitNames(reply.Snapshot.Stat.Kind, request.Location)
}

// RenameEntry moves an entry. It returns the time of the change on the gateway's clock.
func (c *Client) RenameEntry(thread process.Thread, request *protocol.RenameRequest) (changeTime int64, err error) {
	if err := c.checkRemovedDirectory(request.Target); err != nil {
		return 0, err
	}
	if err := c.saveBeforeRename(thread, request); err != nil {
		return 0, err
	}
	c.transferStaleRead(thread, request.Source)
	request.LastRead = c.getLastReadOfName(thread, request.Target)
	if err := c.reportReadsBelowTarget(thread, request); err != nil {
		return 0, err
	}
	request.EarlierImport = c.sightings.findEarlierImport(request.Source, request.Target)
	if request.Source != request.Target {
		c.recordRemover(thread, request.Target)
		c.keepSeparatedWrites(request.Target)
	}
	c.followAppendsAt(request.Target)
	source := c.lookups.findLookup(request.Source)
	reply, err := mutateAs(c, thread, mountrpc.Rename, request, &request.ID)
	if err != nil {
		return 0, err
	}
	stat := reply.Snapshot.Stat
	if request.Source != request.Target { // The kernel sends such a request if the two lookups gave different nodes.
		c.recordFormerName(thread, request.Source, source, &stat)
	}
	c.settleLastRead(thread, request.Target, request.LastRead, reply)
	c.expireFilesAt(request.Target)
	c.observeStat(reply.Location, stat)
	return stat.ChangeTime, c.awaitNames(stat.Kind, reply.Location, request.Source)
}

// SetAttributes changes attributes and returns the result as LookupName does.
func (c *Client) SetAttributes(thread process.Thread, request *protocol.SetAttributesRequest) (model.Stat, error) {
	file := c.findFile(request.File.Inode)
	reply, err := mutateAs(c, thread, mountrpc.SetAttributes, request, &request.ID)
	if err == nil && reply.Outcome != protocol.OutcomeApplied { // The request has reached a conflict copy instead of the file.
		return reply.Snapshot.Stat, nil
	}
	if file != nil && request.Extended == nil && (err == nil || isGone(err)) {
		if stat := file.applyAttributes(request); err != nil {
			return stat, nil // an open file without a name keeps its attributes on this host only
		}
	}
	if err != nil {
		return model.Stat{}, err
	}
	stat := c.observeStat(reply.Location, reply.Snapshot.Stat)
	return stat, c.awaitExport(c.getContext(), model.FileRef{Location: reply.Location, Inode: stat.Inode})
}

// mutateAs sends a mutation that belongs to no handle.
func mutateAs[Request any](c *Client, thread process.Thread,
	method rpc.Method[Request, protocol.FileReply], request *Request, id *model.RequestID,
) (*protocol.FileReply, error) {
	ctx := c.getContext()
	held, err := c.authorizeChange(ctx, thread)
	if err != nil {
		return nil, err
	}
	reply, err := mutate(withCallers(ctx, thread), c, held, method, request, id)
	if held.canRetry(err) {
		return mutateAs(c, thread, method, request, id)
	}
	return reply, err
}

// awaitExport waits, under strict consistency, until the bucket has the saves of a file.
func (c *Client) awaitExport(ctx context.Context, ref model.FileRef) error {
	if !c.config.Strict {
		return nil
	}
	if _, err := call(ctx, c, mountrpc.AwaitExport, &protocol.GetFileRequest{File: ref}); !isGone(err) {
		return err
	}
	return nil
}

// awaitNames waits, under strict consistency, until the bucket reflects the names that an inode of
// kind has gained or lost.
func (c *Client) awaitNames(kind model.Kind, locations ...model.Location) error {
	if !c.config.Strict {
		return nil
	}
	for _, location := range locations {
		request := &protocol.AwaitNameRequest{Location: location, IsDirectory: kind == model.KindDirectory}
		if _, err := call(c.getContext(), c, mountrpc.AwaitName, request); err != nil && !isGone(err) {
			return err
		}
	}
	return nil
}

// isGone reports whether err says that an inode has no name.
func isGone(err error) bool { return status.Is(err, status.NotFound) || status.Is(err, status.Stale) }

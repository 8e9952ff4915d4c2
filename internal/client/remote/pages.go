package remote

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// A page is a run of a directory's entries under a read lease of about one round trip. Its leader
// reveals no change of them until the lease ends, so an answer from a page equals the leader's own. A host
// asks for one together with the lookup of a directory, and while it looks up the names of a listing.

const (
	// A lease lasts for one round trip and then this long, for the kernel's next requests.
	prefetchUseTime = 2 * time.Millisecond
	scanUseTime     = 10 * time.Millisecond
	// firstPageLength is the limit of a page when nothing predicts how much of it is used.
	firstPageLength = 128
	// verificationTimeout is the further time for which a lookup waits for a page that needs the bucket.
	verificationTimeout = 2 * time.Second
	// maxPageCallCount bounds the calls that wait for an unavailable shard.
	maxPageCallCount = 256
)

// leasedPage is a page or the call that fetches it.
type leasedPage struct {
	request protocol.PageRequest
	// sendTime is on clock.Now.
	sendTime time.Duration
	// isReadAhead means that nobody waits for the reply, so that its delay says nothing about the round trip.
	isReadAhead atomic.Bool
	// reply is set before loaded is closed. It has no lease if the call has failed.
	reply  *protocol.Page
	loaded chan struct{}
}

// getExpiry returns the end of the lease on clock.Now. p must be loaded.
func (p *leasedPage) getExpiry() time.Duration {
	return p.sendTime + DiscountDrift(p.reply.Delay+p.request.Duration)
}

// getWaitDeadline returns the time on clock.Now after which a lookup does not wait for p.
func (p *leasedPage) getWaitDeadline() time.Duration {
	if p.request.Verifies {
		return p.sendTime + p.request.Duration + verificationTimeout
	}
	return p.sendTime + p.request.Duration
}

func (p *leasedPage) setReply(reply *protocol.Page) {
	p.reply = cmp.Or(reply, &protocol.Page{})
	close(p.loaded)
}

// newPage must precede the call. It returns nil if the page could not be used.
func (c *Client) newPage(request protocol.PageRequest, useTime time.Duration) *leasedPage {
	mean, upperBound := c.roundTrip.getEstimate()
	request.Duration = min((upperBound+useTime)*10/9, statemachine.MaxReadLease)
	if c.config.Strict || mean >= DiscountDrift(request.Duration) {
		return nil
	}
	return &leasedPage{request: request, sendTime: clock.Now(), loaded: make(chan struct{})}
}

// requestPage is newPage that also starts the call.
func (c *Client) requestPage(request protocol.PageRequest, useTime time.Duration) *leasedPage {
	page := c.newPage(request, useTime)
	isStarted := page != nil && c.pageCalls.TryGo(func() error {
		c.sendPageRequest(page)
		return nil
	})
	if !isStarted {
		return nil
	}
	return page
}

// sendPageRequest drops any error, because the lookup that needs the page then asks the shard and reports its own.
func (c *Client) sendPageRequest(page *leasedPage) {
	reply, err := Call(c.NewCallContext(), c, mountrpc.LeasePage, &page.request)
	if err == nil && !page.isReadAhead.Load() {
		c.roundTrip.addSample(clock.Now() - page.sendTime - reply.Delay)
	}
	page.setReply(reply)
}

// prefetchPage asks for the entries of location if that is probably a directory. A page costs more than a lookup and
// delays writers, so a near gateway is asked only during a walk of a tree.
func (c *Client) prefetchPage(location model.Location, next NextLookup) *leasedPage {
	if !c.pages.expectsDirectory(location.Directory) {
		return nil
	}
	isScanned := c.pages.isScanned(location.Directory)
	if isScanned && c.readLeasesAhead(location) || !isScanned && c.isNear(location.Directory) {
		return nil
	}
	if isScanned || c.pages.expectsNeighbors() {
		next = NextLookup{}
	}
	if next.SkipsPages {
		return nil
	}
	shard, isKnown := c.predictHome(location)
	if !isKnown {
		return nil
	}
	request := protocol.PageRequest{Shard: shard, Location: location, Limit: firstPageLength}
	if next.Name != "" {
		request.Start, request.Limit = next.Name, 1
	}
	return c.requestPage(request, prefetchUseTime)
}

// predictHome returns the shard that has the entries of a directory at location, unless it or an ancestor was renamed.
func (c *Client) predictHome(location model.Location) (_ statemachine.ShardID, isKnown bool) {
	names := []string{location.Name}
	for ancestor, root := location, c.Root().Inode; ancestor.Directory != root; names = append(names, ancestor.Name) {
		ancestor, _, isKnown = c.describeDirectory(ancestor.Directory)
		if !isKnown || len(names) > keymap.MaxKeyBytes {
			return 0, false
		}
	}
	slices.Reverse(names)
	prefix := keymap.DecodePrefix(append(splitPath(c.subdirectory), names...))
	return model.GetPrefixShard(prefix, c.router.ShardCount()), true
}

// fetchFirstPage starts the call for the first entries of directory, unless another is running.
func (c *Client) fetchFirstPage(directory model.InodeID) {
	c.pages.mutex.Lock()
	defer c.pages.mutex.Unlock()
	if state := c.pages.useDirectory(directory); state.pending == nil {
		c.requestFirstPage(state)
	}
}

// requestFirstPage requires c.pages.mutex.
func (c *Client) requestFirstPage(state *pagedDirectory) {
	request := makePageRequest(model.Location{Directory: state.id}, firstPageLength)
	request.LeaseID = state.getLeaseID()
	state.pending = c.requestPage(request, prefetchUseTime)
}

// keepPage takes over page, which is probably of directory.
func (c *Client) keepPage(directory model.InodeID, page *leasedPage) {
	if !c.pages.setPage(directory, page) {
		c.releaseLease(&pagedDirectory{id: directory, pending: page})
	}
}

// lookupInPage returns the reply that the shard would give, or nil. It leaves directories to the shard,
// which grants their leases. isRead means that the caller will read the file.
func (c *Client) lookupInPage(location model.Location, isRead bool) *protocol.LookupReply {
	answer := c.findInPages(location, isRead)
	if answer.page == nil {
		return nil
	}
	c.prefetchFiles(location.Directory, answer.upcoming)
	reply, checked := &protocol.LookupReply{}, location
	// The check of a listing covers its files and the names that it lacks. That of a large directory takes longer, so
	// only a program that has listed it relies on that.
	if answer.isScanned || answer.page.request.Start == "" && !answer.page.reply.More {
		checked.Name = ""
	}
	if entry := answer.entry; entry != nil {
		reply.Found, reply.Snapshot, reply.HasExtents = true, entry.Snapshot, entry.HasExtents
	}
	c.pages.recordKind(location.Directory, reply.Snapshot.Stat.Kind)
	isReported := answer.page.request.IsForOneName() // The gateway has scheduled its check.
	if reply.Snapshot.Stat.Kind == model.KindDirectory || !isReported && !c.recordUsedName(checked) {
		return nil
	}
	// An export frees the chunks of a file without changing the version of its page.
	if clock.Now()-answer.page.sendTime > recentSnapshotLifetime && len(reply.Snapshot.Extents.ListChunks()) > 0 {
		reply.Snapshot.Extents, reply.HasExtents = nil, false
	}
	c.recordQueuedCheck(checked)
	pageHitCounter.Inc()
	return reply
}

// listFromPage returns the start of a listing of directory, or nil.
func (c *Client) listFromPage(directory model.InodeID, limit uint32) *protocol.ReadDirectoryReply {
	page, _, _ := c.pages.awaitFirstPage(directory)
	if page == nil || !page.IsExhaustive || len(page.Entries) > int(limit) ||
		!c.recordUsedName(model.Location{Directory: directory}) {
		return nil
	}
	pageHitCounter.Inc()
	reply := &protocol.ReadDirectoryReply{Entries: make([]protocol.DirectoryEntry, len(page.Entries)), More: page.More}
	for index := range page.Entries {
		reply.Entries[index] = protocol.MakeDirectoryEntry(page.Entries[index].Name, &page.Entries[index].Snapshot.Stat)
	}
	return reply
}

// findChangeTimeInPage is FetchEntryChangeTime without its two round trips. A listing usually follows, so a distant
// gateway is asked for the first page, which then answers that too.
func (c *Client) findChangeTimeInPage(directory model.FileRef) (changeTime int64, isKnown bool) {
	_, grant, isExpected := c.pages.awaitFirstPage(directory.Inode)
	if grant == nil && isExpected {
		c.renewPages(directory.Inode)
		_, grant, _ = c.pages.awaitFirstPage(directory.Inode)
	} else if grant == nil && !c.isNear(directory.Inode) {
		c.fetchFirstPage(directory.Inode)
		_, grant, _ = c.pages.awaitFirstPage(directory.Inode)
	}
	stat, _, isLeased := c.directories.Get(directory.Location)
	switch {
	case grant == nil || !isLeased || stat.Inode != directory.Inode:
		return 0, false
	case grant.TouchTime > stat.ChangeTime:
		return grant.TouchTime, true
	}
	// After a later change of the attributes, only the parent's shard knows whether it has applied that time.
	return 0, grant.TouchTime == 0 || grant.TouchTime == stat.Attributes.ModifyTime
}

// renewPages starts the call for another lease on the pages of directory.
func (c *Client) renewPages(directory model.InodeID) {
	c.pages.mutex.Lock()
	defer c.pages.mutex.Unlock()
	if state := c.pages.findDirectory(directory); state != nil && state.pending == nil {
		c.requestScanPage(state, "", 0)
	}
}

// isNear reports whether the gateway that has the entries of directory is near.
func (c *Client) isNear(directory model.InodeID) bool {
	return c.roundTrip.isNear(c.router.GetLeader(directory.Home()), clock.Now())
}

// LacksExtendedAttributes reports whether a page shows that file has none.
func (c *Client) LacksExtendedAttributes(file model.FileRef) bool {
	entry := c.findInPages(file.Location, false).entry
	return entry != nil && entry.Snapshot.Stat.Inode == file.Inode && !entry.Snapshot.Stat.HasExtendedAttributes
}

func makePageRequest(start model.Location, limit uint32) protocol.PageRequest {
	return protocol.PageRequest{
		Shard: start.Directory.Home(), Directory: start.Directory, Start: start.Name, Limit: limit,
	}
}

// releasePages gives up the leases that a request would otherwise have to wait out.
func (c *Client) releasePages(request any) {
	switch request := request.(type) {
	case *protocol.CreateRequest:
		c.releasePage(request.Location.Directory)
	case *protocol.LinkRequest:
		c.releasePage(request.Location.Directory)
	case *protocol.SaveRequest:
		c.releasePage(request.File.Location.Directory)
	case *protocol.SetAttributesRequest:
		c.releasePage(request.File.Location.Directory)
	case *protocol.RemoveRequest:
		c.releasePage(request.Location.Directory)
		if request.IsDirectory {
			removed, _, _ := c.directories.Get(request.Location)
			c.releasePage(removed.Inode)
		}
	case *protocol.RenameRequest:
		c.releasePage(request.Source.Directory)
		c.releasePage(request.Target.Directory)
	}
}

func (c *Client) releasePage(directory model.InodeID) {
	state := c.pages.takeDirectory(directory)
	if state != nil && (state.pending != nil || clock.Now() < state.expiry) {
		c.releaseLease(state)
	}
}

// releaseLease ends the lease of state, which is in no table, in the background.
func (c *Client) releaseLease(state *pagedDirectory) {
	c.pageCalls.TryGo(func() error {
		if lease := state.awaitLease(); lease.ID != 0 {
			_, _ = Call(c.NewCallContext(), c, mountrpc.ReleasePage, &lease) // the lease also ends by itself
		}
		return nil
	})
}

// awaitLease returns the valid lease of d, or the zero value. d is nil or has left its table.
func (d *pagedDirectory) awaitLease() protocol.ReadLease {
	if d == nil {
		return protocol.ReadLease{}
	}
	page := d.pending
	if page != nil && awaitClose(page.loaded, page.sendTime+page.request.Duration-clock.Now()) &&
		page.reply.Lease.Directory == d.id && clock.Now() < page.getExpiry() {
		return page.reply.Lease
	}
	if clock.Now() < d.expiry {
		return d.grant.Lease
	}
	return protocol.ReadLease{}
}

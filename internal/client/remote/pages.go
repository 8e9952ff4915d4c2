package remote

import (
	"context"
	"slices"
	"strings"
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
	firstPageLength   = 128
	removalPageLength = 4
	// maxPageCallCount bounds the calls that wait for an unavailable shard.
	maxPageCallCount = 256
)

// leasedPage is a page or the call that fetches it.
type leasedPage struct {
	request protocol.PageRequest
	// expiry is on clock.Now.
	expiry time.Duration
	// reply is set before loaded is closed, unless there is no lease.
	reply  *protocol.Page
	loaded chan struct{}
}

// awaitReply returns the page if it is of directory and its lease is valid, and otherwise nil. p may be nil.
func (p *leasedPage) awaitReply(directory model.InodeID) *protocol.Page {
	if p == nil || !awaitClose(p.loaded, p.expiry-clock.Now()) || p.reply == nil {
		return nil
	}
	if p.reply.Lease.Directory != directory || clock.Now() >= p.expiry {
		return nil
	}
	return p.reply
}

// findEntry returns a nil entry for a name that is known to be absent. p may be nil.
func (p *leasedPage) findEntry(location model.Location) (entry *protocol.PageEntry, isKnown bool) {
	page := p.awaitReply(location.Directory)
	if page == nil || location.Name < p.request.Start {
		return nil, false
	}
	compareName := func(entry protocol.PageEntry, name string) int { return strings.Compare(entry.Name, name) }
	index, isFound := slices.BinarySearchFunc(page.Entries, location.Name, compareName)
	if isFound {
		return &page.Entries[index], true
	}
	return nil, page.IsExhaustive && (index < len(page.Entries) || !page.More)
}

func (p *leasedPage) setReply(reply *protocol.Page) {
	if reply != nil && reply.Lease.ID != 0 {
		p.reply = reply
	}
	close(p.loaded)
}

// newPage must precede the call. It returns nil if the page could not be used.
func (c *Client) newPage(request protocol.PageRequest, useTime time.Duration) *leasedPage {
	mean, upperBound := c.roundTrip.getEstimate()
	request.Duration = min((upperBound+useTime)*10/9, statemachine.MaxReadLease)
	if c.config.Strict || mean >= DiscountDrift(request.Duration) {
		return nil
	}
	expiry := clock.Now() + DiscountDrift(request.Duration)
	return &leasedPage{request: request, expiry: expiry, loaded: make(chan struct{})}
}

// requestPage is newPage that also starts the call.
func (c *Client) requestPage(request protocol.PageRequest, useTime time.Duration) *leasedPage {
	page := c.newPage(request, useTime)
	isStarted := page != nil && c.pageCalls.TryGo(func() error {
		sendTime := clock.Now()
		reply, err := Call(c.NewCallContext(), c, mountrpc.LeasePage, &page.request)
		page.setReply(reply)
		if err == nil {
			c.roundTrip.addSample(clock.Now() - sendTime)
		}
		return nil // the lookup that needs the page asks the shard, and reports its own error
	})
	if !isStarted {
		return nil
	}
	return page
}

// prefetchPage asks for the entries of location if that is probably a directory. A page costs more than a lookup and
// delays writers, so a near gateway is asked only during a walk of a tree.
func (c *Client) prefetchPage(location model.Location) *leasedPage {
	if !c.pages.expectsDirectory(location.Directory) {
		return nil
	}
	if c.isNear(location.Directory) && !c.pages.isScanned(location.Directory) {
		return nil
	}
	shard, isKnown := c.predictHome(location)
	if !isKnown {
		return nil
	}
	request := protocol.PageRequest{Shard: shard, Location: location, Limit: firstPageLength}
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

// fetchFirstPage returns the call for the first entries of directory, or nil.
func (c *Client) fetchFirstPage(directory model.InodeID) *leasedPage {
	page := c.requestPage(makePageRequest(model.Location{Directory: directory}, firstPageLength), prefetchUseTime)
	c.pages.setPage(directory, page)
	return page
}

// lookupInPage returns the reply that the shard would give, or nil. It leaves directories to the shard,
// which grants their leases.
func (c *Client) lookupInPage(location model.Location) *protocol.LookupReply {
	entry, isKnown := c.pages.getPage(location.Directory).findEntry(location)
	if limit := c.pages.recordLookup(location.Directory, isKnown); limit > 0 {
		page := c.requestPage(makePageRequest(location, limit), scanUseTime)
		c.pages.setPage(location.Directory, page)
		entry, isKnown = page.findEntry(location)
	}
	switch {
	case entry != nil && entry.Snapshot.Stat.Kind == model.KindDirectory:
		c.pages.recordKind(location.Directory, model.KindDirectory)
		return nil
	case !isKnown || !c.recordUsedName(location):
		return nil
	}
	pageHitCounter.Inc()
	if entry == nil {
		return &protocol.LookupReply{}
	}
	return &protocol.LookupReply{Found: true, Snapshot: entry.Snapshot, HasExtents: entry.HasExtents}
}

// listFromPage returns the start of a listing of directory, or nil.
func (c *Client) listFromPage(directory model.InodeID, limit uint32) *protocol.ReadDirectoryReply {
	leased := c.pages.getPage(directory)
	page := leased.awaitReply(directory)
	if page == nil || leased.request.Start != "" || !page.IsExhaustive || len(page.Entries) > int(limit) ||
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
	page := c.pages.getPage(directory.Inode).awaitReply(directory.Inode)
	if page == nil && !c.isNear(directory.Inode) {
		page = c.fetchFirstPage(directory.Inode).awaitReply(directory.Inode)
	}
	stat, _, isLeased := c.directories.Get(directory.Location)
	switch {
	case page == nil || !isLeased || stat.Inode != directory.Inode:
		return 0, false
	case page.TouchTime > stat.ChangeTime:
		return page.TouchTime, true
	}
	// After a later change of the attributes, only the parent's shard knows whether it has applied that time.
	return 0, page.TouchTime == 0 || page.TouchTime == stat.Attributes.ModifyTime
}

// isNear reports whether the gateway that has the entries of directory is near.
func (c *Client) isNear(directory model.InodeID) bool {
	return c.roundTrip.isNear(c.router.GetLeader(directory.Home()), clock.Now())
}

// SendRemoval is Mutate for removal. It expects a program that has listed a directory to remove its next entry too.
func (c *Client) SendRemoval(
	ctx context.Context, held *Lease, removal *protocol.RemoveRequest,
) (*protocol.FileReply, error) {
	directory := removal.Location.Directory
	var page *leasedPage
	if removal.IsDirectory {
		removed, _, _ := c.directories.Get(removal.Location)
		c.releasePage(removed.Inode)
	} else if c.pages.isScanned(directory) {
		page = c.newPage(makePageRequest(removal.Location, removalPageLength), prefetchUseTime)
	}
	if page == nil {
		return Mutate(ctx, c, held, mountrpc.Remove, removal, &removal.ID)
	}
	request := &protocol.RemovalWithPage{Removal: *removal, Page: page.request}
	if previous := c.pages.takePage(directory).awaitReply(directory); previous != nil {
		request.Release = previous.Lease
	}
	reply, err := Mutate(ctx, c, held, mountrpc.RemoveWithPage, request, &request.Removal.ID)
	if err == nil && reply.Page != nil {
		page.expiry += DiscountDrift(reply.Page.Delay)
		page.setReply(reply.Page)
		c.pages.setPage(directory, page)
		c.pages.recordListing(directory)
	}
	return reply, err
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
	case *protocol.RenameRequest:
		c.releasePage(request.Source.Directory)
		c.releasePage(request.Target.Directory)
	}
}

func (c *Client) releasePage(directory model.InodeID) {
	if leased := c.pages.takePage(directory); leased != nil && clock.Now() < leased.expiry {
		c.pageCalls.TryGo(func() error {
			if page := leased.awaitReply(directory); page != nil {
				_, _ = Call(c.NewCallContext(), c, mountrpc.ReleasePage, &page.Lease) // the lease also ends by itself
			}
			return nil
		})
	}
}

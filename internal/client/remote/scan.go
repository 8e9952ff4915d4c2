package remote

import (
	"cmp"
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// A scan is the lookups that follow a listing. They are answered from pages, which the host requests ahead of them.
// While the directory does not change, any new lease covers the earlier pages too. A wrong prediction costs only time.
// See journal/decisions/scans.md.

const (
	// minPageHitCount is the number of lookups that the pages of one version must answer to pay for themselves.
	minPageHitCount = 2
	// minReadAheadHitCount lookups in a page precede the request for its successor.
	minReadAheadHitCount = 8
	// After minRenewalHitCount lookups in the pages of one version, their lease is renewed before it ends.
	minRenewalHitCount = 64
	minPageLength      = 16
	maxScanBackoff     = 1024
	// missesPerPage lookups outside the pages cost about as much as one more page.
	missesPerPage = 4
	// maxPageWaitCount covers a page that arrives after its lease, and then the renewal.
	maxPageWaitCount = 3
)

// scanState predicts which pages of a directory are worth a request.
type scanState struct {
	// isScanned means that the host has listed the directory and not changed it since.
	isScanned bool
	// isUnordered means that the lookups do not follow the order of names, so that all pages are kept.
	isUnordered bool
	// hitCount counts the lookups that pages have answered since the directory last changed.
	hitCount uint32
	// pageLength is the limit of the next page that follows no other, or 0 for firstPageLength.
	pageLength uint32
	// skipCount lookups go to the shard before the next request for a page. It starts from backoff.
	skipCount, backoff int
}

// recordChange follows a refusal, or a lease that shows a change of the directory.
func (s *scanState) recordChange() {
	if s.hitCount < minPageHitCount {
		s.backoff = min(4*max(s.backoff, 1), maxScanBackoff)
		s.skipCount = s.backoff
	} else {
		s.backoff = 1
	}
	s.pageLength = min(max(2*s.hitCount, minPageLength), protocol.MaxLeasedEntryCount)
	s.hitCount, s.isUnordered = 0, false
}

// pageAnswer is the state of one name.
type pageAnswer struct {
	// page is nil if the state is unknown.
	page *leasedPage
	// entry is nil if the name is absent.
	entry *protocol.PageEntry
	// isScanned is that of the directory.
	isScanned bool
	// upcoming are the entries whose content should be fetched now.
	upcoming []protocol.PageEntry
}

// findEntry answers for a name in the range of p, which may be nil. index is where the name is or would be.
func (p *leasedPage) findEntry(name string) (answer pageAnswer, index int) {
	if p == nil {
		return answer, 0
	}
	compareName := func(entry protocol.PageEntry, name string) int { return strings.Compare(entry.Name, name) }
	index, isFound := slices.BinarySearchFunc(p.reply.Entries, name, compareName)
	if isFound {
		return pageAnswer{page: p, entry: &p.reply.Entries[index]}, index
	}
	if p.reply.IsExhaustive {
		answer.page = p
	}
	return answer, index
}

// findInPages answers from a page whose lease is valid, and requests the pages that a scan needs. isRead means that the
// caller will read the file.
func (c *Client) findInPages(location model.Location, isRead bool) pageAnswer {
	t := &c.pages
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for waitCount := 0; ; waitCount++ {
		state := t.findDirectory(location.Directory)
		if state == nil {
			return pageAnswer{}
		}
		page := state.findPage(location.Name)
		answer, index := page.findEntry(location.Name)
		if t.recordLookup(state, page) && state.pending == nil {
			c.requestFirstPage(state)
		}
		if answer.page != nil && clock.Now() < state.expiry {
			state.hitCount, answer.isScanned = state.hitCount+1, state.isScanned
			c.readNextPageAhead(state, page, index)
			if isRead && answer.entry != nil && state.isScanned {
				answer.upcoming = t.content.recordRead(page, index, c.config.CacheBytes)
			}
			return answer
		}
		if waitCount == maxPageWaitCount {
			return pageAnswer{}
		}
		if state.pending == nil && state.isScanned {
			c.requestMissingPage(state, location.Name, page, answer.page != nil)
		}
		if !state.awaitsPending(location.Name, page) {
			return pageAnswer{}
		}
		t.awaitPending(state)
	}
}

// awaitsPending reports whether the pending call probably answers the lookup of name, which is in the range of page
// unless that is nil.
func (d *pagedDirectory) awaitsPending(name string, page *leasedPage) bool {
	if d.pending == nil || clock.Now() >= d.pending.getWaitDeadline() {
		return false
	}
	request := &d.pending.request
	if request.IsForOneName() {
		return name == request.Start
	}
	return page != nil || !d.isUnordered && request.Limit > 0 && name >= request.Start
}

// readNextPageAhead follows the use of the entry at index of page. The next page also renews the lease. It requires
// c.pages.mutex.
func (c *Client) readNextPageAhead(state *pagedDirectory, page *leasedPage, index int) {
	isLast := page == state.pages[len(state.pages)-1]
	isAdvancing := min(index, int(state.hitCount)) >= minReadAheadHitCount
	if isAdvancing && !state.isUnordered {
		state.skipCount = 0 // The pages have paid for themselves.
	}
	roundTrip, _ := c.roundTrip.getEstimate()
	switch {
	case !state.isScanned || state.pending != nil:
		return
	case isLast && isAdvancing && page.reply.More && state.skipCount == 0:
		c.requestScanPage(state, page.reply.Next, min(2*page.request.Limit, protocol.MaxLeasedEntryCount))
	case state.hitCount >= minRenewalHitCount && clock.Now()+min(2*roundTrip, scanUseTime/2) > state.expiry:
		c.requestScanPage(state, "", 0)
	}
	if state.pending != nil {
		state.pending.isReadAhead.Store(true)
	}
}

// requestMissingPage follows a lookup of name that the pages of a scan cannot answer. page has its range, or is nil.
// isExpired means that page lacks only a lease. It requires c.pages.mutex.
func (c *Client) requestMissingPage(state *pagedDirectory, name string, page *leasedPage, isExpired bool) {
	next, hasNext := state.getNextName()
	switch {
	case state.skipCount > 0 && (!isExpired || state.backoff > 1):
		state.skipCount--
	case isExpired:
		c.requestScanPage(state, name, 0)
	case page != nil: // It omits name.
		if first := page.reply.FirstUnverified; first != "" && name >= first && !page.request.Verifies {
			c.pages.meetsUnverified = true
			c.requestScanPage(state, name, protocol.MaxLeasedEntryCount)
		} else if page.reply.NeedsListing && page.isReadAhead.Load() { // The listing has followed it.
			c.requestScanPage(state, name, firstPageLength)
		}
	case len(state.pages) == 0:
		c.requestScanPage(state, name, cmp.Or(state.pageLength, firstPageLength))
	case hasNext && (name == next || state.isUnordered):
		c.requestScanPage(state, next, protocol.MaxLeasedEntryCount)
		if state.isUnordered {
			state.skipCount = missesPerPage
		}
	case !state.isUnordered:
		state.isUnordered, state.skipCount = true, missesPerPage
		if hasNext && state.pages[0].request.Start == "" {
			c.requestScanPage(state, next, firstPageLength)
		} else {
			c.requestScanPage(state, "", firstPageLength)
		}
	}
}

// requestScanPage requires c.pages.mutex.
func (c *Client) requestScanPage(state *pagedDirectory, start string, limit uint32) {
	request := makePageRequest(model.Location{Directory: state.id, Name: start}, limit)
	request.Verifies = c.pages.meetsUnverified && limit > 0
	request.LeaseID = state.getLeaseID()
	state.pending = c.requestPage(request, scanUseTime)
}

package remote

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// A program such as `find` or `du` visits the subdirectories of a listing in order, and `ls -l` looks them up in order.
// The host then requests the leases and the first pages of the following ones.

const (
	// maxWalkCount listings are followed at a time, with at most maxWalkLength subdirectories each.
	maxWalkCount  = 16
	maxWalkLength = 65536
	// walkTimeout is the longest visit of one subtree after which its siblings are still read ahead.
	walkTimeout = 10 * time.Second
	// maxWalkGap is the number of subdirectories that one step can pass.
	maxWalkGap = 4
	// Up to maxWalkWindow subdirectories are requested ahead: those that the program reaches within a round trip and
	// walkLeadTime. The lease of a later one would end before its use.
	maxWalkWindow = 16
	walkLeadTime  = 2 * time.Millisecond
)

// walkTable holds the latest listings that have subdirectories, the most recently used last. The zero value is empty.
type walkTable struct {
	mutex sync.Mutex
	walks []*treeWalk
	// importTime is when a request last had to wait for the bucket, on clock.Now, or 0.
	importTime atomic.Int64
}

// treeWalk is the progress of a program through the subdirectories of one listing.
type treeWalk struct {
	directory      model.InodeID
	subdirectories []protocol.DirectoryEntry
	// nextIndex follows the subdirectory that was last listed. Those before pagedIndex have had their page requested,
	// and those before leasedIndex their lease.
	nextIndex, pagedIndex, leasedIndex int
	// window is the number of subdirectories to request ahead. It grows with each step.
	window int
	// useTime is on clock.Now. stepDuration is the smoothed time between two steps.
	useTime, stepDuration time.Duration
}

// readTreeAhead precedes the listing of directory. It returns the window of the walk that this continues, or 0.
func (c *Client) readTreeAhead(directory model.InodeID) (window int) {
	t := &c.walks
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.dropIdleWalks()
	for walkIndex, walk := range slices.Backward(t.walks) {
		expected := walk.subdirectories[walk.nextIndex:min(walk.nextIndex+maxWalkGap, len(walk.subdirectories))]
		gap := slices.IndexFunc(expected, func(entry protocol.DirectoryEntry) bool { return entry.Inode == directory })
		if gap < 0 {
			continue
		}
		now := clock.Now()
		walk.stepDuration += (now - walk.useTime - walk.stepDuration) / 4
		walk.nextIndex, walk.useTime = walk.nextIndex+gap+1, now
		walk.window = min(max(2*walk.window, 1), c.getWindowLimit(walk.stepDuration))
		t.walks = append(slices.Delete(t.walks, walkIndex, walkIndex+1), walk)
		c.requestSubdirectories(walk)
		return walk.window
	}
	return 0
}

// getWindowLimit returns the window for a walk whose steps take stepDuration. A first import takes far longer than a
// lease, so it gets the whole window.
func (c *Client) getWindowLimit(stepDuration time.Duration) int {
	if c.pages.isReadingTree() {
		return readWalkWindow
	}
	if importTime := time.Duration(c.walks.importTime.Load()); importTime != 0 && clock.Now()-importTime < time.Second {
		return maxWalkWindow
	}
	roundTrip, _ := c.roundTrip.getEstimate()
	return min(1+int((roundTrip+walkLeadTime)/max(stepDuration, 1)), maxWalkWindow)
}

// dropIdleWalks requires t.mutex.
func (t *walkTable) dropIdleWalks() {
	for len(t.walks) > 0 && (len(t.walks) > maxWalkCount || clock.Now()-t.walks[0].useTime > walkTimeout) {
		t.walks = slices.Delete(t.walks, 0, 1)
	}
}

// findWalk returns nil if directory has none. It requires t.mutex.
func (t *walkTable) findWalk(directory model.InodeID) *treeWalk {
	index := slices.IndexFunc(t.walks, func(walk *treeWalk) bool { return walk.directory == directory })
	if index < 0 {
		return nil
	}
	return t.walks[index]
}

// recordSubdirectories follows the listing request, which has returned entries. parentWindow is the result of
// readTreeAhead.
func (c *Client) recordSubdirectories(
	request *protocol.ReadDirectoryRequest, entries []protocol.DirectoryEntry, parentWindow int,
) {
	isDirectory := func(entry protocol.DirectoryEntry) bool { return entry.Kind == model.KindDirectory }
	if c.config.Strict || c.terms.RootSquash || !slices.ContainsFunc(entries, isDirectory) {
		return
	}
	t := &c.walks
	t.mutex.Lock()
	defer t.mutex.Unlock()
	walk := t.findWalk(request.Directory)
	t.walks = slices.DeleteFunc(t.walks, func(other *treeWalk) bool {
		return other == walk || other.nextIndex == len(other.subdirectories)
	})
	if walk == nil || request.After == "" {
		walk = &treeWalk{directory: request.Directory, window: parentWindow / 2}
	}
	for _, entry := range entries {
		if isDirectory(entry) && len(walk.subdirectories) < maxWalkLength {
			walk.subdirectories = append(walk.subdirectories, entry)
		}
	}
	walk.useTime, t.walks = clock.Now(), append(t.walks, walk)
	c.requestSubdirectories(walk)
}

// requestSubdirectories fills the window of walk. It requires c.walks.mutex.
func (c *Client) requestSubdirectories(walk *treeWalk) {
	end := min(walk.nextIndex+walk.window, len(walk.subdirectories))
	c.requestLeases(walk, walk.nextIndex, end)
	for index := max(walk.pagedIndex, walk.nextIndex); index < end; index++ {
		c.requestFirstPageAhead(walk.subdirectories[index].Inode)
	}
	walk.pagedIndex = max(walk.pagedIndex, end)
}

// requestLeases looks up the subdirectories of walk from index start to end, unless it has done so. It requires
// c.walks.mutex.
func (c *Client) requestLeases(walk *treeWalk, start, end int) {
	for _, entry := range walk.subdirectories[min(max(walk.leasedIndex, start), end):end] {
		location := model.Location{Directory: walk.directory, Name: entry.Name}
		if _, remaining := c.GetLeasedDirectory(location); remaining > 0 {
			continue
		}
		c.pageCalls.TryGo(func() error {
			// The program's own lookup reports any error.
			_, _ = c.sendLookup(c.NewCallContext(), &protocol.LookupRequest{Location: location}, nil)
			return nil
		})
	}
	walk.leasedIndex = max(walk.leasedIndex, end)
}

// requestFirstPageAhead also starts the import of a directory that no host has listed yet.
func (c *Client) requestFirstPageAhead(directory model.InodeID) {
	request := makePageRequest(model.Location{Directory: directory}, firstPageLength)
	c.pages.mutex.Lock()
	request.Verifies = c.pages.meetsUnverified
	c.pages.mutex.Unlock()
	page := c.newPage(request, scanUseTime)
	if page == nil {
		return
	}
	page.isReadAhead.Store(true)
	isStarted := c.pageCalls.TryGo(func() error {
		c.sendPageRequest(page)
		c.prefetchFirstFiles(page.reply)
		if page.reply.NeedsListing || page.reply.Delay > walkLeadTime {
			c.walks.importTime.Store(int64(clock.Now()))
		}
		if page.reply.NeedsListing {
			// The program's own listing reports any error.
			_, _ = Call(c.NewCallContext(), c, mountrpc.ReadDirectory, &protocol.ReadDirectoryRequest{
				Directory: directory, Limit: firstPageLength, AcceptsEmptyPage: true,
			})
		}
		return nil
	})
	if isStarted {
		c.keepPage(directory, page)
	}
}

// readLeasesAhead precedes the lookup of location at its shard, in a directory that is scanned. It reports whether the
// first page of a subdirectory at location has been requested.
func (c *Client) readLeasesAhead(location model.Location) (hasPage bool) {
	t := &c.walks
	t.mutex.Lock()
	defer t.mutex.Unlock()
	walk := t.findWalk(location.Directory)
	if walk == nil {
		return false
	}
	compareName := func(entry protocol.DirectoryEntry, name string) int { return strings.Compare(entry.Name, name) }
	index, isFound := slices.BinarySearchFunc(walk.subdirectories, location.Name, compareName)
	if isFound && index < walk.leasedIndex+maxWalkGap {
		walk.useTime = clock.Now()
		c.requestLeases(walk, index+1, min(index+1+min(index, 2*maxWalkWindow), len(walk.subdirectories)))
	}
	return isFound && index < walk.pagedIndex
}

package remote

import (
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// A program such as `grep -r` or `tar c` reads the files of a listing in order. The host then fetches the first block
// of the following files, whose extents the pages have.

const (
	// maxReadGap is the number of entries that one step of a sequence can pass.
	maxReadGap = 4
	// maxUpcomingFileCount leaves half of the prefetch slots to the files that are open.
	maxUpcomingFileCount = maxPrefetchCount / 2
	// After minTreeReadLength reads in sequence, a walk fetches the first files of readWalkWindow directories.
	minTreeReadLength = 4
	readWalkWindow    = 4
)

// contentReadAhead follows one sequence of reads, also from one page or directory to the next.
type contentReadAhead struct {
	// page has the last file that was read, at index. Its entries before fetchedIndex have been requested.
	page                *leasedPage
	index, fetchedIndex int
	// length counts the steps of the sequence.
	length int
	// readTime is that of the last step, on clock.Now.
	readTime time.Duration
}

// isReadingTree reports whether the program that walks a tree probably reads its files.
func (t *pageTable) isReadingTree() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.content.length >= minTreeReadLength && clock.Now()-t.content.readTime < scanTimeout
}

// selectFirstFiles returns up to count of entries, whose first blocks have about byteCount bytes at most.
func selectFirstFiles(entries []protocol.PageEntry, count int, byteCount int64) []protocol.PageEntry {
	end := 0
	for ; end < min(count, len(entries)) && byteCount > 0; end++ {
		byteCount -= int64(min(entries[end].Snapshot.Stat.Size, largeBlockBytes))
	}
	return entries[:end]
}

// recordRead returns the entries to fetch at the open of the one at index of page. cacheBytes is the cache's capacity.
func (r *contentReadAhead) recordRead(page *leasedPage, index int, cacheBytes int64) []protocol.PageEntry {
	switch {
	case page == r.page && index == r.index:
		return nil
	case page == r.page && index > r.index && index <= r.index+maxReadGap:
		r.length++
	case page != r.page && index < maxReadGap:
		r.fetchedIndex = 0
	default:
		r.length, r.fetchedIndex = 0, 0
	}
	r.page, r.index, r.readTime = page, index, clock.Now()
	entries, start := page.reply.Entries, max(r.fetchedIndex, index+1)
	upcoming := selectFirstFiles(entries[index+1:], min(2*r.length, maxUpcomingFileCount), cacheBytes/4)
	r.fetchedIndex = max(start, index+1+len(upcoming))
	return entries[start:r.fetchedIndex]
}

// prefetchFirstFiles follows the arrival of page, which a walk has requested ahead.
func (c *Client) prefetchFirstFiles(page *protocol.Page) {
	if c.pages.isReadingTree() {
		count, byteCount := maxUpcomingFileCount/2, c.config.CacheBytes/4/readWalkWindow
		c.prefetchFiles(page.Lease.Directory, selectFirstFiles(page.Entries, count, byteCount))
	}
}

// prefetchFiles starts to load the first block of each of entries, which are in directory.
func (c *Client) prefetchFiles(directory model.InodeID, entries []protocol.PageEntry) {
	for index := range entries {
		entry := &entries[index]
		location := model.Location{Directory: directory, Name: entry.Name}
		file := model.FileRef{Location: location, Inode: entry.Snapshot.Stat.Inode}
		reader := blockReader{client: c, file: file, isSequential: true}
		reader.prefetchExtents(entry.Snapshot.Extents.Clip(0, largeBlockBytes))
	}
}

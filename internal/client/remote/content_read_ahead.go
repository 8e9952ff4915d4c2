package remote

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// A program such as `grep -r` or `tar c` reads the files of a listing in order. The host then fetches the first block
// of the following files, whose extents the pages have.

const (
	// maxReadGap is the number of entries that one step of a sequence can pass.
	maxReadGap = 4
	// maxUpcomingFileCount leaves half of the prefetch slots to the files that are open.
	maxUpcomingFileCount = maxPrefetchCount / 2
)

// contentReadAhead follows one sequence of reads, also from one page or directory to the next.
type contentReadAhead struct {
	// page has the last file that was read, at index. Its entries before fetchedIndex have been requested.
	page                *leasedPage
	index, fetchedIndex int
	// length counts the steps of the sequence.
	length int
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
	r.page, r.index = page, index
	entries, start := page.reply.Entries, max(r.fetchedIndex, index+1)
	end, limit := index+1, min(index+1+min(2*r.length, maxUpcomingFileCount), len(entries))
	for remainingBytes := cacheBytes / 4; end < limit && remainingBytes > 0; end++ {
		remainingBytes -= int64(min(entries[end].Snapshot.Stat.Size, largeBlockBytes))
	}
	r.fetchedIndex = max(start, end)
	return entries[start:r.fetchedIndex]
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

package fusefs

import (
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
)

// maxCopiedBytes bounds the page copies of all nodes. Above it, the kernel's pages are written back and dropped.
const maxCopiedBytes = 64 << 20

var pageBytes = uint64(os.Getpagesize())

// pageCopies holds what the kernel was given for each cached page of one node. A write-back carries whole
// pages, and the bytes that differ from the copy are the stores of programs. A nil pointer records nothing.
type pageCopies struct {
	mutex       sync.Mutex
	copyByIndex map[uint64]pageCopy
	// fillCount counts the calls of recordBytes.
	fillCount uint64
	// totalBytes is shared by all nodes.
	totalBytes *atomic.Int64
}

type pageCopy struct {
	content []byte
	// fillCount is that of pageCopies when the kernel last filled the whole page.
	fillCount uint64
}

func newPageCopies(totalBytes *atomic.Int64) *pageCopies {
	return &pageCopies{copyByIndex: map[uint64]pageCopy{}, totalBytes: totalBytes}
}

// visitPages calls visit for each part of data, which starts at offset, that lies in one page.
func visitPages(data []byte, offset uint64, visit func(index, pageOffset uint64, part []byte)) {
	for len(data) > 0 {
		length := min(uint64(len(data)), pageBytes-offset%pageBytes)
		visit(offset/pageBytes, offset%pageBytes, data[:length])
		data, offset = data[length:], offset+length
	}
}

// recordBytes notes that the kernel's pages have data at offset. A part of a page does not make it readable.
func (c *pageCopies) recordBytes(data []byte, offset uint64) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.fillCount++
	visitPages(data, offset, func(index, pageOffset uint64, part []byte) {
		page := c.copyByIndex[index]
		if uint64(len(part)) == pageBytes {
			if page.fillCount = c.fillCount; page.content == nil {
				page.content = make([]byte, pageBytes)
				c.totalBytes.Add(int64(pageBytes))
			}
			c.copyByIndex[index] = page
		}
		if page.content != nil {
			copy(page.content[pageOffset:], part)
		}
	})
}

// exchangeBytes records the write-back of data at offset, and returns the previous bytes of that range.
// readContent supplies them for a page that was filled before the node had a writer.
func (c *pageCopies) exchangeBytes(data []byte, offset uint64, readContent func([]byte, uint64) (int, error)) []byte {
	previous := slices.Clone(data)
	visitPages(previous, offset, func(index, pageOffset uint64, part []byte) {
		start := index*pageBytes + pageOffset
		c.mutex.Lock()
		content := c.copyByIndex[index].content
		if content != nil {
			copy(part, content[pageOffset:])
			copy(content[pageOffset:], data[start-offset:][:len(part)])
		}
		c.mutex.Unlock()
		if content == nil {
			clear(part)
			_, _ = readContent(part, start) // After an error, each byte other than zero counts as a store.
		}
	})
	return previous
}

// recordZeros notes that the kernel clears [start, end). It drops the pages in between, and keeps those at the bounds.
func (c *pageCopies) recordZeros(start, end uint64) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, index := range [...]uint64{start / pageBytes, end / pageBytes} {
		if content, pageStart := c.copyByIndex[index].content, index*pageBytes; content != nil {
			clear(content[max(start, pageStart)-pageStart : min(end-pageStart, pageBytes)])
		}
	}
}

// hasOverlap reports whether the kernel may have a page with bytes of [start, end).
func (c *pageCopies) hasOverlap(start, end uint64) bool {
	if c == nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := start / pageBytes; index*pageBytes < end; index++ {
		if c.copyByIndex[index].content != nil {
			return true
		}
	}
	return false
}

func (c *pageCopies) countPages() int {
	if c == nil {
		return 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.copyByIndex)
}

// discardAfter calls dropPages, which must remove all of the kernel's pages, and then frees the copies that preceded it.
func (c *pageCopies) discardAfter(dropPages func()) {
	if c == nil {
		dropPages()
		return
	}
	c.mutex.Lock()
	fillCount := c.fillCount
	c.mutex.Unlock()
	dropPages()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previousCount := len(c.copyByIndex)
	maps.DeleteFunc(c.copyByIndex, func(_ uint64, page pageCopy) bool { return page.fillCount <= fillCount })
	c.totalBytes.Add(int64(len(c.copyByIndex)-previousCount) * int64(pageBytes))
}

// limitPageCopies starts to drop the pages of the nodes with the most copies if those exceed maxCopiedBytes.
func (fs *fileSystem) limitPageCopies() {
	if fs.copiedBytes.Load() <= maxCopiedBytes || fs.isDroppingCopies.Swap(true) {
		return
	}
	go func() { // ends with its notification
		defer fs.isDroppingCopies.Store(false)
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		var largest *node
		for _, nodes := range fs.open.byInode {
			for _, candidate := range nodes {
				if largest == nil || candidate.copies.countPages() > largest.copies.countPages() {
					largest = candidate
				}
			}
		}
		if largest != nil {
			fs.dropPages(largest, largest.handle)
		}
	}()
}

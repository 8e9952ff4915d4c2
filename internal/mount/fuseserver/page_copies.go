package fuseserver

import (
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
)

// maxCopiedBytes bounds the page copies of all nodes. Above it, the kernel's pages are written back and dropped.
// It does not count pageCopy.beforeWrite, which can double that.
const maxCopiedBytes = 64 << 20

var pageBytes = uint64(os.Getpagesize())

// pageCopies holds what the kernel was given for each cached page of one node. A write-back carries whole
// pages, and the bytes that differ from the copy are the stores of programs. A nil pointer records nothing.
type pageCopies struct {
	mutex       sync.Mutex
	copyByIndex map[uint64]pageCopy
	// fillCount counts the calls of recordBytes.
	fillCount uint64
	// writeCount counts the finished cached WRITE requests.
	writeCount uint64
	// [writeStart, writeEnd) covers the synchronous writes whose pages have not been dropped yet.
	writeStart, writeEnd uint64
	// lastDrop is closed once the latest startPageDrop has taken effect.
	lastDrop atomic.Pointer[chan struct{}]
	// totalBytes is shared by all nodes.
	totalBytes *atomic.Int64
}

type pageCopy struct {
	content []byte
	// beforeWrite is content without the writes that the kernel's page may lack, or nil. The kernel unlocks a
	// page before it sends the WRITE, so it can have dropped the page, and read the previous bytes again.
	beforeWrite []byte
	// nextWrite is the number of the first cached WRITE that finishes after the last READ of the page, or 0.
	nextWrite uint64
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

// recordBytes notes that the kernel's pages have data at offset, from a WRITE or else from a READ.
// A part of a page does not make it readable.
func (c *pageCopies) recordBytes(data []byte, offset uint64, isWrite bool) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.fillCount++
	visitPages(data, offset, func(index, pageOffset uint64, part []byte) {
		page := c.copyByIndex[index]
		if !isWrite {
			page.beforeWrite, page.nextWrite = nil, c.writeCount+1
		} else if page.beforeWrite == nil && c.mayLackWrite(page) {
			page.beforeWrite = slices.Clone(page.content)
		}
		if uint64(len(part)) == pageBytes {
			page.fillCount = c.fillCount
			if page.content == nil {
				page.content = make([]byte, pageBytes)
				c.totalBytes.Add(int64(pageBytes))
			}
		}
		if page.content != nil {
			copy(page.content[pageOffset:], part)
			c.copyByIndex[index] = page
		}
	})
}

// mayLackWrite reports whether page was read since the previous WRITE, so possibly after the kernel copied the
// current one. It requires c.mutex.
func (c *pageCopies) mayLackWrite(page pageCopy) bool { return page.nextWrite > c.writeCount }

// isRecentlyRead is mayLackWrite for the page at index.
func (c *pageCopies) isRecentlyRead(index uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.mayLackWrite(c.copyByIndex[index])
}

// confirmWrite notes that the page at index has the bytes of the current WRITE, if the kernel has that page.
func (c *pageCopies) confirmWrite(index uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if page := c.copyByIndex[index]; page.beforeWrite != nil {
		page.beforeWrite = nil
		c.copyByIndex[index] = page
	}
}

// finishWrite precedes the reply to a cached WRITE. The next dropWrittenPages includes [start, end).
func (c *pageCopies) finishWrite(start, end uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writeCount++
	if end == start {
		return
	}
	if c.writeEnd == 0 || start < c.writeStart {
		c.writeStart = start
	}
	c.writeEnd = max(c.writeEnd, end)
}

// dropWrittenPages calls dropRange, which must remove the kernel's pages of length bytes at
// offset, for the synchronous writes since its last call. The inode's lock excludes further writes.
func (c *pageCopies) dropWrittenPages(dropRange func(offset, length uint64)) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	start, end := c.writeStart, c.writeEnd
	c.writeStart, c.writeEnd = 0, 0
	c.mutex.Unlock()
	if end > start {
		dropRange(start, end-start)
	}
}

// exchangeBytes records the write-back of data at offset, and returns the previous bytes of that range.
// readContent supplies them for a page that was filled before the node had a writer.
func (c *pageCopies) exchangeBytes(
	data []byte, offset uint64, readContent func([]byte, uint64) (int, error),
) []byte {
	previous := slices.Clone(data)
	visitPages(previous, offset, func(index, pageOffset uint64, part []byte) {
		start := index*pageBytes + pageOffset
		c.mutex.Lock()
		page := c.copyByIndex[index]
		if page.content != nil {
			page.exchangePart(part, data[start-offset:][:len(part)], pageOffset)
		}
		c.mutex.Unlock()
		if page.content == nil {
			clear(part)
			if _, err := readContent(part, start); err != nil { // Each byte then counts as a store.
				for position := range part {
					part[position] = ^data[start-offset+uint64(position)]
				}
			}
		}
	})
	return previous
}

// exchangePart records the write-back of data at pageOffset, and fills previous with the bytes that the page had
// before any store.
func (p pageCopy) exchangePart(previous, data []byte, pageOffset uint64) {
	copy(previous, p.content[pageOffset:])
	copy(p.content[pageOffset:], data)
	if p.beforeWrite == nil {
		return
	}
	for index, value := range p.beforeWrite[pageOffset:][:len(data)] {
		if data[index] == value {
			previous[index] = value
		}
	}
	copy(p.beforeWrite[pageOffset:], data)
}

// recordTruncation notes that the kernel clears the rest of the page at size. It drops the later pages.
func (c *pageCopies) recordTruncation(size uint64) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if content := c.copyByIndex[size/pageBytes].content; content != nil {
		clear(content[size%pageBytes:])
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

// discardAfter calls dropPages, which must remove all of the kernel's pages, and then frees the copies that
// preceded it.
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

package fusefs

import (
	"bytes"
	"maps"
	"slices"

	"duplexfs.dev/duplexfs/internal/mount/client"
)

// The kernel keeps the stores to a mapping for 30 s. A comparison of its pages with their copies
// finds them earlier, and drops no page. See journal/progress-of-a-mapping.md.

const maxRetrievedBytes = 64 << 10

// ListHandlesWithStores implements client.FrontEnd.
func (fs *fileSystem) ListHandlesWithStores(isSelected func(*client.Handle) bool) (handles []*client.Handle) {
	var cachers []node
	fs.mutex.Lock()
	for cacher := range fs.open.pageCachers {
		if cacher.copies != nil {
			cachers = append(cachers, *cacher)
		}
	}
	fs.mutex.Unlock()
	for index := range cachers {
		if cacher := &cachers[index]; isSelected(cacher.handle) && fs.hasStores(cacher) {
			handles = append(handles, cacher.handle)
		}
	}
	return handles
}

// hasStores reports whether a page of cacher, a copy of a node, differs from what the kernel was given.
func (fs *fileSystem) hasStores(cacher *node) bool {
	for indexes := cacher.copies.listIndexes(); len(indexes) > 0; {
		offset := indexes[0] * pageBytes
		content := fs.device.RetrieveBytes(cacher.id, offset, maxRetrievedBytes)
		if cacher.copies.differsFrom(content, offset) {
			return true
		}
		nextPosition, _ := slices.BinarySearch(indexes, (offset+uint64(len(content)))/pageBytes)
		indexes = indexes[max(nextPosition, 1):]
	}
	return false
}

// listIndexes returns the indexes of the copied pages in ascending order.
func (c *pageCopies) listIndexes() []uint64 {
	c.mutex.Lock()
	indexes := slices.Collect(maps.Keys(c.copyByIndex))
	c.mutex.Unlock()
	slices.Sort(indexes)
	return indexes
}

// differsFrom reports whether content, which the kernel has at offset, differs from a copy. It omits the pages that may lack a write.
func (c *pageCopies) differsFrom(content []byte, offset uint64) (differs bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	visitPages(content, offset, func(index, _ uint64, part []byte) {
		page := c.copyByIndex[index]
		differs = differs || page.content != nil && page.beforeWrite == nil && !bytes.HasPrefix(page.content, part)
	})
	return differs
}

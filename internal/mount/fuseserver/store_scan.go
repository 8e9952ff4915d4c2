package fuseserver

import (
	"bytes"
	"maps"
	"slices"

	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// The kernel keeps the stores to a mapping for 30 s, and the mtime of a file that is being written must advance every
// 2 s. So the mount compares the pages of clean handles with their copies, and has one changed page written back.

const (
	maxRetrievedBytes = 64 << 10
	scanInterval      = remote.ProgressInterval / 2
	// pausePerScanTime bounds the share of a core that the scans take.
	pausePerScanTime = 10
)

func (s *server) scanStores() {
	for delay := scanInterval; clock.Sleep(s.remote.Context(), delay) == nil; {
		startTime := clock.Now()
		if !s.scanCleanHandles() {
			return
		}
		delay = max(scanInterval, pausePerScanTime*(clock.Now()-startTime))
	}
}

// scanCleanHandles reports whether another scan is needed.
func (s *server) scanCleanHandles() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, target := range slices.Collect(maps.Keys(s.pageCachers)) {
		if target.shown == nil || target.shown.file.GetStatus().IsDirty {
			continue
		}
		copies := target.pages.copies
		s.mutex.Unlock()
		index, isFound := s.findStore(target.id, copies)
		s.mutex.Lock()
		if isFound {
			s.notifyOpenNode(target, func() { s.device.InvalidateRange(target.id, index*pageBytes, pageBytes) })
		}
	}
	s.isScanningStores = len(s.pageCachers) > 0
	return s.isScanningStores
}

// findStore returns the index of a page of node id that differs from what the kernel was given.
func (s *server) findStore(id uint64, copies *pageCopies) (pageIndex uint64, isFound bool) {
	for indexes := copies.listIndexes(); len(indexes) > 0; {
		offset := indexes[0] * pageBytes
		content := s.device.RetrieveBytes(id, offset, maxRetrievedBytes)
		pageIndex, isFound = copies.findDifference(content, offset)
		if isFound {
			return pageIndex, true
		}
		nextPosition, _ := slices.BinarySearch(indexes, (offset+uint64(len(content)))/pageBytes)
		indexes = indexes[max(nextPosition, 1):]
	}
	return 0, false
}

// listIndexes returns the indexes of the copied pages in ascending order.
func (c *pageCopies) listIndexes() []uint64 {
	if c == nil {
		return nil
	}
	c.mutex.Lock()
	indexes := slices.Collect(maps.Keys(c.copyByIndex))
	c.mutex.Unlock()
	slices.Sort(indexes)
	return indexes
}

// findDifference compares content, which the kernel has at offset, with the copies. It omits the pages that may lack
// a write.
func (c *pageCopies) findDifference(content []byte, offset uint64) (pageIndex uint64, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	visitPages(content, offset, func(index, _ uint64, part []byte) {
		page := c.copyByIndex[index]
		if page.content != nil && page.beforeWrite == nil && !bytes.HasPrefix(page.content, part) {
			pageIndex, isFound = index, true
		}
	})
	return pageIndex, isFound
}

package fuseserver

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/mount/caller"
)

// A lock or a save can advance or save other handles than its own. The functions that drop pages keep those
// coherent. They wait for locked pages, so no cached READ or WRITE and no truncation may call them.

// pageState describes the kernel's page cache of one node.
type pageState struct {
	// isCached means that the kernel may have pages: those of the node's stat, unless it has a writer.
	isCached bool
	// hasSecondaryPages means that the mapping of a secondary description has filled pages.
	hasSecondaryPages bool
	// fillCount counts the requests that have filled pages, and dropCount the running calls of dropPages.
	fillCount uint64
	dropCount int
	// copies is nil until the open node has a writable description.
	copies *pageCopies
}

// addWriter precedes the reply to a writable open of target, which has returned file. It requires s.mutex.
func (s *server) addWriter(target *node, file *session.File) {
	if target.pages.copies == nil {
		target.pages.copies = newPageCopies(&s.copiedBytes)
	}
	if target.isShowingFile(file) {
		target.shown.isWritable, target.shown.isExecutable = true, false
	}
	if target.pages.isCached {
		s.addPageCacher(target)
	} else if target.shown.isWritable {
		s.activeReaders.remove(target.shown.file, target)
	}
}

// addPageCacher requires s.mutex.
func (s *server) addPageCacher(target *node) {
	if !target.shown.isWritable {
		s.activeReaders.add(target.shown.file, target)
		return
	}
	s.activeReaders.remove(target.shown.file, target)
	s.pageCachers[target] = struct{}{}
	if !s.isScanningStores {
		s.isScanningStores = true
		go s.scanStores() // ends with the last of s.pageCachers
	}
}

// recordPages notes that the kernel is about to cache a page through opened, and returns the file that fills it.
func (s *server) recordPages(opened *description) (*session.File, *pageCopies) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target := opened.node
	target.pages.fillCount++
	target.pages.isCached = true
	s.addPageCacher(target)
	if opened.isWritable() {
		s.mappers.add(opened.file, opened)
	}
	if target.shown.isExecutable {
		return target.shown.file, target.pages.copies
	}
	target.pages.hasSecondaryPages = target.pages.hasSecondaryPages || !target.isShowingFile(opened.file)
	return opened.file, target.pages.copies
}

// getPageCopies returns those of the node of opened.
func (s *server) getPageCopies(opened *description) *pageCopies {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return opened.node.pages.copies
}

// writeBack applies the stores in the pages data at offset.
func (s *server) writeBack(opened *description, data []byte, offset uint64) error {
	s.mutex.Lock()
	copies, isRequested := opened.node.pages.copies, opened.node.pages.dropCount > 0
	s.mutex.Unlock()
	opened.forgetEndedMappers()
	defer opened.recordWriteBack(isRequested)
	defer s.checkStoresOfSeparateMappings(opened, offset)
	return opened.file.WriteBack(data, copies.exchangeBytes(data, offset, opened.file.PeekAt), offset)
}

// dropPages writes back and drops the pages of target. Its result and its use of s.mutex are those of notifyOpenNode.
func (s *server) dropPages(target *node) (isOpen bool) {
	copies, fillCount := target.pages.copies, target.pages.fillCount
	target.pages.dropCount++
	isOpen = s.notifyOpenNode(target, func() {
		copies.discardAfter(func() { s.device.InvalidatePages(target.id) })
	})
	target.pages.dropCount--
	if isOpen && target.pages.fillCount == fillCount {
		delete(s.pageCachers, target)
	}
	return isOpen
}

// dropWriterPages writes back the mapped stores of those of nodes that have a writer, which then belong to their next
// save. It requires s.mutex, and releases it meanwhile.
func (s *server) dropWriterPages(nodes []*node, isSelected func(*node) bool) {
	for _, target := range slices.Clone(nodes) {
		if _, hasPages := s.pageCachers[target]; hasPages && isSelected(target) {
			s.dropPages(target)
		}
	}
}

// dropSiblingPages precedes a save through saved, for which the kernel has written back only that node.
func (s *server) dropSiblingPages(saved *node) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dropWriterPages(saved.siblings.open, func(other *node) bool { return other != saved })
}

// writeBackStores precedes a change of the permissions of node id, which must not cover the bytes that earlier stores
// have replaced.
func (s *server) writeBackStores(id uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if siblings := s.nodes[id].siblings; siblings != nil {
		s.dropWriterPages(siblings.open, isAnyNode)
	}
}

// writeBackVisibleStores precedes an open that reads a file, which shows the stores if it was never saved.
// It requires s.mutex, and releases it meanwhile.
func (s *server) writeBackVisibleStores(siblings *fileNodes) {
	if !s.config.SharesOpens {
		s.dropWriterPages(siblings.open, func(writer *node) bool { return writer.shown.file.GetStat().Revision == 0 })
	}
}

// dropForeignPages precedes a cached read of target. It drops the pages that a secondary description has filled, and
// waits for those that lack a write.
func (s *server) dropForeignPages(target *node, thread caller.Thread) {
	s.mutex.Lock()
	if target.pages.hasSecondaryPages {
		target.pages.hasSecondaryPages = false
		s.announceContent(target, thread, isAnyNode) // A short page has lowered the kernel's size.
	}
	copies := target.pages.copies
	s.mutex.Unlock()
	copies.awaitPageDrops()
}

// announceAdvances tells the kernel of each handle of the file of used that a request of thread has advanced.
func (s *server) announceAdvances(used *node, thread caller.Thread) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, target := range slices.Clone(used.siblings.open) {
		s.announceContent(target, thread, (*node).lacksAdvance)
	}
}

// announceSiblingAdvances is announceAdvances that omits used, whose pages a truncation can have locked.
func (s *server) announceSiblingAdvances(used *node, thread caller.Thread) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, target := range removeItem(slices.Clone(used.siblings.open), used) {
		s.announceContent(target, thread, (*node).lacksAdvance)
	}
}

// limitPageCopies starts to drop the pages of the node with the most copies if all exceed maxCopiedBytes.
func (s *server) limitPageCopies() {
	if s.copiedBytes.Load() <= maxCopiedBytes || s.isDroppingCopies.Swap(true) {
		return
	}
	go func() { // ends with its notification
		defer s.isDroppingCopies.Store(false)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		var largest *node
		for _, opened := range s.listOpenNodes() {
			if largest == nil || opened.pages.copies.countPages() > largest.pages.copies.countPages() {
				largest = opened
			}
		}
		if largest != nil {
			s.dropPages(largest)
		}
	}()
}

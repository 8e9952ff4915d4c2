package fuseserver

import (
	"bytes"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// refillDropTimeout ends the wait of a WRITE for a page that the WRITE itself has locked. Such a page differs
// from the WRITE only if a failed write has left it mapped but unread, and a program stores to the written bytes.
const refillDropTimeout = 10 * time.Second

// extensionDropTimeout is that wait for a page that cannot be compared. Some kernels also retrieve a page that the
// WRITE has locked.
const extensionDropTimeout = 50 * time.Millisecond

// finishCachedWrite precedes the reply to a cached WRITE of data. The FSYNC that follows a synchronous one can drop
// all its pages.
func (s *server) finishCachedWrite(input *fuse.WriteIn, opened *description, copies *pageCopies, data []byte) {
	switch {
	case copies == nil:
	case input.Flags&syscall.O_DSYNC != 0:
		copies.finishWrite(input.Offset, input.Offset+uint64(len(data)))
	default:
		s.dropRefilledPages(input, opened, copies, data)
		copies.finishWrite(0, 0)
	}
}

// dropRefilledPages precedes the reply to a cached WRITE of data that no FSYNC follows. It drops each page
// that the kernel has read again since it copied data, and which therefore lacks it. It cannot
// drop all pages, because a partly written page that was never read stays locked until the reply.
func (s *server) dropRefilledPages(input *fuse.WriteIn, opened *description, copies *pageCopies, data []byte) {
	var refilledIndexes []uint64
	node, request := input.NodeId, input.Unique
	s.device.AwaitPageReads(node, input.Offset, input.Offset+uint64(len(data)))
	visitPages(data, input.Offset, func(index, pageOffset uint64, part []byte) {
		isWhole := uint64(len(part)) == pageBytes
		if !copies.isRecentlyRead(index) {
			if isWhole {
				copies.confirmWrite(index)
			}
			return
		}
		content := s.device.RetrieveBytes(node, index*pageBytes, uint32(pageOffset)+uint32(len(part)))
		switch {
		case len(content) == 0 && !isWhole:
			// Either this WRITE has locked the page, or the caller of a READ has yet to unlock it.
			s.startPageDrop(opened, copies, index)
		case len(content) < int(pageOffset)+len(part) && !isWhole: // The kernel omits the bytes beyond its size.
			select {
			case <-s.startPageDrop(opened, copies, index):
			case <-time.After(extensionDropTimeout):
			}
		case bytes.Equal(part, content[min(pageOffset, uint64(len(content))):]):
			copies.confirmWrite(index)
		default:
			refilledIndexes = append(refilledIndexes, index)
		}
	})
	if len(refilledIndexes) == 0 {
		return
	}
	done := make(chan struct{})
	go func() { // ends at the latest after the reply
		defer close(done)
		for _, index := range refilledIndexes {
			s.device.InvalidateRangeDuring(request, node, index*pageBytes, pageBytes)
		}
	}()
	select {
	case <-done:
	case <-time.After(refillDropTimeout):
	}
}

// startPageDrop drops the page at index of the node of opened as soon as it is unlocked.
func (s *server) startPageDrop(opened *description, copies *pageCopies, index uint64) (dropped <-chan struct{}) {
	done := make(chan struct{})
	previous := copies.lastDrop.Swap(&done)
	go func() { // ends with its notification
		defer close(done)
		if previous != nil {
			<-*previous
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.notifyOpenNode(opened.node, func() { s.device.InvalidateRange(opened.node.id, index*pageBytes, pageBytes) })
	}()
	return done
}

// awaitPageDrops returns once the earlier calls of startPageDrop have taken effect. It precedes a cached read.
func (c *pageCopies) awaitPageDrops() {
	if c == nil {
		return
	}
	if done := c.lastDrop.Load(); done != nil {
		<-*done
	}
}

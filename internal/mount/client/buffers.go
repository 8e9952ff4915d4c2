package client

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// bufferAccount tracks the open segments of all files. Its mutex is taken last.
type bufferAccount struct {
	writtenBytes, allocatedBytes atomic.Int64
	// savedBytes is the sum of savedBytesByOwner.
	savedBytes atomic.Int64

	mutex sync.Mutex
	// owners holds the Handle of each open segment, oldest first.
	owners list.List
	// savedBytesByOwner counts the inline bytes of each handle's base after its latest save.
	savedBytesByOwner map[*Handle]int
}

func (b *bufferAccount) addSegment(owner *Handle) *list.Element {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.owners.PushBack(owner)
}

func (b *bufferAccount) removeSegment(removed *segment) {
	b.writtenBytes.Add(-int64(len(removed.data)))
	b.allocatedBytes.Add(-int64(cap(removed.data)))
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.owners.Remove(removed.element)
}

// selectEviction returns the handle whose segment to upload, or nil within hardBufferLimit.
// Concurrent callers get different handles.
func (b *bufferAccount) selectEviction() *Handle {
	if b.allocatedBytes.Load() <= hardBufferLimit {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	oldest := b.owners.Front()
	if oldest == nil {
		return nil
	}
	b.owners.MoveToBack(oldest)
	return oldest.Value.(*Handle)
}

// getInlineLimit returns how many bytes a save may carry inline. Its handle keeps them in memory.
func (b *bufferAccount) getInlineLimit() int {
	if b.savedBytes.Load() > hardBufferLimit {
		return 0
	}
	return model.MaxInlineBytes
}

func (b *bufferAccount) recordSavedBytes(owner *Handle, byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.savedBytesByOwner == nil {
		b.savedBytesByOwner = map[*Handle]int{}
	}
	b.savedBytes.Add(int64(byteCount - b.savedBytesByOwner[owner]))
	if delete(b.savedBytesByOwner, owner); byteCount > 0 {
		b.savedBytesByOwner[owner] = byteCount
	}
}

// limitBuffers uploads open segments until they fit hardBufferLimit. It must not be called under Handle.operation.
func (c *Client) limitBuffers(ctx context.Context) error {
	for owner := c.buffers.selectEviction(); owner != nil; owner = c.buffers.selectEviction() {
		if !owner.operation.TryLock() { // It may be waiting for another shard. The next write continues.
			break
		}
		err := owner.uploadSegment(ctx, false)
		owner.operation.Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}

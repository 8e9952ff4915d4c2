package fusedev

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	opcodeNotifyReply = 41
	// retrievalTimeout ends the wait for a reply that an unmount has dropped.
	retrievalTimeout = 10 * time.Second
)

// retrievals holds the calls of RetrieveBytes that wait for the kernel's reply.
type retrievals struct {
	lastID    atomic.Uint64
	replyByID sync.Map // uint64: chan []byte
}

// RetrieveBytes returns up to length bytes at offset from the page cache of node. They end at the first
// absent page, or at the kernel's size of node. It does not wait for a locked page.
func (d *Device) RetrieveBytes(node, offset uint64, length uint32) []byte {
	id, reply := d.retrievals.lastID.Add(1), make(chan []byte, 1)
	d.retrievals.replyByID.Store(id, reply)
	defer d.retrievals.replyByID.Delete(id)
	d.ownCallCount.Add(1)
	defer d.ownCallCount.Add(-1)
	body := fuse.NotifyRetrieveOut{NotifyUnique: id, Nodeid: node, Offset: offset, Size: length}
	if d.sendNotification(fuse.NOTIFY_RETRIEVE_CACHE, viewBytes(&body), nil) != nil {
		return nil
	}
	select {
	case content := <-reply:
		return content
	case <-time.After(retrievalTimeout):
		return nil
	}
}

// deliverReply passes a NOTIFY_REPLY to its caller. It does not block.
func (r *retrievals) deliverReply(request *buffer) {
	if reply, isWaiting := r.replyByID.LoadAndDelete(viewRequest[fuse.InHeader](request).Unique); isWaiting {
		reply.(chan []byte) <- slices.Clone(request.bytes[unsafe.Sizeof(fuse.NotifyRetrieveIn{}):])
	}
}

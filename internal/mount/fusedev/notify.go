package fusedev

import (
	"context"
	"encoding/binary"
	"os"
	"slices"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	dropEntryTimeout = time.Second
	outHeaderBytes   = uint32(unsafe.Sizeof(fuse.OutHeader{}))
)

// An invalidation fails only if the kernel has nothing to invalidate, so its error is dropped.

// InvalidateAttributes also makes the kernel discard the attributes of replies in flight. It does not block.
func (d *Device) InvalidateAttributes(node uint64) {
	message, _ := takeNotification(fuse.NOTIFY_INVAL_INODE, viewBytes(&fuse.NotifyInvalInodeOut{Ino: node, Off: -1}), 0)
	defer message.recycle()
	d.writeNonblocking(message)
}

// InvalidatePages writes back the dirty pages of node and drops every page. It waits for node's
// cached READ and WRITE requests.
func (d *Device) InvalidatePages(node uint64) { d.InvalidateRange(node, 0, 0) }

// InvalidateRange is InvalidatePages for the pages of length bytes at offset. A length of 0 has no end.
func (d *Device) InvalidateRange(node, offset, length uint64) {
	d.InvalidateRangeDuring(0, node, offset, length)
}

// InvalidateRangeDuring is InvalidateRange for the cached WRITE whose id is request, and which has locked none of these
// pages.
func (d *Device) InvalidateRangeDuring(request, node, offset, length uint64) {
	for d.active.hasStalled(func(header *fuse.InHeader) bool {
		return header.NodeId == node && header.Unique != request && locksPages(header)
	}) {
		time.Sleep(stallPollInterval)
	}
	_ = d.sendNotification(fuse.NOTIFY_INVAL_INODE,
		viewBytes(&fuse.NotifyInvalInodeOut{Ino: node, Off: int64(offset), Length: int64(length)}), nil)
}

// locksPages reports whether a request is a cached READ or WRITE. Only direct ones name their lock owner.
func locksPages(header *fuse.InHeader) bool {
	return header.Opcode == opcodeRead && (*fuse.ReadIn)(unsafe.Pointer(header)).ReadFlags&fuse.READ_LOCKOWNER == 0 ||
		header.Opcode == opcodeWrite && (*fuse.WriteIn)(unsafe.Pointer(header)).WriteFlags&fuse.WRITE_LOCKOWNER == 0
}

// RaiseSize sets the kernel's size of node, if that is smaller. It then waits for a READ of the last page.
//
// The only notification that changes the size is a store, here of the last byte. Its source is unreadable,
// so the kernel sets the size and then fails with EFAULT: a real byte could overwrite a program's store.
func (d *Device) RaiseSize(node, size uint64) {
	message := encodeNotification(fuse.NOTIFY_STORE_CACHE,
		viewBytes(&fuse.NotifyStoreOut{Nodeid: node, Offset: size - 1, Size: 1}), []byte{0})
	_ = d.sendMessage(message[:len(message)-1], d.unreadableByte)
}

// StorePages puts the whole content of an unused node in the page cache. fill produces its
// byteCount bytes, at most MaxTransferBytes. The result is false if fill or the kernel refused.
// It waits for locked pages.
func (d *Device) StorePages(node uint64, byteCount int, fill func([]byte) bool) bool {
	body := viewBytes(&fuse.NotifyStoreOut{Nodeid: node, Size: uint32(byteCount)})
	message, content := takeNotification(fuse.NOTIFY_STORE_CACHE, body, byteCount)
	defer message.recycle()
	return fill(content) && d.sendMessage(message.bytes) == nil
}

// DropEntry frees the entry of name, and its inode if that is unused. It waits for the operations in parent.
func (d *Device) DropEntry(parent uint64, name string) {
	d.invalidateEntry(parent, name, 0, dropEntryTimeout)
}

// ExpireEntry makes the next use of name a LOOKUP. Unlike DropEntry it keeps working directories and mounts below that
// name. It waits for the operations in parent, and returns after timeout at the latest.
func (d *Device) ExpireEntry(parent uint64, name string, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	go func() { // ends with the operations in parent
		defer cancel()
		d.invalidateEntry(parent, name, fuse.EXPIRE_ONLY, timeout)
	}()
	<-ctx.Done()
}

func (d *Device) invalidateEntry(parent uint64, name string, flags uint32, timeout time.Duration) {
	locksParent := func(header *fuse.InHeader) bool {
		isRename := header.Opcode == opcodeRename || header.Opcode == opcodeRename2
		return header.NodeId == parent || isRename && (*fuse.RenameIn)(unsafe.Pointer(header)).Newdir == parent
	}
	for startTime := time.Now(); d.active.hasStalled(locksParent); time.Sleep(stallPollInterval) {
		if time.Since(startTime) > timeout {
			return
		}
	}
	entry := fuse.NotifyInvalEntryOut{Parent: parent, NameLen: uint32(len(name)), Flags: flags}
	_ = d.sendNotification(fuse.NOTIFY_INVAL_ENTRY, viewBytes(&entry), append([]byte(name), 0))
}

// PruneNodes makes the kernel forget those of nodes that are unused. It fails before Linux 6.18.
func (d *Device) PruneNodes(nodes []uint64) error {
	var payload []byte
	for _, node := range nodes {
		payload = binary.NativeEndian.AppendUint64(payload, node)
	}
	return d.sendNotification(fuse.NOTIFY_PRUNE, viewBytes(&fuse.NotifyPruneOut{Count: uint32(len(nodes))}), payload)
}

// sendNotification may block in the kernel.
func (d *Device) sendNotification(code int32, body, payload []byte) error {
	return d.sendMessage(encodeNotification(code, body, payload))
}

func (d *Device) sendMessage(parts ...[]byte) (writeErr error) {
	if !d.notifications.TryRLock() {
		return os.ErrClosed
	}
	defer d.notifications.RUnlock()
	d.ownCallCount.Add(1)
	defer d.ownCallCount.Add(-1)
	if err := d.conn.Control(func(descriptor uintptr) { _, writeErr = unix.Writev(int(descriptor), parts) }); err != nil {
		return err
	}
	return writeErr
}

func encodeNotification(code int32, body, payload []byte) []byte {
	header := fuse.OutHeader{Length: outHeaderBytes + uint32(len(body)+len(payload)), Status: -code}
	return slices.Concat(viewBytes(&header), body, payload)
}

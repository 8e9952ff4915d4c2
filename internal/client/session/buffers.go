package session

import (
	"container/list"
	"context"
	"math"
	"sync"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/handle"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// Above softBufferLimit in all open segments, a segment is uploaded once it has minSegmentBytes. Above
	// hardBufferLimit, writers first upload the oldest segments of any file.
	softBufferLimit = 8 << 20
	hardBufferLimit = 32 << 20
	minSegmentBytes = 256 << 10
	// A segment that outgrows maxGrownSegmentBytes moves to a recycled buffer of the full size.
	maxGrownSegmentBytes = 512 << 10
	// A write that can start an upload waits while maxUploadCount are running.
	maxUploadCount = 8
)

var errUploadTimeout = status.Errorf(status.Unavailable, "earlier uploads did not finish within the timeout")

type segmentBuffer = [chunkref.MaxSize]byte

var segmentBuffers = sync.Pool{New: func() any { return new(segmentBuffer) }}

// buffers accounts for the written bytes that a host has in memory.
type buffers struct {
	// writtenBytes and allocatedBytes are the length and the capacity of the open segments.
	writtenBytes, allocatedBytes int
	// owners holds the handle of each open segment, oldest first.
	owners list.List
	// uploads holds a channel for each running upload, which closes it.
	uploads map[*handle.Segment]chan struct{}
	// baseBytes is the sum of segmentState.baseBytes.
	baseBytes int
	// uploadWaiters wait for the end of an upload, in order.
	uploadWaiters turn
	uploadEnded   chan struct{}
	// waitingCalls holds *waitingCall.
	waitingCalls list.List
}

// waitingCall is a call that waits for uploads. Each of the next restartCount stored chunks restarts its timeout.
type waitingCall struct {
	ctx          context.Context
	restartCount int
}

// segmentState is the part of a handle that holds its written bytes until they are chunks.
type segmentState struct {
	// segment takes the next write, or is nil. element is its entry in buffers.owners.
	segment *handle.Segment
	element *list.Element
	// fullCount counts the full segments, and isStreaming means that the last one was.
	fullCount   uint64
	isStreaming bool
	// baseBytes counts the inline bytes that the saves of the handle have left in its base.
	baseBytes int
}

// getInlineLimit returns how many bytes a save may carry inline. Its handle keeps them in memory.
func (b *buffers) getInlineLimit() int {
	if b.baseBytes > hardBufferLimit {
		return 0
	}
	return model.MaxInlineBytes
}

func (b *buffers) recordBaseBytes(h *openHandle, byteCount int) {
	b.baseBytes += byteCount - h.writing.baseBytes
	h.writing.baseBytes = byteCount
}

// awaitBufferSpace precedes a write of byteCount bytes, which then never waits. A small write waits only if the host
// is out of memory, so that the uploads of other files do not delay it.
func (h *openHandle) awaitBufferSpace(ctx context.Context, byteCount uint64) error {
	s, b := h.session, &h.session.buffers
	if segment := h.writing.segment; segment != nil {
		byteCount += uint64(len(segment.Data))
	}
	if byteCount < minSegmentBytes && b.allocatedBytes <= hardBufferLimit {
		return nil
	}
	defer b.waitingCalls.Remove(b.waitingCalls.PushBack(&waitingCall{ctx, math.MaxInt}))
	if s.takeTurn(ctx, &b.uploadWaiters) != nil {
		return errUploadTimeout
	}
	defer b.uploadWaiters.release()
	for len(b.uploads) >= maxUploadCount || b.allocatedBytes > hardBufferLimit {
		if len(b.uploads) < maxUploadCount {
			b.owners.Front().Value.(*openHandle).startUpload()
			continue
		}
		b.uploadEnded = make(chan struct{})
		if s.await(ctx, b.uploadEnded) != nil {
			return errUploadTimeout
		}
	}
	return nil
}

// bufferBytes writes data at offset, or at the end for appendOffset. It requires the turn, and does nothing if h has
// failed since that was taken.
func (h *openHandle) bufferBytes(data []byte, offset uint64) {
	b, w, isAppend := &h.session.buffers, &h.writing, offset == appendOffset
	if !h.KeepsVisible(offset) {
		h.freezePreviews()
	}
	for len(data) > 0 && h.Failure() == nil {
		if w.segment == nil {
			w.segment, w.element = &handle.Segment{}, b.owners.PushBack(h)
		}
		segment := w.segment
		start, previousCapacity := len(segment.Data), cap(segment.Data)
		byteCount := min(len(data), chunkref.MaxSize-start)
		if previousCapacity < chunkref.MaxSize && (w.isStreaming || start+byteCount > maxGrownSegmentBytes) {
			segment.Data = append(segmentBuffers.Get().(*segmentBuffer)[:0], segment.Data...)
		}
		segment.Data = append(segment.Data, data[:byteCount]...)
		b.writtenBytes, b.allocatedBytes = b.writtenBytes+byteCount, b.allocatedBytes+cap(segment.Data)-previousCapacity
		write := handle.Write{
			Offset: offset, Length: uint64(byteCount), IsAppend: isAppend,
			Segment: segment, SegmentOffset: uint64(start),
		}
		h.Write(write, getWallTime())
		data, offset = data[byteCount:], offset+write.Length
		w.isStreaming = len(segment.Data) == chunkref.MaxSize
		if w.isStreaming || b.writtenBytes > softBufferLimit && len(segment.Data) >= minSegmentBytes {
			h.startUpload()
		}
	}
}

// closeSegment returns the open segment of h, or nil, and lets the next write begin another.
func (h *openHandle) closeSegment() *handle.Segment {
	b, w := &h.session.buffers, &h.writing
	closed := w.segment
	if closed != nil {
		b.writtenBytes, b.allocatedBytes = b.writtenBytes-len(closed.Data), b.allocatedBytes-cap(closed.Data)
		b.owners.Remove(w.element)
		w.segment, w.element = nil, nil
	}
	return closed
}

// dropSegment follows the end of the unsaved changes of h.
func (h *openHandle) dropSegment() {
	h.closeSegment()
	h.writing.isStreaming = false
}

// startUpload begins to store the open segment of h, if there is one, as a chunk.
func (h *openHandle) startUpload() {
	if segment := h.closeSegment(); segment != nil {
		h.uploadSegment(segment)
	}
}

// uploadSegment begins to store segment, which is closed. After a failure h fails.
func (h *openHandle) uploadSegment(segment *handle.Segment) {
	s, stripe := h.session, h.writing.fullCount
	if len(segment.Data) == chunkref.MaxSize {
		h.writing.fullCount++
	}
	upload := remote.Upload{
		Directory: h.getTarget().Location.Directory, Data: segment.Data, Stripe: stripe,
		IsPipelined: len(s.buffers.uploads) > 0,
		IsAbandoned: func() bool {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			return h.Failure() != nil
		},
	}
	s.buffers.uploads[segment] = make(chan struct{})
	go func() { // ends at the latest when h fails or the Session closes
		ref, err := s.remote.WriteChunk(upload)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		h.finishUpload(segment, ref, err)
	}()
}

func (h *openHandle) finishUpload(segment *handle.Segment, ref *chunkref.Ref, err error) {
	b := &h.session.buffers
	close(b.uploads[segment])
	delete(b.uploads, segment)
	if b.uploadEnded != nil {
		close(b.uploadEnded)
		b.uploadEnded = nil
	}
	if err != nil {
		h.failWrite(err)
		return
	}
	if !segment.IsShared && cap(segment.Data) == chunkref.MaxSize {
		segmentBuffers.Put((*segmentBuffer)(segment.Data[:chunkref.MaxSize]))
	}
	segment.Data, segment.Chunk = nil, ref
	h.session.remote.RecordChunk(*ref)
	for element := b.waitingCalls.Front(); element != nil; element = element.Next() {
		if call := element.Value.(*waitingCall); call.restartCount > 0 {
			call.restartCount--
			remote.RestartTimeout(call.ctx)
		}
	}
}

// storeWrites uploads the unsaved bytes of h, unless they can travel in a request of at most inlineLimit bytes.
func (h *openHandle) storeWrites(ctx context.Context, inlineLimit int) error {
	s := h.session
	for h.Failure() == nil {
		segments, byteCount := h.ListBufferedSegments()
		if byteCount <= uint64(inlineLimit) {
			break
		}
		for _, segment := range segments {
			h.closeIfOpen(segment)
			if s.buffers.uploads[segment] == nil {
				h.uploadSegment(segment)
			}
		}
		if s.awaitUpload(ctx, segments[0]) != nil {
			return errUploadTimeout
		}
	}
	return h.Failure()
}

// awaitUpload waits for the upload of segment. The uploads that are running now share its link and can end first.
// Only so many restart the timeout, because segment may be waiting for a shard that is down.
func (s *Session) awaitUpload(ctx context.Context, segment *handle.Segment) error {
	b := &s.buffers
	defer b.waitingCalls.Remove(b.waitingCalls.PushBack(&waitingCall{ctx, len(b.uploads)}))
	return s.await(ctx, b.uploads[segment])
}

// closeIfOpen closes segment if a handle of the file is still filling it.
func (h *openHandle) closeIfOpen(segment *handle.Segment) {
	for _, writer := range h.inode.writers {
		if writer.writing.segment == segment {
			writer.closeSegment()
		}
	}
}

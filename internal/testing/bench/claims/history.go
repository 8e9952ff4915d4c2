package claims

import (
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
)

// side is one of the two ways to reach a document.
type side uint8

const (
	fileSide side = iota
	objectSide
)

func (s side) String() string { return [...]string{"mount", "bucket"}[s] }

func (s side) getOpposite() side { return 1 - s }

// The Writer of a document is the run id, the generator index, and racedFlag.
const (
	racedFlag      = 1
	generatorShift = 1
	runIDShift     = 24
)

func makeWriter(runID uint64, generatorIndex int) uint64 {
	return runID<<runIDShift | uint64(generatorIndex)<<generatorShift
}

// interval places a write on a logical clock. Write A is older than write B if A.end < B.start.
type interval struct{ start, end uint64 }

// unordered is the interval of a write that may be concurrent with any other.
var unordered = interval{0, math.MaxUint64}

// history is what one generator knows about the order of writes. An edit increments the Sequence
// that it read under the lock, so edits have a total order. The Sequence of any other write is its
// start on the generator's logical clock.
type history struct {
	writer uint64
	clock  atomic.Uint32
	// writeEnds holds, by start, the clock when a write returned; 0 while it can still take effect.
	writeEnds []atomic.Uint32
	documents []documentState

	mutex sync.Mutex
	edits map[int]EditRange
}

type documentState struct {
	// floors holds the latest start of any write that each side has acknowledged or returned. A
	// read that begins afterwards must not return a write that ended before it.
	floors    [2]atomic.Uint64
	isWritten atomic.Bool
	// lastReadChecksum identifies the version that a mount returned last.
	lastReadChecksum atomic.Uint32
}

// EditRange summarizes the sequence numbers that the edits of one document wrote. Count exceeds
// the size of the range if two lock holders edited the same revision.
type EditRange struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
	Count uint64 `json:"count"`
}

func (r EditRange) merge(other EditRange) EditRange {
	if r.Count == 0 {
		return other
	}
	return EditRange{min(r.First, other.First), max(r.Last, other.Last), r.Count + other.Count}
}

func newHistory(writer uint64, documentCount, maxWriteCount int) *history {
	return &history{
		writer:    writer,
		writeEnds: make([]atomic.Uint32, maxWriteCount+1),
		documents: make([]documentState, documentCount),
		edits:     map[int]EditRange{},
	}
}

func (h *history) beginWrite() simdata.Header {
	return simdata.Header{Writer: h.writer, Sequence: uint64(h.clock.Add(1))}
}

// endWrite records that the write has taken effect and cannot do so again.
func (h *history) endWrite(header simdata.Header) { h.writeEnds[header.Sequence].Store(h.clock.Load()) }

func (h *history) recordEdit(rank int, sequence uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.edits[rank] = h.edits[rank].merge(EditRange{sequence, sequence, 1})
}

func (h *history) isFromThisRun(header simdata.Header) bool {
	return header.Writer>>runIDShift == h.writer>>runIDShift
}

func (h *history) getInterval(rank int, header simdata.Header) interval {
	switch {
	case !h.isFromThisRun(header):
		return interval{}
	case rank%classCount == editedClass:
		return interval{header.Sequence, header.Sequence}
	case header.Writer != h.writer:
		return unordered
	}
	if end := h.writeEnds[header.Sequence].Load(); end != 0 {
		return interval{header.Sequence, uint64(end)}
	}
	return interval{header.Sequence, unordered.end}
}

func (h *history) getFloor(rank int, side side) uint64 { return h.documents[rank].floors[side].Load() }

func (h *history) raiseFloor(rank int, side side, header simdata.Header) {
	floor, start := &h.documents[rank].floors[side], h.getInterval(rank, header).start
	for current := floor.Load(); current < start && !floor.CompareAndSwap(current, start); {
		current = floor.Load()
	}
}

// checkOrder returns an error if header is older than the write that started at floor.
func (h *history) checkOrder(rank int, header simdata.Header, floor uint64) error {
	if h.getInterval(rank, header).end < floor {
		return fmt.Errorf("found writer %x sequence %d, which is older than sequence %d", header.Writer,
			header.Sequence, floor)
	}
	return nil
}

package client

import (
	"context"
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	// The two limits hold the history of one process to about 3 MiB.
	maxExactReadCount = 1 << 16
	readFilterBytes   = 1 << 20
	// readerSweepInterval is far below the time after which the kernel reuses a process id.
	readerSweepInterval = time.Second
)

var locationSeed = maphash.MakeSeed()

// readHistory remembers which object write each running process last saw under each name, so that
// the gateway can keep a later one that the process replaces.
type readHistory struct {
	mutex sync.Mutex
	// Invariant: a sweep is scheduled while readers is not nil.
	readers map[process.Thread]*processReads
}

// processReads is keyed by the hash of a location.
type processReads struct {
	importIndexes map[uint64]uint64
	// filter is a Bloom filter of the names that importIndexes had no room for. They count as read
	// before every object write, which can cause a needless conflict copy but loses nothing.
	filter *[readFilterBytes]byte
}

func (r *readHistory) recordRead(reader process.Thread, location model.Location, importIndex uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.readers == nil {
		r.readers = map[process.Thread]*processReads{}
		go clock.Repeat(context.Background(), readerSweepInterval, r.dropEndedReaders) // ends with the last reader
	}
	reads := r.readers[reader]
	if reads == nil {
		reads = &processReads{importIndexes: map[uint64]uint64{}}
		r.readers[reader] = reads
	}
	if len(reads.importIndexes) == maxExactReadCount {
		if reads.filter == nil {
			reads.filter = new([readFilterBytes]byte)
		}
		for hash := range reads.importIndexes {
			reads.filter[hash/8%readFilterBytes] |= 1 << (hash % 8)
		}
		clear(reads.importIndexes)
	}
	reads.importIndexes[maphash.Comparable(locationSeed, location)] = importIndex
}

func (r *readHistory) getLastRead(reader process.Thread, location model.Location) (read protocol.LastRead) {
	hash := maphash.Comparable(locationSeed, location)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if reads := r.readers[reader]; reads != nil {
		read.ImportIndex, read.Exists = reads.importIndexes[hash]
		read.Exists = read.Exists || reads.filter != nil && reads.filter[hash/8%readFilterBytes]&(1<<(hash%8)) != 0
	}
	return read
}

func (r *readHistory) dropEndedReaders() (hasReaders bool) {
	r.mutex.Lock()
	readers := slices.Collect(maps.Keys(r.readers))
	r.mutex.Unlock()
	// Process 0 stands for all callers outside the mount's PID namespace.
	ended := slices.DeleteFunc(readers, func(reader process.Thread) bool { return reader == 0 || reader.GetProcess() != 0 })
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, reader := range ended {
		delete(r.readers, reader)
	}
	if len(r.readers) == 0 {
		r.readers = nil
	}
	return r.readers != nil
}

// recordRead notes that the opener has seen the base of h. It requires file.mutex.
func (h *Handle) recordRead() {
	if importIndex, showsBase := h.state.BaseImportIndex(); showsBase {
		h.client.reads.recordRead(h.opener, h.file.Ref.Location, importIndex)
	}
}

// recordOpen counts a read-only open as a read, because the page cache hides reads, unless that
// would outdate what the opener has read before. It requires file.mutex.
func (h *Handle) recordOpen() {
	last := h.client.reads.getLastRead(h.opener, h.file.Ref.Location)
	if h.awaitsRead = last.Exists && last.ImportIndex < h.state.Base().Stat.ImportIndex; !h.awaitsRead {
		h.recordRead()
	}
}

// AwaitsRead reports whether the first read of h must reach it instead of the page cache.
func (h *Handle) AwaitsRead() bool {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	return h.awaitsRead
}

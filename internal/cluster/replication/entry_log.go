package replication

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"duplexfs.dev/duplexfs/internal/cluster/replication/wal"
)

// An entry record is: group u32 | index u64 | term u64 | type u8 | data. It replaces the entries of
// its group from its index on. A reset record is the group alone, and discards all of its entries.
const (
	resetRecordBytes = 4
	entryHeaderBytes = 21
)

type entrySlot struct {
	term     uint64
	location wal.Location
	// sequence is that of the log batch, or 0 for an entry that was durable at the start.
	sequence uint64
	// Invariant: cached is set until the entry is durable.
	cached *raftpb.Entry
}

// entryLog indexes the entries of one group in the shared log. It implements raft.Storage.
type entryLog struct {
	replica *replica
	// baseIndex and baseTerm identify the entry before slots[0].
	baseIndex, baseTerm uint64
	slots               []entrySlot
	// No entry up to evictedIndex is cached.
	evictedIndex  uint64
	prefetched    []prefetchedRun
	isPrefetching bool
}

func replayRecord(logs map[GroupID]*entryLog, record []byte, location wal.Location) {
	group := GroupID(binary.LittleEndian.Uint32(record))
	if len(record) == resetRecordBytes {
		delete(logs, group)
		return
	}
	index, term := decodeEntryPosition(record)
	log := logs[group]
	if log == nil || index <= log.baseIndex || index > log.getLastIndex()+1 {
		log = &entryLog{baseIndex: index - 1}
		logs[group] = log
	}
	log.setSlot(index, entrySlot{term: term, location: location})
}

func (l *entryLog) getLastIndex() uint64 { return l.baseIndex + uint64(len(l.slots)) }

func (l *entryLog) getSlot(index uint64) *entrySlot { return &l.slots[index-l.baseIndex-1] }

func (l *entryLog) setSlot(index uint64, slot entrySlot) {
	l.slots = append(l.slots[:index-l.baseIndex-1], slot)
}

func (l *entryLog) hasEntry(index, term uint64) bool {
	actual, err := l.Term(index)
	return err == nil && actual == term
}

func (l *entryLog) appendEntry(entry *raftpb.Entry) {
	var header [entryHeaderBytes]byte
	binary.LittleEndian.PutUint32(header[:], uint32(l.replica.group))
	binary.LittleEndian.PutUint64(header[4:], entry.GetIndex())
	binary.LittleEndian.PutUint64(header[12:], entry.GetTerm())
	header[20] = byte(entry.GetType())
	log := l.replica.runtime.storage.log
	location := log.Append(header[:], entry.GetData())
	l.setSlot(entry.GetIndex(), entrySlot{entry.GetTerm(), location, log.GetOpenSequence(), entry})
}

func (rt *Runtime) appendReset(group GroupID) {
	rt.storage.log.Append(binary.LittleEndian.AppendUint32(nil, uint32(group)), nil)
}

// evictThrough drops the cached entries up to index that Raft counts as applied.
func (l *entryLog) evictThrough(index uint64) {
	index = min(index, l.replica.acknowledgedIndex)
	for l.evictedIndex = max(l.evictedIndex, l.baseIndex); l.evictedIndex < index; l.evictedIndex++ {
		l.getSlot(l.evictedIndex + 1).cached = nil
	}
}

// getSegmentAfter returns the oldest segment that a reader of the entries after index needs.
func (l *entryLog) getSegmentAfter(index uint64) uint32 {
	if index < l.baseIndex || index >= l.getLastIndex() {
		return math.MaxUint32
	}
	return l.getSlot(index + 1).location.Segment
}

func (l *entryLog) discardSegmentsBefore(segment uint32) {
	if count := sort.Search(len(l.slots), func(index int) bool {
		return l.slots[index].location.Segment >= segment
	}); count > 0 {
		l.discardThrough(l.baseIndex + uint64(count))
	}
}

func (l *entryLog) discardThrough(index uint64) {
	l.baseTerm = l.getSlot(index).term
	l.slots = slices.Clone(l.slots[index-l.baseIndex:])
	l.baseIndex = index
}

// InitialState implements raft.Storage.
func (l *entryLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := l.replica.hardState
	return &raftpb.HardState{
		Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit,
	}, l.replica.membership.getConfState(), nil
}

func readEntry(reader *wal.Reader, location wal.Location) (*raftpb.Entry, error) {
	record, err := reader.Read(location)
	if err != nil {
		return nil, err
	}
	index, term := decodeEntryPosition(record)
	return newEntry(index, term, raftpb.EntryType(record[entryHeaderBytes-1]), record[entryHeaderBytes:]), nil
}

func decodeEntryPosition(record []byte) (index, term uint64) {
	return binary.LittleEndian.Uint64(record[4:]), binary.LittleEndian.Uint64(record[12:])
}

// Entries implements raft.Storage. Only a lagging follower needs applied entries, so the result ends
// before the first of those that is not in memory. Other entries are read only after a restart,
// which has left them in the page cache.
func (l *entryLog) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= l.baseIndex {
		return nil, raft.ErrCompacted
	}
	storage := l.replica.runtime.storage
	reader := storage.log.NewReader()
	defer reader.Close()
	entries := make([]*raftpb.Entry, 0, min(high-low, 256))
	for index, byteCount := low, uint64(0); index < high; index++ {
		slot := l.getSlot(index)
		if byteCount += uint64(slot.location.Length); byteCount > maxBytes && index > low {
			break
		}
		entry := slot.cached
		if entry == nil && index > l.replica.acknowledgedIndex {
			var err error
			entry, err = readEntry(&reader, slot.location)
			storage.exitOnError(err)
		} else if entry == nil {
			if entry = l.findPrefetched(index); entry == nil {
				l.startPrefetch(index)
				break
			}
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// Term implements raft.Storage.
func (l *entryLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.baseIndex:
		return 0, raft.ErrCompacted
	case index == l.baseIndex:
		return l.baseTerm, nil
	case index > l.getLastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.getSlot(index).term, nil
}

// LastIndex implements raft.Storage.
func (l *entryLog) LastIndex() (uint64, error) { return l.getLastIndex(), nil }

// FirstIndex implements raft.Storage.
func (l *entryLog) FirstIndex() (uint64, error) { return l.baseIndex + 1, nil }

// Snapshot implements raft.Storage. The result only starts a transfer: sendSnapshot streams the data.
func (l *entryLog) Snapshot() (*raftpb.Snapshot, error) {
	index := l.replica.dispatchedIndex
	term, err := l.Term(index)
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: &term}}, err
}

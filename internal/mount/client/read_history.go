package client

import (
	"cmp"
	"context"
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/reads"
	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	// The three limits hold the history of one process to about 57 MiB. Each file that it reads has three keys.
	maxExactKeyCount = 3 << 16
	maxReadRunCount  = 16
	readFilterBytes  = 4 << 20
	// readerSweepInterval is far below the time after which the kernel reuses a process id.
	readerSweepInterval = time.Second
)

var locationSeed = maphash.MakeSeed()

// readHistory remembers which object write each running process last saw under each name, so that
// the gateway can keep a later one that the process replaces.
type readHistory struct {
	// lookups carries the lookup of a rename's target to that rename.
	lookups recentLookups

	mutex    sync.Mutex
	registry process.ReaderRegistry
	// Invariant: a sweep is scheduled while readers is not nil.
	readers map[process.Thread]*processReads
}

// namedStat is a gateway's report on the file at location. Its ImportIndex is valid for no other name.
type namedStat struct {
	location model.Location
	stat     model.Stat
}

// processReads has three keys for a read, which are hashes:
//
//   - The location has the import index. It follows the renames of directories.
//   - The inode has the revision. It follows the renames and links of the file.
//   - The path has the import index, which may be that of another shard. It outlasts the directory.
//
// The path of each ancestor has a key too.
type processReads struct {
	values map[uint64]uint64
	// runs holds the earlier contents of values, oldest first.
	runs []readRun
	// filter is a Bloom filter of the keys that runs had no room for. They count as read
	// before every object write, which can cause a needless conflict copy but loses nothing.
	filter *[readFilterBytes]byte
	// isIncomplete means that an earlier mount has not logged all reads of the process, so that any key counts as in filter.
	isIncomplete bool
	// unloggedRecords holds the changes of values that the registry does not have yet.
	unloggedRecords []byte
}

func (p *processReads) setValue(key, value uint64) {
	previous, exists := p.values[key]
	if exists && previous == value {
		return
	}
	if !exists && len(p.values) == maxExactKeyCount {
		p.evictValues()
	}
	p.values[key], p.unloggedRecords = value, appendReadRecord(p.unloggedRecords, key, value)
}

func (p *processReads) getValue(key uint64) (value uint64, exists bool) {
	value, exists = p.getExactValue(key)
	return value, exists || p.isIncomplete || p.filter != nil && p.filter[key/8%readFilterBytes]&(1<<(key%8)) != 0
}

// getImportIndex returns the last object write of the name that a reader of revision has seen, or 0.
func (n *namedStat) getImportIndex(revision model.Revision) uint64 {
	if revision < n.stat.ImportRevision {
		return 0
	}
	return n.stat.ImportIndex
}

// OpenReaderRegistry learns what the running processes have read through an earlier mount on mountDirectory.
func (c *Client) OpenReaderRegistry(mountDirectory string) error {
	c.reads.mutex.Lock()
	defer c.reads.mutex.Unlock()
	logsByReader, err := c.reads.registry.Open(mountDirectory)
	for reader, log := range logsByReader {
		c.reads.addReader(reader).replayLog(log)
	}
	return err
}

// addReader requires r.mutex.
func (r *readHistory) addReader(reader process.Thread) *processReads {
	if r.readers == nil {
		r.readers = map[process.Thread]*processReads{}
		go clock.Repeat(context.Background(), readerSweepInterval, r.dropEndedReaders) // ends with the last reader
	}
	if r.readers[reader] == nil {
		r.readers[reader] = &processReads{values: map[uint64]uint64{}}
	}
	return r.readers[reader]
}

// recordRead notes that reader has seen revision of file, whose path and ancestors have pathKeys.
func (r *readHistory) recordRead(reader process.Thread, file *namedStat, pathKeys []uint64, revision model.Revision) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	reads := r.addReader(reader)
	for _, pathKey := range pathKeys[1:] {
		reads.setValue(makeAncestorKey(pathKey), 0)
	}
	// A file without an import index says nothing about the object writes of its path.
	if _, exists := reads.getExactValue(pathKeys[0]); !exists || file.stat.ImportIndex != 0 {
		reads.setValue(pathKeys[0], file.getImportIndex(revision))
	}
	reads.setValue(makeInodeKey(file.stat.Inode), uint64(revision))
	reads.setValue(makeLocationKey(file.location), file.getImportIndex(revision))
	r.registry.AppendToLog(reader, reads.unloggedRecords)
	reads.unloggedRecords = reads.unloggedRecords[:0]
}

// getLastRead describes what reader has seen of the name at location. file is ignored unless it describes that name.
func (r *readHistory) getLastRead(reader process.Thread, location model.Location, pathKey uint64, file *namedStat) (read protocol.LastRead) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	reads := r.readers[reader]
	if reads == nil {
		return read
	}
	read.ImportIndex, read.Exists = reads.getValue(makeLocationKey(location))
	if importIndex, exists := reads.getValue(pathKey); exists {
		read.Exists, read.PathImportIndex = true, &importIndex
	}
	if file != nil && file.location == location {
		if !read.Exists && file.stat.FormerInode != 0 {
			_, read.Exists = reads.getValue(makeInodeKey(file.stat.FormerInode))
		}
		// Revision 0 of a file without an import is an evicted key, which says nothing about the name.
		if revision, exists := reads.getValue(makeInodeKey(file.stat.Inode)); exists && (revision > 0 || file.stat.ImportRevision > 0) {
			read.Exists, read.ImportIndex = true, max(read.ImportIndex, file.getImportIndex(model.Revision(revision)))
			read.Inode, read.Revision = file.stat.Inode, model.Revision(revision)
		}
	}
	return read
}

func (r *readHistory) recordLookup(location model.Location, stat *model.Stat) {
	if stat.Kind != model.KindDirectory {
		r.lookups.addLookup(&namedStat{location, *stat})
	}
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
		r.registry.RemoveReader(reader)
	}
	if len(r.readers) == 0 {
		r.readers = nil
	}
	return r.readers != nil
}

// extendPathKey returns the key of the path of name in the directory with parentKey.
func extendPathKey(parentKey uint64, name string) uint64 {
	return hashReadKey('p', parentKey, name)
}

// makeAncestorKey returns the key that records a read below the directory with pathKey.
func makeAncestorKey(pathKey uint64) uint64 { return extendPathKey(pathKey, "/") }

func (c *Client) getPathKey(location model.Location) uint64 { return c.listPathKeys(location)[0] }

// listPathKeys returns the key of the last known path of location, and then those of its ancestors.
// It must not be called under Client.mutex or file.mutex.
func (c *Client) listPathKeys(location model.Location) []uint64 {
	var names []string
	frontEnd := c.frontEnd.Load()
	for isKnown := true; isKnown && len(names) < keymap.MaxKeyBytes; { // Outdated locations can form a cycle.
		names = append(names, location.Name)
		if isKnown = frontEnd != nil; isKnown {
			location, _, isKnown = (*frontEnd).DescribeDirectory(location.Directory)
		}
	}
	keys := make([]uint64, len(names)+1)
	for index, name := range slices.Backward(names) {
		keys[index] = extendPathKey(keys[index+1], name)
	}
	return keys[:len(names)]
}

// getLastReadOfName returns the LastRead of a create, a rename or a link to location by thread.
func (c *Client) getLastReadOfName(thread process.Thread, location model.Location) protocol.LastRead {
	reader, file := thread.GetProcess(), c.reads.lookups.findLookup(location)
	if file != nil {
		c.recordInheritedReads(reader, &file.stat)
	}
	return c.describeKnowledge(c.reads.getLastRead(reader, location, c.getPathKey(location), file), reader, file)
}

// getCertainLastRead returns the LastRead of an unlink of location by thread. If the history of its process has
// overflowed or is incomplete, a suspected read does not count: mv would leave a copy of each file of a large tree.
func (c *Client) getCertainLastRead(thread process.Thread, location model.Location) protocol.LastRead {
	reader, file := thread.GetProcess(), c.reads.lookups.findLookup(location)
	keys := []uint64{makeLocationKey(location)}
	if c.isReplacedBackup(reader, location) {
		file = nil
	}
	if file != nil {
		keys = append(keys, makeInodeKey(file.stat.Inode))
	}
	if !c.reads.hasExactKey(reader, keys) {
		return protocol.LastRead{}
	}
	return c.reads.getLastRead(reader, location, c.getPathKey(location), file)
}

func (r *readHistory) hasExactKey(reader process.Thread, keys []uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	reads := r.readers[reader]
	return reads != nil && slices.ContainsFunc(keys, func(key uint64) bool {
		_, exists := reads.getExactValue(key)
		return exists
	})
}

// getLastRead returns the LastRead of a save of h. It must not be called under file.mutex.
func (h *Handle) getLastRead() protocol.LastRead {
	h.file.mutex.Lock()
	file := namedStat{h.file.NewestLocation, h.file.Newest}
	h.file.mutex.Unlock()
	return h.client.describeKnowledge(h.getLastReadBy(h.opener), h.opener, &file)
}

func (h *Handle) getLastReadBy(reader process.Thread) protocol.LastRead {
	h.file.mutex.Lock()
	location, file := h.state.Target().Location, namedStat{h.file.NewestLocation, h.file.Newest}
	h.file.mutex.Unlock()
	return h.client.reads.getLastRead(reader, location, h.client.getPathKey(location), &file)
}

// recordBaseRead notes that reader has seen the base of h. If it has read an earlier object write of the name,
// that happens only if isCertain returns true. It reports whether it has recorded the read.
func (h *Handle) recordBaseRead(reader process.Thread, isCertain func() bool) bool {
	h.isRead.Store(true)
	h.file.mutex.Lock()
	file, revision := &namedStat{h.file.NewestLocation, h.file.Newest}, h.state.Base().Stat.Revision
	read := &reads.Read{Name: reads.Name{Location: file.location}, Newest: &file.stat, Revision: revision}
	read.CompleteRevision = reads.GetUnappendedRevision(&h.state.Base().Stat)
	h.file.mutex.Unlock()
	history, pathKeys := &h.client.reads, h.client.listPathKeys(file.location)
	if last := history.getLastRead(reader, file.location, pathKeys[0], file); last.Exists && last.ImportIndex < file.getImportIndex(revision) && !isCertain() {
		return false
	}
	if !h.client.recordFormerNameRead(reader, file, isCertain) {
		return false
	}
	history.recordRead(reader, file, pathKeys, revision)
	h.client.readTable.RecordRead(reads.Actor(reader), read)
	return true
}

// recordOpen counts a read-only open as a read, because the page cache hides reads, unless that
// would outdate what the opener has read before.
func (h *Handle) recordOpen() {
	awaitsRead := !h.recordBaseRead(h.opener, func() bool { return false })
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	base := &h.state.Base().Stat
	if base.Size == 0 { // No read of an empty file reaches h.
		h.client.incompleteReads.recordRead(h.opener, base.Inode, base.Revision)
	}
	h.awaitsRead = awaitsRead || h.hasIncompleteRead() || h.hasDependentSibling() || base.Size > 0 && h.client.incompleteReads.hasOlderRead(base.Inode, base.Revision)
}

// RecordRead follows a READ request of thread for [start, end). One that fills the page cache of a writable
// handle can also come from a store or a write, which shows the program nothing.
func (h *Handle) RecordRead(thread process.Thread, start, end uint64, fillsPages bool) {
	h.updateIncompleteRead(end)
	h.recordReadRange(thread, start, end, fillsPages)
	h.file.mutex.Lock()
	isNew := (h.state.IsWritable() || h.state.GetAdvanceCounts().Replacements > 0 || h.awaitsRead) && h.state.ShowsBase(start, end)
	h.awaitsRead = h.awaitsRead && !isNew
	isOwnAppend := h.state.IsOwnExtension(start)
	inode, revision := h.file.Ref.Inode, h.state.Base().Stat.Revision
	isAtEnd := !fillsPages && end >= h.state.Base().Stat.Size && h.state.ShowsBase(start, end)
	h.file.mutex.Unlock()
	if isAtEnd {
		defer h.client.readTable.RecordEndRead(reads.Actor(h.opener), protocol.FileRevision{Inode: inode, Revision: revision})
	}
	if isNew {
		h.client.incompleteReads.recordRead(h.opener, inode, revision)
		for _, reader := range slices.Compact([]process.Thread{h.opener, cmp.Or(thread.GetProcess(), h.opener)}) {
			h.recordBaseRead(reader, func() bool { return !isOwnAppend && (!fillsPages || !h.state.IsWritable() || thread.IsCallingRead()) })
		}
	}
}

// AwaitsRead reports whether the first read of h must reach it instead of the page cache.
func (h *Handle) AwaitsRead() bool {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	return h.awaitsRead
}

// settleLastRead follows the reply to a request of thread with read. If that has put another inode at location, the unread
// import of read.Inode has a conflict copy, and needs no second one under the name of a backup.
func (c *Client) settleLastRead(thread process.Thread, location model.Location, read protocol.LastRead, reply *protocol.FileReply) {
	file := c.reads.lookups.findLookup(location)
	if file == nil || file.stat.Inode != read.Inode || read.Revision >= file.stat.ImportRevision || reply.Location != location || reply.Snapshot.Stat.Inode == read.Inode {
		return
	}
	reader := thread.GetProcess()
	c.reads.mutex.Lock()
	defer c.reads.mutex.Unlock()
	c.reads.addReader(reader).setValue(makeInodeKey(read.Inode), uint64(file.stat.ImportRevision))
}

package client

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

const (
	maxIncompleteReadCount  = 4096
	maxInformedProcessCount = 64
)

// readScope selects the removals that keep the writes which an incompleteRead lacks.
type readScope uint8

const (
	// scopeReaderRename is a rename by the reader. The writes began after its last read.
	scopeReaderRename readScope = iota
	// scopeReader adds an unlink by the reader, which has read again since the writes began.
	scopeReader
	// scopeAnyRename adds a rename by another process, within rotationWindow of the reader's close.
	scopeAnyRename
	// scopeAnyRemoval adds an unlink by such a process. The writes preceded the reader's open.
	scopeAnyRemoval
)

// incompleteRead is a handle from which unsaved writes were hidden. It outlasts that handle.
type incompleteRead struct {
	file     model.FileRef
	revision model.Revision
	// parent is that of reader, or 0.
	reader, parent process.Thread
	// grandparent is the parent of parent, or 0.
	grandparent process.Thread
	scope       readScope
	// informedProcesses lists the writers, and the latest processes that have read a newer revision.
	informedProcesses []process.Thread
	// closeTime is on rotations.clock, or 0 while the handle is open.
	closeTime time.Duration
	// isOwn means that reader is the writer, and that it or a descendant has opened the file.
	isOwn bool
	// isRemote means that the writes are those of another host. hasNewerRead means that another process has read their save.
	isRemote, hasNewerRead bool
	// isOnlyForUnlink means that those writes had just begun. Pollers overlap such writes while hosts take turns to replace a file.
	isOnlyForUnlink bool
	isDropped       atomic.Bool
}

func (r *incompleteRead) isRecent(now time.Duration) bool {
	return r.closeTime == 0 || now-r.closeTime < rotationWindow
}

// incompleteReads holds the latest maxIncompleteReadCount records, oldest first. Its mutex guards them, and is taken last.
type incompleteReads struct {
	mutex sync.Mutex
	// countByInode spares the reads and lookups of other files a search of records.
	countByInode map[model.InodeID]int
	records      []*incompleteRead
	isUsed       atomic.Bool
}

func (r *incompleteReads) addRecord(added *incompleteRead) {
	r.isUsed.Store(true)
	added.grandparent = getParent(added.parent)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.records) == maxIncompleteReadCount {
		r.dropRecord(0)
	}
	if r.countByInode == nil {
		r.countByInode = map[model.InodeID]int{}
	}
	r.records = append(r.records, added)
	r.countByInode[added.file.Inode]++
}

func (r *incompleteReads) updateRecord(record *incompleteRead, update func(*incompleteRead)) {
	if record != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		update(record)
	}
}

func (r *incompleteReads) dropRecord(index int) {
	r.records[index].isDropped.Store(true)
	inode := r.records[index].file.Inode
	if r.countByInode[inode]--; r.countByInode[inode] == 0 {
		delete(r.countByInode, inode)
	}
	r.records = slices.Delete(r.records, index, index+1)
}

func (r *incompleteReads) hasInode(inode model.InodeID) bool {
	if !r.isUsed.Load() {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.countByInode[inode] > 0
}

// hasOlderRead reports whether a read of revision would change a record.
func (r *incompleteReads) hasOlderRead(inode model.InodeID, revision model.Revision) bool {
	if !r.hasInode(inode) {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.records, func(record *incompleteRead) bool { return record.file.Inode == inode && record.revision < revision })
}

func (r *incompleteReads) removeRecord(record *incompleteRead) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if index := slices.Index(r.records, record); index >= 0 {
		r.dropRecord(index)
	}
}

// recordLocation follows a lookup or a rename of file.
func (r *incompleteReads) recordLocation(file model.FileRef) {
	if !r.hasInode(file.Inode) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, record := range r.records {
		if record.file.Inode == file.Inode {
			record.file = file
		}
	}
}

// recordRead notes that the process reader has read revision of inode, which completes its reads of older ones.
func (r *incompleteReads) recordRead(reader process.Thread, inode model.InodeID, revision model.Revision) {
	r.dropOwnReads(reader, inode, revision)
	r.recordRewrite(reader, inode, revision)
}

// recordRewrite is recordRead for a revision that reader has written, which does not complete a copy that it has made before.
func (r *incompleteReads) recordRewrite(reader process.Thread, inode model.InodeID, revision model.Revision) {
	if !r.hasInode(inode) {
		return
	}
	parent := getParent(reader)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, record := range slices.Backward(r.records) {
		switch {
		case record.file.Inode != inode || record.revision >= revision || record.isOwn:
		case record.reader == reader, record.isRemote: // Scripts poll for the output of other hosts.
			r.dropRecord(index)
		case !slices.Contains(record.informedProcesses, reader):
			record.hasNewerRead = true
			if record.parent == parent || record.parent == reader { // A script that polls the file must be able to remove its directory.
				record.scope = min(record.scope, scopeAnyRename)
			}
			record.informedProcesses = append(record.informedProcesses[max(0, len(record.informedProcesses)+1-maxInformedProcessCount):], reader)
		}
	}
}

func getParent(id process.Thread) process.Thread {
	if ancestry := id.ListAncestry(); len(ancestry) > 1 {
		return ancestry[1]
	}
	return 0
}

// hasLocation reports whether a file with a record was last seen at location.
func (r *incompleteReads) hasLocation(location model.Location) bool {
	if !r.isUsed.Load() {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.records, func(record *incompleteRead) bool { return record.file.Location == location })
}

// findIncompleteRead returns the IncompleteRead of an unlink of file by thread, or with isRename of a rename over it.
// file.Inode is 0 for a vacant name.
func (c *Client) findIncompleteRead(thread process.Thread, file model.FileRef, isRename bool) *protocol.ReadPosition {
	r := &c.incompleteReads
	remover, now := thread.GetProcess(), c.rotations.clock.getTime()
	ownScope, foreignScope := scopeReader, scopeAnyRemoval
	if isRename {
		ownScope, foreignScope = scopeReaderRename, scopeAnyRename
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var oldest *protocol.ReadPosition
	for _, record := range r.records {
		switch isRecent := record.isRecent(now); {
		case record.file.Location != file.Location:
		case record.file.Inode != file.Inode:
			record.file.Location = model.Location{}
		case oldest != nil && oldest.Revision <= record.revision, slices.Contains(record.informedProcesses, remover), isRename && record.isOnlyForUnlink:
		case record.reader == remover && record.scope >= ownScope, record.scope >= foreignScope && isRecent:
			oldest = &protocol.ReadPosition{Inode: file.Inode, Revision: record.revision}
		}
	}
	return oldest
}

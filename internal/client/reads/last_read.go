package reads

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// GetLastRead describes what actor has seen of name. newest is a gateway's latest report on the name, or nil.
//
// The caller sets LockedInode. For an unlink it also sets MayBeForgotten if actor is older than the table.
func (t *Table) GetLastRead(actor Actor, name *Name, newest *model.Stat) protocol.LastRead {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.addDoubts(actor, newest, t.actors[actor].getLastRead(name, newest))
}

// GetLastReadForUnlink is GetLastRead without the reads of other files that have had the path of name. A program that
// has read a tree, and removes the one that has since taken its place, needs no copy of each file.
func (t *Table) GetLastReadForUnlink(actor Actor, name *Name, newest *model.Stat) protocol.LastRead {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.addDoubts(actor, newest, t.actors[actor].getLastReadOfFile(name, newest))
}

func (e *actorEntries) getSuspicion(inode model.InodeID) suspicion {
	value, _ := e.getValue(makeInodeKey(kindSuspicion, inode))
	return suspicion(value)
}

// HasOpenedBefore reports whether the last record of actor for file.Inode is a RecordOpen of an earlier revision.
func (t *Table) HasOpenedBefore(actor Actor, file protocol.FileRevision) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.actors[actor].hasOpenedBefore(file)
}

func (e *actorEntries) hasOpenedBefore(file protocol.FileRevision) bool {
	revision, _ := e.getValue(makeInodeKey(kindReadRevision, file.Inode))
	return e.getSuspicion(file.Inode) == suspicionOpened && model.Revision(revision) < file.Revision
}

// addDoubts sets MayBeForgotten in read. A suspected read of the newest object write counts as a forgotten one, and
// its open as none.
func (t *Table) addDoubts(actor Actor, newest *model.Stat, read protocol.LastRead) protocol.LastRead {
	entries := t.actors[actor]
	isCurrent := newest != nil && read.ImportIndex >= newest.ImportIndex && read.Revision >= newest.ImportRevision
	doubt := suspicionNone
	if isCurrent {
		doubt = entries.getSuspicion(newest.Inode)
	}
	if doubt != suspicionNone {
		read = protocol.LastRead{PathImportIndex: read.PathImportIndex, Known: read.Known}
	}
	hasForgotten := t.hasDroppedActor || entries != nil && entries.hasForgotten
	read.MayBeForgotten = !read.Exists && (hasForgotten || doubt == suspicionInherited)
	return read
}

func (e *actorEntries) getLastReadOfFile(name *Name, newest *model.Stat) protocol.LastRead {
	read := e.getLastRead(name, newest)
	_, hasLocationRead := e.getValue(makeLocationKey(name.Location))
	if !hasLocationRead && read.Inode == 0 {
		return protocol.LastRead{Known: read.Known}
	}
	return read
}

func (e *actorEntries) getLastRead(name *Name, newest *model.Stat) (read protocol.LastRead) {
	if e == nil {
		return read
	}
	read.ImportIndex, read.Exists = e.getValue(makeLocationKey(name.Location))
	pathImportIndex, hasPathRead := e.getValue(key(name.GetPath()))
	if hasPathRead {
		read.Exists, read.PathImportIndex = true, &pathImportIndex
	}
	if newest == nil {
		return read
	}
	if !read.Exists && newest.FormerInode != 0 {
		_, read.Exists = e.getValue(makeInodeKey(kindReadRevision, newest.FormerInode))
	}
	// The read of a file before its first save says nothing about the object writes of its later names.
	revision, hasInodeRead := e.getValue(makeInodeKey(kindReadRevision, newest.Inode))
	if hasInodeRead && (revision > 0 || newest.ImportRevision > 0) {
		read.Exists, read.Inode, read.Revision = true, newest.Inode, model.Revision(revision)
		read.ImportIndex = max(read.ImportIndex, getImportIndex(newest, read.Revision))
	}
	known, _ := e.getValue(makeInodeKey(kindKnownRevision, newest.Inode))
	if known > 0 {
		read.Known = protocol.FileRevision{Inode: newest.Inode, Revision: model.Revision(known)}
	}
	return read
}

// WouldSupersede reports whether actor has read earlier content than that of read, under the same name or a former one.
// RecordRead then ends the protection of the later content, so the caller must be certain of read. An open is not.
func (t *Table) WouldSupersede(actor Actor, read *Read) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.actors[actor].wouldSupersede(read)
}

func (e *actorEntries) wouldSupersede(read *Read) bool {
	last := e.getLastRead(&read.Name, read.Newest)
	if last.Exists && last.ImportIndex < getImportIndex(read.Newest, read.Revision) {
		return true
	}
	known, hasInodeRead := e.getValue(makeInodeKey(kindKnownRevision, read.Newest.Inode))
	complete := protocol.FileRevision{Inode: read.Newest.Inode, Revision: read.CompleteRevision}
	if hasInodeRead && known < uint64(read.CompleteRevision) || e.hasOpenedBefore(complete) {
		return true
	}
	former, isRenamed := e.getFormerName(read.Newest.Inode)
	if !isRenamed {
		return false
	}
	importIndex, hasLocationRead := e.getValue(former.locationKey)
	_, hasPathRead := e.getValue(key(former.path))
	return (hasLocationRead || hasPathRead) && importIndex < former.importIndex
}

// HasReadBelow reports whether actor has read a file below directory.
func (t *Table) HasReadBelow(actor Actor, directory Path) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, exists := t.actors[actor].getValue(makeAncestorKey(directory))
	return exists
}

// GetPathRead returns the protocol.LastRead.PathImportIndex of actor for path.
func (t *Table) GetPathRead(actor Actor, path Path) (importIndex uint64, exists bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.actors[actor].getValue(key(path))
}

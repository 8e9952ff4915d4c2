package reads

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// Read says that an actor has seen Revision of the file at Name.
type Read struct {
	Name Name
	// Newest is a gateway's latest report on that name. Its ImportIndex is valid for no other.
	Newest   *model.Stat
	Revision model.Revision
	// CompleteRevision is the newest revision that the actor can be assumed to have read to its end.
	// See GetUnappendedRevision.
	CompleteRevision model.Revision
	// IsSuspected means that the actor only can have read the file, as through an inherited descriptor. That protects
	// later content from the actor, but does not entitle it to replace this content.
	IsSuspected bool
}

// suspicion says why a recorded read may not have happened.
type suspicion uint64

const (
	suspicionNone suspicion = iota
	// suspicionInherited is Read.IsSuspected, and suspicionOpened the result of RecordOpen.
	suspicionInherited
	suspicionOpened
)

// GetUnappendedRevision returns the Read.CompleteRevision of a reader of stat that is not known to have reached the
// end. An archiver reads as many bytes as its earlier stat call reported, so it can have missed each append.
func GetUnappendedRevision(stat *model.Stat) model.Revision {
	return min(stat.Revision, max(stat.AppendBase, stat.ImportRevision, stat.CreationRevision+1))
}

// getImportIndex returns the last object write of the name of newest that a reader of revision has seen, or 0.
func getImportIndex(newest *model.Stat, revision model.Revision) uint64 {
	if revision < newest.ImportRevision {
		return 0
	}
	return newest.ImportIndex
}

// RecordRead notes read for actor. If actor has renamed the file, the read also counts for the former name: a program
// that edits in place renames the file to a backup, reads that, and writes the former name.
func (t *Table) RecordRead(actor Actor, read *Read) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if read.IsSuspected {
		t.addRead(actor, read, suspicionInherited)
	} else {
		t.addRead(actor, read, suspicionNone)
	}
}

// RecordOpen notes an open whose reads a cache can hide, unless it WouldSupersede. That protects later content from
// actor, but only a RecordRead entitles it to replace this content.
func (t *Table) RecordOpen(actor Actor, read *Read) (isRecorded bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entries := t.actors[actor]
	if entries.wouldSupersede(read) {
		return false
	}
	doubt := entries.getSuspicion(read.Newest.Inode)
	_, isKnown := entries.getValue(makeInodeKey(kindKnownRevision, read.Newest.Inode))
	if doubt == suspicionNone && !isKnown {
		doubt = suspicionOpened
	}
	t.addRead(actor, read, doubt)
	return true
}

func (t *Table) addRead(actor Actor, read *Read, doubt suspicion) {
	var path Path
	for _, directory := range read.Name.Directories {
		path = path.Join(directory)
		t.setValue(actor, makeAncestorKey(path), 0)
	}
	path = path.Join(read.Name.Location.Name)
	former, isRenamed := t.actors[actor].getFormerName(read.Newest.Inode)
	if isRenamed {
		t.raiseValue(actor, former.locationKey, former.importIndex)
		t.raiseValue(actor, key(former.path), former.importIndex)
	}
	importIndex := getImportIndex(read.Newest, read.Revision)
	// A file without an import index says nothing about the object writes of its path.
	_, hasPathRead := t.actors[actor].getValue(key(path))
	if !hasPathRead || read.Newest.ImportIndex != 0 {
		t.setValue(actor, key(path), importIndex)
	}
	t.setValue(actor, makeInodeKey(kindReadRevision, read.Newest.Inode), uint64(read.Revision))
	t.setValue(actor, makeLocationKey(read.Name.Location), importIndex)
	if doubt != suspicionNone || t.actors[actor].getSuspicion(read.Newest.Inode) != suspicionNone {
		t.setValue(actor, makeInodeKey(kindSuspicion, read.Newest.Inode), uint64(doubt))
	}
	if doubt == suspicionNone {
		t.raiseValue(actor, makeInodeKey(kindKnownRevision, read.Newest.Inode), uint64(read.CompleteRevision))
	}
}

// RecordEndRead notes that actor, which has a Read of file.Inode, has followed its appends to the end of file.Revision.
func (t *Table) RecordEndRead(actor Actor, file protocol.FileRevision) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	knownKey := makeInodeKey(kindKnownRevision, file.Inode)
	known, exists := t.actors[actor].getValue(knownKey)
	if exists && known < uint64(file.Revision) {
		t.setValue(actor, knownKey, uint64(file.Revision))
	}
}

// RecordSave follows a save of which actor made every write while the host had no other open of the file. The new
// revision becomes known unless it has bytes of a revision that actor does not know.
func (t *Table) RecordSave(actor Actor, request *protocol.SaveRequest, reply *protocol.FileReply) {
	saved := &reply.Snapshot.Stat
	if reply.Outcome != protocol.OutcomeApplied || request.Provisional || request.Stage {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	knownKey := makeInodeKey(kindKnownRevision, saved.Inode)
	known, _ := t.actors[actor].getValue(knownKey)
	if request.Retained == 0 || known >= uint64(request.Base) {
		t.raiseValue(actor, knownKey, uint64(saved.Revision))
	}
}

// formerName is the source of a rename, with the import index that it had then.
type formerName struct {
	locationKey key
	path        Path
	importIndex uint64
}

func (e *actorEntries) getFormerName(inode model.InodeID) (former formerName, exists bool) {
	locationKey, exists := e.getValue(makeInodeKey(kindFormerLocation, inode))
	if !exists {
		return former, false
	}
	// An eviction drops the oldest entries first, so the later two exist.
	path, _ := e.getValue(makeInodeKey(kindFormerPath, inode))
	importIndex, _ := e.getValue(makeInodeKey(kindFormerIndex, inode))
	return formerName{key(locationKey), Path(path), importIndex}, true
}

// RecordRename follows a rename by actor of the file that source had with stat.
func (t *Table) RecordRename(actor Actor, source *Name, stat *model.Stat) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.setValue(actor, makeInodeKey(kindFormerLocation, stat.Inode), uint64(makeLocationKey(source.Location)))
	t.setValue(actor, makeInodeKey(kindFormerPath, stat.Inode), uint64(source.GetPath()))
	t.setValue(actor, makeInodeKey(kindFormerIndex, stat.Inode), stat.ImportIndex)
}

// TransferStaleRead precedes a rename or a link by actor of the file that source has with stat. An object write since
// actor last read that name can have another inode. The read then counts as one of the revision before that write,
// so that it follows the file to its next name.
func (t *Table) TransferStaleRead(actor Actor, source *Name, stat *model.Stat) {
	importRevision := stat.GetChangingImportRevision()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	read := t.actors[actor].getLastReadOfFile(source, stat)
	if importRevision != 0 && read.Exists && read.Inode == 0 && read.ImportIndex < stat.ImportIndex {
		t.setValue(actor, makeInodeKey(kindReadRevision, stat.Inode), uint64(importRevision-1))
	}
}

// RecordPreservedImport follows a request of actor that has replaced the file with stat after an outdated read. That
// has made the import a conflict copy, and it needs no second one when actor removes its backup of the file.
func (t *Table) RecordPreservedImport(actor Actor, stat *model.Stat) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.raiseValue(actor, makeInodeKey(kindReadRevision, stat.Inode), uint64(stat.ImportRevision))
}

// RecordBackup follows a rename by actor from source. moved is the gateway's reply, which can show an import that the
// lookup of source has missed.
func (t *Table) RecordBackup(actor Actor, source model.Location, moved *model.Stat) {
	if moved.ImportRevision == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.setValue(actor, makeMovedKey(kindMovedInode, source), uint64(moved.Inode))
	t.setValue(actor, makeMovedKey(kindMovedRevision, source), uint64(moved.ImportRevision))
}

// RecordSuccessor follows a request of actor with read that has put the inode successor at location. It is
// RecordPreservedImport for the file of the last RecordBackup of that location.
func (t *Table) RecordSuccessor(
	actor Actor, location model.Location, read *protocol.LastRead, successor model.InodeID,
) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entries := t.actors[actor]
	backup, _ := entries.getValue(makeMovedKey(kindMovedInode, location))
	if backup == 0 {
		return
	}
	importRevision, _ := entries.getValue(makeMovedKey(kindMovedRevision, location))
	readKey := makeInodeKey(kindReadRevision, model.InodeID(backup))
	_, hasRead := entries.getValue(readKey)
	if hasRead && read.Exists && model.InodeID(backup) != successor {
		t.raiseValue(actor, readKey, importRevision)
	}
	t.setValue(actor, makeMovedKey(kindMovedInode, location), 0)
}

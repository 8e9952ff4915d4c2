package namespace

import (
	"cmp"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// Content carries the logical time at which its writer began (Entry.Began), through every rename. A name remembers
// its last object write, through every save, rename and unlink. judgeReplacement decides where the two meet.
//
// A name moves with its directory, and a vacant one expires. The export covers both, with keytable.LastImport
// and EntrySync.PathImportIndex.

const (
	// tableVacantWrite also has the rows of object_copies.go.
	// era, directory, name: ObjectWrite. era, 0, prefix: RemovedDirectory. Alone: the last era of those.
	tableVacantWrite = 0x57
	// generationsPerEra makes a vacant name remember its object write for more than a day.
	generationsPerEra = 1024
)

// settleRenameRace applies the rule to the rename of a file onto target, which may be nil. It reports
// whether it has decided the rename; otherwise the file takes the name.
func settleRenameRace(
	txn *statemachine.Txn, directory *Directory, rename *PendingRename, target *Entry,
) (isDecided bool) {
	if txn.ClusterVersion < 4 {
		return replayRenameRace(txn, directory, rename, target)
	}
	source, request := &rename.Entry, &rename.Command.Request
	write := getLastObjectWrite(txn, directory, request.Target, target)
	source.ApplyFormerPath(directory.GetKey(request.Target.Name, model.KindFile))
	order, unordered := orderSource(txn, source, write, &rename.Command)
	if unordered != nil {
		requestOrder(txn, rename, unordered)
		return true
	}
	r := &replacement{action: actionTakeName, read: request.LastRead, source: source, order: order}
	if order == writeOverlapsSource && target.IsVisible() && !target.Unsaved {
		r.action = actionLoseRename
	}
	savepoint, eventCount := txn.GetSavepoint(), len(txn.Events)
	preserveReplacedContent(txn, directory, request.Target, target, write, r)
	retry := requireCurrentPrefix(&rename.Command.Origin, txn.Events[eventCount:])
	if retry != nil {
		txn.RevertTo(savepoint)
		decideRename(txn, rename, retry)
		return true
	}
	source.Sync.PathImportIndex, source.Creator = request.LastRead.PathImportIndex, 0
	if source.Conflict != nil {
		source.Began, source.FirstMove, source.Writer = makeStamp(txn), nil, keytable.WriterObjectClient
		source.stampSave(txn)
	}
	source.stampFirstMove(txn)
	if r.action == actionLoseRename {
		installLosingRename(txn, directory, rename, target)
		return true
	}
	source.supersede(write)
	if target != nil {
		target.supersede(nil)
	}
	return false
}

// requestOrder makes the gateway repeat rename with the result of pair.OrderByAge.
func requestOrder(txn *statemachine.Txn, rename *PendingRename, pair *WritePair) {
	result := newFailure(statemachine.NewPending(0, "the rename is not ordered against an import yet"))
	result.Unordered = pair
	decideRename(txn, rename, result)
}

// getImportStamp returns the stamp of the import that e has or was edited from, under any name, or nil.
func (e *Entry) getImportStamp() *Stamp { return cmp.Or(e.FirstStamp, e.Imported) }

// getIndex returns the model.Stat.ImportIndex of a name whose last object write is w, which may be nil.
func (w *ObjectWrite) getIndex() uint64 {
	if w == nil || w.Stamp.Round == 0 {
		return 0
	}
	return w.Stamp.Index
}

func (w *ObjectWrite) followsRead(read protocol.LastRead) bool {
	return read.Exists && read.ImportIndex < w.getIndex() && !w.IsExport
}

// getObjectWrite returns the last object write of the name of e, or nil.
func (e *Entry) getObjectWrite() *ObjectWrite {
	if e.Imported == nil {
		return e.Superseded
	}
	write := &ObjectWrite{
		Stamp: *e.Imported, Kind: e.Stat.Kind, Attributes: e.Stat.Attributes, NeedsMetadata: e.NeedsMetadata,
		IsExport: e.Writer == keytable.WriterGateway,
	}
	write.Vacated, write.ImportRevision = e.Superseded, e.Stat.ImportRevision
	if source := e.Sync.Source; source != nil && source.Size > 0 && e.Sync.Revision <= e.Stat.ImportRevision {
		write.Object = source
	}
	return write
}

// isLastImport reports whether write, which may be nil, is the last import into the inode of e, under any name.
func (e *Entry) isLastImport(write *ObjectWrite) bool {
	return write != nil && write.Stamp.Inode == e.Stat.Inode &&
		(write.ImportRevision == 0 || write.ImportRevision == e.Stat.ImportRevision)
}

// supersede records that e has a name whose last object write is write, which may be nil, but not its content.
func (e *Entry) supersede(write *ObjectWrite) {
	own := e.getObjectWrite()
	if e.isLastImport(own) && !e.isLastImport(write) {
		e.MovedImport = own.Object
	}
	e.FirstStamp = e.getImportStamp()
	e.Imported, e.Superseded, e.Stat.ImportIndex = nil, write, write.getIndex()
}

// stampImport records that the content of e is an object write.
func (e *Entry) stampImport(txn *statemachine.Txn) {
	e.SaveTime, e.MovedImport, e.CopyStamp = nil, nil, nil
	e.Creator, e.Began, e.FirstMove, e.FirstStamp, e.Imported, e.Superseded = 0, nil, nil, nil, makeStamp(txn), nil
	e.Imported.Inode, e.Stat.ImportIndex = e.Stat.Inode, e.getObjectWrite().getIndex()
	e.Writer = keytable.WriterObjectClient
	requestRounds(txn)
}

// AddCopiedRevision is AddImportedRevision for an object with the bytes that e already has. They keep the time at which
// they were written.
func (e *Entry) AddCopiedRevision(txn *statemachine.Txn, object *model.ObjectRef) {
	began, firstMove, imported := e.Began, e.FirstMove, e.getImportStamp()
	writer := min(e.Writer, keytable.WriterUnknown)
	previous, source, isEditOfImport := e.Stat, e.Sync.Source, e.IsEditOfImport
	saveTime, copyStamp := e.SaveTime, e.CopyStamp
	e.AddImportedRevision(txn, object)
	e.IsEditOfImport, e.SaveTime, e.CopyStamp = isEditOfImport, saveTime, copyStamp
	if txn.ClusterVersion >= 5 && (source == nil || source.ETag != object.ETag) {
		e.CopyStamp = new(*e.Imported)
	}
	if txn.ClusterVersion >= 3 && source != nil && source.ETag != "" && source.ETag == object.ETag &&
		source.Size == object.Size {
		e.Stat.AppendBase, e.Stat.CopyFloor = previous.AppendBase, cmp.Or(previous.CopyFloor, previous.ImportRevision+1)
		// No byte has changed, so the same locks still advance the same handles.
		e.Stat.Guards, e.Stat.RewriteGuards = previous.Guards, previous.RewriteGuards
		e.Stat.RewriteRevision = previous.RewriteRevision
	}
	e.Writer = writer
	if e.Began, e.FirstMove = began, firstMove; began == nil && firstMove == nil {
		e.FirstStamp = imported
	}
}

// StampDiscovery backdates the import of an object that can be much older than the gateway's knowledge of it.
func (e *Entry) StampDiscovery(txn *statemachine.Txn, request *keytable.Import) {
	if e.Imported.Round > 0 {
		e.Imported.Age = measureObjectAge(txn, request)
	} else if isReplayedDiscoveryOld(txn, request) {
		e.Imported = nil
	}
}

// EncodeImportStamp returns the keytable.Import.Stamp of the content of e.
func (e *Entry) EncodeImportStamp() []byte {
	if e.Imported == nil || e.Imported.Round == 0 {
		return nil
	}
	stamp := *e.Imported
	if !e.NeedsMetadata {
		stamp.Owner = model.MakeUser(e.Stat.Attributes.UID)
	}
	return wire.Encode(&stamp)
}

// stampCreation runs before a new file or symlink is stored.
func stampCreation(txn *statemachine.Txn, directory *Directory, entry *Entry, epoch model.LeaseEpoch) {
	if stamp := makeStamp(txn); stamp.Round > 0 {
		entry.Began = stamp
		entry.supersede(getVacantWrite(txn, directory, entry.location))
	} else if entry.Stat.Kind == model.KindFile {
		entry.Creator, entry.Began, stamp.Generation = epoch, stamp, GetGeneration(txn)
	}
}

// settleCreationRace keeps the last object write of the name of the new entry, if its creator has read only an earlier
// one. A save would be too late: a symlink has none, and an import can replace the entry first.
func settleCreationRace(txn *statemachine.Txn, directory *Directory, entry *Entry, read protocol.LastRead) {
	entry.Sync.PathImportIndex = read.PathImportIndex
	if txn.ClusterVersion < 4 {
		replayCreationRace(txn, directory, entry, read)
		return
	}
	r := &replacement{action: actionTakeName, read: read}
	preserveReplacedContent(txn, directory, entry.location, nil, entry.Superseded, r)
}

// stampEdit runs before a file-side change is stored. The first save of imported content ends a file write
// that began at openTime, or now if that is nil.
func stampEdit(txn *statemachine.Txn, entry *Entry, openTime *model.ShardTime) {
	if entry.Began != nil && entry.Imported == nil || entry.Stat.Revision == entry.Stat.ImportRevision || !HasRounds(txn) {
		return
	}
	switch {
	case entry.Began != nil: // The import only copied the bytes of a file write.
	case openTime == nil:
		entry.Began = makeStamp(txn)
	default:
		if entry.Began = (&Stamp{
			Shard: openTime.Shard, Term: openTime.Term, Uptime: openTime.Uptime, Round: 1,
		}); entry.Imported != nil {
			entry.Began.Round = max(1, entry.Imported.Round)
		}
	}
	entry.supersede(entry.getObjectWrite())
}

// preserve makes the object a conflict copy of name, and reports whether it needed one.
func (w *ObjectWrite) preserve(txn *statemachine.Txn, directory *Directory, name string) bool {
	if w == nil || w.Object == nil {
		return false
	}
	if hasIntactCopy(txn, directory, w.Object) {
		w.Object = nil
		return true
	}
	content := &model.Snapshot{
		Stat:    model.Stat{Kind: w.Kind, Attributes: w.Attributes, Size: w.Object.Size},
		Extents: model.Extents{{Length: w.Object.Size, Object: w.Object}},
	}
	keytable.AnnounceCopy(txn, w.Object)
	duplicate := createConflictCopy(txn, directory, name, content, BucketAuthor, CauseUnseenObject)
	recordObjectCopy(txn, directory, w.Object, duplicate)
	duplicate.Sync.Replaced, duplicate.NeedsMetadata, w.Object = w.Object, w.NeedsMetadata, nil
	duplicate.Sync.HasUnreadPredecessor = w.NeedsMetadata
	PutEntry(txn, duplicate)
	return true
}

// getEra counts from 1.
func getEra(reader kv.Reader) uint64 { return GetGeneration(reader)/generationsPerEra + 1 }

func makeVacantWriteKey(era uint64, directory model.InodeID, name string) []byte {
	return append(kv.MakeKey(tableVacantWrite, era, uint64(directory)), name...)
}

// getVacantWriteOwner returns the id under which the vacant names of d are recorded.
func (d *Directory) getVacantWriteOwner() model.InodeID { return cmp.Or(d.Sync.VacantWriteOwner, d.ID) }

// recordRemovedDirectory leaves the vacant names of directory to the next one with its prefix.
func recordRemovedDirectory(txn *statemachine.Txn, directory *Directory) {
	if directory.Sync.VacantWriteEra > 0 {
		era := getEra(txn)
		kv.SetRecord(txn, makeVacantWriteKey(era, 0, directory.Prefix), &RemovedDirectory{
			directory.getVacantWriteOwner(), directory.Sync.VacantWriteEra,
		})
		kv.SetUint64(txn, []byte{tableVacantWrite}, era)
	}
}

// inheritVacantWrites runs before a new directory is stored.
func inheritVacantWrites(reader kv.Reader, directory *Directory) {
	if value := findVacantRecord(reader, kv.GetUint64(reader, []byte{tableVacantWrite}), 0,
		directory.Prefix); value != nil {
		removed := kv.DecodeRecord[RemovedDirectory](value)
		directory.Sync.VacantWriteOwner, directory.Sync.VacantWriteEra = removed.VacantWriteOwner, removed.VacantWriteEra
	}
}

// recordVacantWrite runs before a file program takes entry from its name.
func recordVacantWrite(txn *statemachine.Txn, directory *Directory, entry *Entry, cause removalCause) {
	write := entry.getObjectWrite()
	write.setVacatedExpiry(txn, cause == byUnlink && entry.Stat.ExtraLinkCount == 0)
	putVacantWrite(txn, directory, entry.location.Name, write)
	if txn.ClusterVersion >= 4 {
		putVacantWrite(txn, directory, entry.location.Name+movedWriteSuffix, entry.getMovedWrite())
	} else if txn.ClusterVersion == 3 {
		putVacantWrite(txn, directory, entry.location.Name+movedWriteSuffix, entry.getReplayedMovedWrite())
	}
}

func putVacantWrite(txn *statemachine.Txn, directory *Directory, name string, write *ObjectWrite) {
	if write == nil || !HasRounds(txn) {
		return
	}
	era, row := getEra(txn), *write
	row.Directory = directory.ID
	kv.SetRecord(txn, makeVacantWriteKey(era, directory.getVacantWriteOwner(), name), &row)
	if directory.Sync.VacantWriteEra != era {
		directory.Sync.VacantWriteEra = era
		PutDirectory(txn, directory)
	}
}

// getVacantWrite returns the last object write of a name without an entry, or nil.
func getVacantWrite(reader kv.Reader, directory *Directory, location model.Location) *ObjectWrite {
	if value := findVacantRecord(reader, directory.Sync.VacantWriteEra, directory.getVacantWriteOwner(),
		location.Name); value != nil {
		return decodeVacantWrite(directory, value)
	}
	return nil
}

// decodeVacantWrite decodes a row of directory, or of the removed one that had its prefix.
func decodeVacantWrite(directory *Directory, value []byte) *ObjectWrite {
	write := kv.DecodeRecord[ObjectWrite](value)
	// The removed directory no longer protects it.
	if directory.Sync.VacantWriteOwner != 0 && write.Directory != directory.ID {
		for element := write; element != nil; element = element.Vacated {
			element.Attributes.Mode &= 0o700
			element.NeedsMetadata = false
		}
	}
	return write
}

// findVacantRecord searches the eras up to lastEra that are in force.
func findVacantRecord(reader kv.Reader, lastEra uint64, directory model.InodeID, name string) []byte {
	for era := lastEra; era > 0 && era+1 >= getEra(reader); era-- {
		if value := reader.Get(makeVacantWriteKey(era, directory, name)); value != nil {
			return value
		}
	}
	return nil
}

// reclaimVacantWrites deletes a batch of expired records, and reports whether any can remain.
func reclaimVacantWrites(txn *statemachine.Txn) bool {
	return kv.DeletePrefix(txn, kv.MakeKey(tableVacantWrite, getEra(txn)-2), reclaimBatchSize) == reclaimBatchSize
}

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

// Content carries the logical time at which its writer began (Entry.Began), through every rename.
// A name remembers its last object write, through every save, rename and unlink. Where the two meet:
//
//   - Content that began before the object write does not replace the file at the name. It becomes
//     a conflict copy.
//   - If the name is vacant, such content takes it, and the object becomes a conflict copy.
//   - So it does if the process that replaces it last read the name before the object write.
//   - Content that an object client wrote has no such time. Its rename can have begun at any time since
//     its import, within maxRenameDuration. If it replaces an object write of that interval, the object becomes a conflict copy.
//     From its second rename on, that interval begins at the first (Entry.FirstMove), even if the content was edited since.
//
// A name moves with its directory, and a vacant one expires. The export covers both, with keytable.LastImport
// and EntrySync.PathImportIndex.

const (
	tableVacantWrite = 0x57 // era, directory, name: ObjectWrite. era, 0, prefix: RemovedDirectory. Alone: the last era of those.
	// generationsPerEra makes a vacant name remember its object write for more than a day.
	generationsPerEra = 1024
)

// raceVerdict says what a rename does about the last object write of its target.
type raceVerdict uint8

const (
	verdictReplace raceVerdict = iota
	verdictCopyFile
	verdictCopyObject
	// verdictUnordered needs WritePair.OrderByAge.
	verdictUnordered
)

// settleRenameRace applies the rule to the rename of a file onto target, which may be nil. It reports
// whether it has decided the rename; otherwise the file takes the name.
func settleRenameRace(txn *statemachine.Txn, directory *Directory, rename *PendingRename, target *Entry) (isDecided bool) {
	source, request := &rename.Entry, &rename.Command.Request
	write := getLastObjectWrite(txn, directory, request.Target, target)
	source.ApplyFormerPath(directory.GetKey(request.Target.Name, model.KindFile))
	verdict, unordered := judgeRename(txn, rename, target, write)
	name := request.Target.Name
	if verdict == verdictUnordered {
		result := newFailure(statemachine.NewPending(0, "the rename is not ordered against an import yet"))
		result.Unordered = unordered
		decideRename(txn, rename, result)
		return true
	}
	if verdict != verdictReplace && write.preserveVacated(txn, directory, name, request.LastRead, source) && target.IsVisible() {
		PutEntry(txn, target)
	}
	source.Sync.PathImportIndex = request.LastRead.PathImportIndex
	if source.Creator = 0; !HasRounds(txn) {
		source.Began, write = nil, nil
	} else if source.Conflict != nil {
		source.Began, source.FirstMove, source.Writer = makeStamp(txn), nil, keytable.WriterObjectClient
	}
	source.stampFirstMove(txn)
	switch verdict {
	case verdictCopyFile:
		installLosingRename(txn, directory, rename, target)
		return true
	case verdictCopyObject:
		write.preserve(txn, directory, name)
	}
	if request.LastRead.Inode != source.Stat.Inode {
		preserveMovedWrite(txn, directory, request.Target, target, request.LastRead)
	}
	if source.supersede(write); target != nil {
		target.supersede(nil)
	}
	return false
}

// judgeRename returns the verdict on rename. write and target, which may be nil, are those of its target name.
// unordered is set for verdictUnordered.
func judgeRename(txn *statemachine.Txn, rename *PendingRename, target *Entry, write *ObjectWrite) (_ raceVerdict, unordered *WritePair) {
	source, request := &rename.Entry, &rename.Command.Request
	isOwnImport := write != nil && source.Began != nil && write.Stamp.Inode != 0 && txn.ClusterVersion >= 3 &&
		source.getImportStamp() != nil && *source.getImportStamp() == write.Stamp
	switch {
	case write == nil, source.Began == nil && write.Object != nil && source.Sync.RefersTo(write.Object.Key, write.Object.Version),
		isOwnImport && source.Stat.Revision == source.Stat.ImportRevision:
		return verdictReplace, nil
	case !HasRounds(txn):
		return judgeReplayedRename(txn, rename, target), new(source.makeWritePair(write))
	}
	// To rename a conflict copy is to resolve it.
	isObjectOlder := source.Conflict != nil || isOwnImport
	if source.Began != nil {
		isObjectOlder = isObjectOlder || precedesWithoutRounds(txn, &write.Stamp, source.Began) ||
			request.EarlierImport.Inode == source.Stat.Inode && request.EarlierImport.ImportIndex == write.Stamp.Index
	} else { // Only an object that the rename itself removes, and that its host has not seen earlier, can have landed during it.
		isObjectOlder = isObjectOlder || txn.ClusterVersion < 3 || source.FirstMove != nil || !target.IsVisible() || target.Imported == nil || write.Object == nil ||
			request.EarlierImport.IndexBeforeCall == write.Stamp.Index || request.LastRead.Exists && !write.followsRead(request.LastRead)
	}
	if !isObjectOlder {
		var isKnown bool
		pair := source.makeWritePair(write)
		if isObjectOlder, isKnown = rename.orderPair(pair); !isKnown {
			return verdictUnordered, &pair
		}
	}
	switch {
	case !isObjectOlder && target.IsVisible() && source.Began != nil:
		return verdictCopyFile, nil
	case !isObjectOlder, write.followsRead(request.LastRead), source.lacksOrder(write, request.LastRead):
		return verdictCopyObject, nil
	case source.needsMoveOrder(write, request.LastRead):
		pair := WritePair{Object: write.Stamp, File: *source.FirstMove}
		if precedesMove, isKnown := rename.orderPair(pair); !isKnown {
			return verdictUnordered, &pair
		} else if !precedesMove {
			return verdictCopyObject, nil
		}
	}
	return verdictReplace, nil
}

// makeWritePair returns the pair that orders write against the rename of e.
func (e *Entry) makeWritePair(write *ObjectWrite) WritePair {
	if e.Began != nil {
		return WritePair{Object: write.Stamp, File: *e.Began}
	}
	pair := WritePair{Object: write.Stamp, File: write.Stamp, IsFileImported: true}
	if imported := e.getImportStamp(); imported != nil {
		pair.File = *imported
	} else { // Cluster version 2 dropped the stamp at a rename, so only the age of write can decide.
		pair.File.Index, pair.File.Term = 0, 0
	}
	return pair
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
	write := &ObjectWrite{Stamp: *e.Imported, Kind: e.Stat.Kind, Attributes: e.Stat.Attributes, NeedsMetadata: e.NeedsMetadata, IsExport: e.Writer == keytable.WriterGateway}
	write.Vacated = e.Superseded
	if source := e.Sync.Source; source != nil && source.Size > 0 && e.Sync.Revision <= e.Stat.ImportRevision {
		write.Object = source
	}
	return write
}

// supersede records that e has a name whose last object write is write, which may be nil, but not its content.
func (e *Entry) supersede(write *ObjectWrite) {
	e.FirstStamp = e.getImportStamp()
	e.Imported, e.Superseded, e.Stat.ImportIndex = nil, write, write.getIndex()
}

// stampImport records that the content of e is an object write.
func (e *Entry) stampImport(txn *statemachine.Txn) {
	e.Creator, e.Began, e.FirstMove, e.FirstStamp, e.Imported, e.Superseded = 0, nil, nil, nil, makeStamp(txn), nil
	e.Imported.Inode, e.Stat.ImportIndex = e.Stat.Inode, e.getObjectWrite().getIndex()
	e.Writer = keytable.WriterObjectClient
	requestRounds(txn)
}

// AddCopiedRevision is AddImportedRevision for an object with the bytes that e already has. They keep the time at which they were written.
func (e *Entry) AddCopiedRevision(txn *statemachine.Txn, object *model.ObjectRef) {
	began, firstMove, imported := e.Began, e.FirstMove, e.getImportStamp()
	writer := min(e.Writer, keytable.WriterUnknown)
	previous, source, isEditOfImport := e.Stat, e.Sync.Source, e.IsEditOfImport
	e.AddImportedRevision(txn, object)
	e.IsEditOfImport = isEditOfImport
	if txn.ClusterVersion >= 3 && source != nil && source.ETag != "" && source.ETag == object.ETag && source.Size == object.Size {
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

// settleCreationRace keeps the last object write of the name of the new entry, if its creator has read only an earlier one.
// A save would be too late: a symlink has none, and an import can replace the entry first.
func settleCreationRace(txn *statemachine.Txn, directory *Directory, entry *Entry, read protocol.LastRead) {
	preserveMovedWrite(txn, directory, entry.location, nil, read)
	if entry.Sync.PathImportIndex = read.PathImportIndex; entry.Superseded.followsRead(read) {
		entry.Superseded.preserve(txn, directory, entry.location.Name)
		entry.Superseded.preserveVacated(txn, directory, entry.location.Name, read, nil)
	}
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
		if entry.Began = (&Stamp{Shard: openTime.Shard, Term: openTime.Term, Uptime: openTime.Uptime, Round: 1}); entry.Imported != nil {
			entry.Began.Round = max(1, entry.Imported.Round)
		}
	}
	entry.supersede(entry.getObjectWrite())
}

// preserveUnreadObject runs before a save applies to entry.
func preserveUnreadObject(txn *statemachine.Txn, directory *Directory, entry *Entry, request *protocol.SaveRequest) {
	isAppend := request.BaseSize > 0 && request.Retained == request.BaseSize && (len(request.Writes) == 0 || request.Writes[0].Offset >= request.BaseSize)
	if !isAppend {
		preserveImportAfterRead(txn, directory, entry, request.LastRead)
	}
}

// preserveImportAfterRead runs before a process with read replaces or removes the content of entry.
func preserveImportAfterRead(txn *statemachine.Txn, directory *Directory, entry *Entry, read protocol.LastRead) {
	write := entry.getObjectWrite()
	isCopyInPlace := write != nil && write.Stamp.Inode == entry.Stat.Inode && entry.Stat.CopyFloor != 0
	if !read.Exists || isCopyInPlace && read.Inode == entry.Stat.Inode && read.Revision > 0 && !entry.Stat.HasImportedBytesAfter(read.Revision) {
		return
	}
	preserveMovedWrite(txn, directory, entry.location, entry, read)
	if read.ImportIndex < entry.Stat.ImportIndex && write.followsRead(read) {
		hasVacatedCopy := write.preserveVacated(txn, directory, entry.location.Name, read, nil)
		if write.preserve(txn, directory, entry.location.Name) || hasVacatedCopy {
			entry.supersede(write)
			PutEntry(txn, entry)
		}
	}
}

// preserve makes the object a conflict copy of name, and reports whether it needed one.
func (w *ObjectWrite) preserve(txn *statemachine.Txn, directory *Directory, name string) bool {
	if w == nil || w.Object == nil {
		return false
	}
	content := &model.Snapshot{
		Stat: model.Stat{Kind: w.Kind, Attributes: w.Attributes, Size: w.Object.Size}, Extents: model.Extents{{Length: w.Object.Size, Object: w.Object}},
	}
	duplicate := createConflictCopy(txn, directory, name, content, BucketAuthor, CauseUnseenObject)
	duplicate.Sync.Replaced, duplicate.NeedsMetadata, w.Object = w.Object, w.NeedsMetadata, nil
	duplicate.Sync.HasUnreadPredecessor = w.NeedsMetadata
	PutEntry(txn, duplicate)
	return true
}

// PreserveUnseenVersion makes object, with the kind and attributes of stat, a conflict copy of location.
func PreserveUnseenVersion(txn *statemachine.Txn, directory *Directory, location model.Location, stat model.Stat, object *model.ObjectRef) {
	(&ObjectWrite{Object: object, Kind: stat.Kind, Attributes: stat.Attributes}).preserve(txn, directory, location.Name)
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
		kv.SetRecord(txn, makeVacantWriteKey(era, 0, directory.Prefix), &RemovedDirectory{directory.getVacantWriteOwner(), directory.Sync.VacantWriteEra})
		kv.SetUint64(txn, []byte{tableVacantWrite}, era)
	}
}

// inheritVacantWrites runs before a new directory is stored.
func inheritVacantWrites(reader kv.Reader, directory *Directory) {
	if value := findVacantRecord(reader, kv.GetUint64(reader, []byte{tableVacantWrite}), 0, directory.Prefix); value != nil {
		removed := kv.DecodeRecord[RemovedDirectory](value)
		directory.Sync.VacantWriteOwner, directory.Sync.VacantWriteEra = removed.VacantWriteOwner, removed.VacantWriteEra
	}
}

// recordVacantWrite runs before a file program takes entry from its name.
func recordVacantWrite(txn *statemachine.Txn, directory *Directory, entry *Entry, cause removalCause) {
	write := entry.getObjectWrite()
	write.setVacatedExpiry(txn, cause == byUnlink && entry.Stat.ExtraLinkCount == 0)
	putVacantWrite(txn, directory, entry.location.Name, write)
	if txn.ClusterVersion >= 3 {
		putVacantWrite(txn, directory, entry.location.Name+movedWriteSuffix, entry.getMovedWrite())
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
	if value := findVacantRecord(reader, directory.Sync.VacantWriteEra, directory.getVacantWriteOwner(), location.Name); value != nil {
		write := kv.DecodeRecord[ObjectWrite](value)
		if directory.Sync.VacantWriteOwner != 0 && write.Directory != directory.ID { // The removed directory no longer protects it.
			for element := write; element != nil; element = element.Vacated {
				element.Attributes.Mode &= 0o700
				element.NeedsMetadata = false
			}
		}
		return write
	}
	return nil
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

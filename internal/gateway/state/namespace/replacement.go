package namespace

import (
	"cmp"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
)

// Each save, create, link, rename, unlink and import describes itself as a replacement, and calls
// preserveReplacedContent before it changes the name. That lists the content which the change can make unreachable,
// asks judgeReplacement about each, and makes the copies. Which side keeps the name, and whether two saves merge, is
// decided elsewhere.

// The values of Conflict.Cause that only retained copies have.
const (
	// CauseUnreadObject marks an object write that a process replaced without having read it.
	CauseUnreadObject = "unread-object"
	// CauseUnreadSave marks an unexported save that a process destroyed without having read it.
	CauseUnreadSave = "unread-save"
)

// verdict says what must happen to content before it is replaced.
type verdict uint8

const (
	verdictReplace verdict = iota
	// verdictRetainedCopy follows a possible race, and verdictConflictCopy a certain one.
	verdictRetainedCopy
	verdictConflictCopy
)

// action is the kind of a replacement.
type action uint8

const (
	// actionEdit is a save that is no pure append, and actionEmpty one that leaves no byte.
	actionEdit action = iota
	actionEmpty
	// actionPrepareTruncation is a provisional save. The truncation itself follows as one of those two, or never.
	actionPrepareTruncation
	actionUnlink
	// actionTakeName is a create, a link or a rename to the name.
	actionTakeName
	// actionLoseRename is a rename after which the name keeps its content.
	actionLoseRename
	actionImport
)

// replacement is a change of one name, with the evidence of what its author had seen.
type replacement struct {
	action action
	// read is what the process has read of the name.
	read protocol.LastRead
	// source is the file that a link or a rename brings to the name, or nil. order relates it to the name's last object
	// write.
	source *Entry
	order  writeOrder
	// request is that of actionImport.
	request *keytable.Import
}

// victim is content that a replacement can make unreachable: an object write, or else the current revision of entry.
type victim struct {
	write *ObjectWrite
	// entry has the name, or is nil.
	entry *Entry
	role  victimRole
}

type victimRole uint8

const (
	roleRevision victimRole = iota
	// roleLastWrite is the last object write of the name, and roleVacatedWrite an earlier one that a program took from
	// it.
	roleLastWrite
	roleVacatedWrite
	// roleMovedWrite is an object write that the last file of the name has brought from another name.
	roleMovedWrite
	// roleDisplacedWrite is an object write in the conflict copy entry, to which a save from it goes.
	roleDisplacedWrite
)

// judgeReplacement is the rule for races. The first matching case applies.
func judgeReplacement(txn *statemachine.Txn, r *replacement, v victim) verdict {
	if r.action == actionImport {
		switch {
		case r.request.IsRacing, !v.entry.HasPreviousVersion(r.request): // The client cannot have seen the content.
			return verdictConflictCopy
		case r.request.MayBeRacing:
			return verdictRetainedCopy
		}
		return verdictReplace
	}
	if v.role == roleDisplacedWrite {
		if !r.read.Exists && isWithinRaceWindow(txn, &v.write.Stamp, nil, v.write.Object.Size) {
			return verdictRetainedCopy
		}
		return verdictReplace
	}
	if v.role == roleRevision {
		switch {
		case r.read.IsUnproven:
			return verdictRetainedCopy
		case !v.entry.hasUnexportedBytes(), r.knowsRevision(v.entry):
		case r.action == actionEmpty:
			return verdictRetainedCopy
		case v.entry.Stat.ExtraLinkCount > 0: // Another name keeps the content.
		case r.action == actionUnlink, r.action == actionTakeName && r.source.canPrecedeSave(v.entry.SaveTime):
			return verdictRetainedCopy
		}
		return verdictReplace
	}
	order := r.orderWrite(txn, v)
	switch {
	case order == writeIsSource:
		return verdictReplace
	case order == writeOverlapsSource, r.hasReadOnlyBefore(v):
		return verdictConflictCopy
	case r.hasReadWrite(v), v.write.IsRetained, r.action == actionPrepareTruncation:
		return verdictReplace
	case v.write.IsExport && txn.ClusterVersion < 5:
		return verdictReplace
	case order == writeFollowsSource && !v.write.IsExport: // The window applies, since a client can copy the metadata.
		return verdictRetainedCopy
	case !r.destroysBytesOf(v), r.action == actionUnlink && !r.read.MayBeForgotten:
		return verdictReplace
	case isWithinRaceWindow(txn, v.getImportStamp(), v.getMoveStamp(), v.write.Object.Size):
		return verdictRetainedCopy
	}
	return verdictReplace
}

// preserveReplacedContent makes the copies that r needs. entry is the one at location, or nil. lastWrite is the result
// of getLastObjectWrite, and learns of its copy. The caller stores both.
func preserveReplacedContent(
	txn *statemachine.Txn, directory *Directory, location model.Location, entry *Entry, lastWrite *ObjectWrite,
	r *replacement,
) {
	if !entry.IsVisible() {
		entry = nil
	}
	for _, v := range r.listVictims(txn, directory, location, entry, lastWrite) {
		r.preserveVictim(txn, directory, location.Name, v)
	}
	if r.action != actionUnlink || entry.hasOnlyNameOfImportedBytes() && entry.isLastImport(lastWrite) {
		r.retainOverflowWrites(txn, directory, location.Name, entry, lastWrite)
	}
}

func (r *replacement) preserveVictim(txn *statemachine.Txn, directory *Directory, name string, v victim) {
	switch judgeReplacement(txn, r, v) {
	case verdictConflictCopy:
		v.makeConflictCopy(txn, directory, name, r)
	case verdictRetainedCopy:
		v.makeRetainedCopy(txn, directory, name, r)
	}
}

// PreserveImportedName precedes the import of request over entry, which is visible and saved.
func PreserveImportedName(txn *statemachine.Txn, directory *Directory, entry *Entry, request *keytable.Import) {
	r := &replacement{action: actionImport, request: request}
	preserveReplacedContent(txn, directory, entry.location, entry, nil, r)
}

// preserveFileContent is preserveReplacedContent for a save to entry or its unlink, by a process with read.
func preserveFileContent(
	txn *statemachine.Txn, directory *Directory, entry *Entry, action action, read protocol.LastRead,
) {
	r := &replacement{action: action, read: read}
	preserveReplacedContent(txn, directory, entry.location, entry, entry.getObjectWrite(), r)
}

// preserveBeforeSave precedes the application of request to entry.
func preserveBeforeSave(txn *statemachine.Txn, directory *Directory, entry *Entry, request *protocol.SaveRequest) {
	switch {
	case request.Abandon, request.Resume != 0, isPureAppend(request):
	case request.Provisional:
		preserveFileContent(txn, directory, entry, actionPrepareTruncation, request.LastRead)
	case request.Retained < request.BaseSize:
		preserveFileContent(txn, directory, entry, classifyTruncation(request.Size), request.LastRead)
	default:
		preserveFileContent(txn, directory, entry, actionEdit, request.LastRead)
	}
}

// preserveDisplacedBase precedes the application of request to duplicate, the conflict copy that displaced names.
func preserveDisplacedBase(
	txn *statemachine.Txn, duplicate resolution, displaced *Displacement, request *protocol.SaveRequest,
) {
	entry := duplicate.entry
	if displaced.Import == nil || !entry.isWholeObject() || isPureAppend(request) || txn.ClusterVersion < 4 {
		return
	}
	write := &ObjectWrite{
		Stamp: *displaced.Import, Object: entry.Extents[0].Object, Kind: entry.Stat.Kind,
		Attributes: entry.Stat.Attributes,
	}
	r := &replacement{action: actionEdit, read: request.LastRead}
	r.preserveVictim(txn, duplicate.directory, request.File.Location.Name, victim{write, entry, roleDisplacedWrite})
}

// isPureAppend reports whether request keeps every byte of a non-empty base.
func isPureAppend(request *protocol.SaveRequest) bool {
	writesBase := len(request.Writes) > 0 && request.Writes[0].Offset < request.BaseSize
	return request.BaseSize > 0 && request.Retained == request.BaseSize && !writesBase
}

func classifyTruncation(size uint64) action {
	if size == 0 {
		return actionEmpty
	}
	return actionEdit
}

// listVictims returns the content that r concerns, other than object writes that are empty or have a conflict copy.
func (r *replacement) listVictims(
	txn *statemachine.Txn, directory *Directory, location model.Location, entry *Entry, lastWrite *ObjectWrite,
) (victims []victim) {
	addWrite := func(write *ObjectWrite, role victimRole) {
		if write != nil && write.Object != nil {
			victims = append(victims, victim{write, entry, role})
		}
	}
	isUnlink := r.action == actionUnlink
	switch {
	case r.action == actionImport, isUnlink && !entry.hasOnlyNameOfImportedBytes():
	case isUnlink && !entry.isLastImport(lastWrite):
		addWrite(entry.getMovedWrite(), roleMovedWrite)
	default:
		if r.action != actionLoseRename {
			addWrite(r.findMovedWrite(txn, directory, location, entry), roleMovedWrite)
			addWrite(lastWrite, roleLastWrite)
		}
		for write := lastWrite; write != nil && write.Vacated != nil; write = write.Vacated {
			if write.Vacated.isRemembered(txn) {
				addWrite(write.Vacated, roleVacatedWrite)
			}
		}
	}
	if entry != nil {
		victims = append(victims, victim{entry: entry, role: roleRevision})
	}
	return victims
}

// findMovedWrite returns the victim with roleMovedWrite, or nil. Only a stale reader can lose that of a vacant name.
func (r *replacement) findMovedWrite(
	txn *statemachine.Txn, directory *Directory, location model.Location, entry *Entry,
) *ObjectWrite {
	if entry != nil {
		return entry.getMovedWrite()
	}
	if r.read.Inode == 0 || r.source != nil && r.source.Stat.Inode == r.read.Inode {
		return nil
	}
	location.Name += movedWriteSuffix
	return getVacantWrite(txn, directory, location)
}

func (v victim) makeConflictCopy(txn *statemachine.Txn, directory *Directory, name string, r *replacement) {
	if v.role == roleRevision {
		displaceImportedName(txn, directory, v.entry, r.request)
		return
	}
	v.write.preserve(txn, directory, name)
	if v.role != roleMovedWrite && !v.isInEntry() {
		recordImportCopy(txn, v.write)
	}
	switch {
	case v.role == roleMovedWrite && v.entry == nil:
		putVacantWrite(txn, directory, name+movedWriteSuffix, v.write)
		return
	case v.entry == nil:
		return
	case v.role == roleMovedWrite:
		v.entry.Sync.HasImportCopy = true
	case v.role == roleLastWrite:
		v.entry.supersede(v.write)
	}
	PutEntry(txn, v.entry)
}

func (v victim) makeRetainedCopy(txn *statemachine.Txn, directory *Directory, name string, r *replacement) {
	switch {
	case v.role != roleRevision:
		retainContent(txn, directory, name, v.excludeNewOwner(r, v.write.describeContent()), CauseUnreadObject)
		v.write.IsRetained = true
	case r.action == actionImport:
		retainContent(txn, directory, name, v.entry.describeContent(), CauseObjectWrite)
	default:
		retainContent(txn, directory, name, v.excludeNewOwner(r, v.entry.describeContent()), CauseUnreadSave)
	}
}

// excludeNewOwner gives source, the content of v, to root if r is a save that follows an unexported chown. That can
// have been meant for the saved bytes only, as in `cp -p`, since a truncation is published with its save.
func (v victim) excludeNewOwner(r *replacement, source *ExportSource) *ExportSource {
	if v.entry == nil || r.action != actionEdit && r.action != actionEmpty {
		return source
	}
	if change := v.entry.Sync.PermissionChange; change != nil && change.Mask&protocol.SetUID != 0 {
		attributes := &source.Snapshot.Stat.Attributes
		attributes.UID, attributes.Mode = 0, attributes.Mode&0o700
	}
	return source
}

// displaceImportedName moves the content of entry, which has lost to request, to a conflict copy.
func displaceImportedName(txn *statemachine.Txn, directory *Directory, entry *Entry, request *keytable.Import) {
	if !request.Version.Exists() {
		DisplaceToConflictCopy(txn, directory, entry, CauseObjectDelete)
		return
	}
	isRead := request.Mode != keytable.ImportListed && request.Mode != keytable.ImportTrusted
	statedMask := (protocol.SetMode | protocol.SetGID) &^ request.Missing
	if txn.ClusterVersion < 5 {
		statedMask &= protocol.SetMode
	}
	if isRead && statedMask != 0 && entry.Stat.Kind == model.KindFile {
		winner := &Entry{Stat: model.Stat{Attributes: entry.Stat.Attributes}}
		statedMask.Copy(&winner.Stat.Attributes, &request.Attributes)
		mode := entry.Stat.Attributes.Mode
		entry.Stat.Attributes.Mode = restrictCopyMode(txn, entry.Stat.Attributes, winner)
		if statedMask&protocol.SetMode == 0 { // The winner keeps the mode.
			defer func() { entry.Stat.Attributes.Mode = mode }()
		}
	}
	DisplaceToConflictCopy(txn, directory, entry, CauseObjectWrite)
}

// HasPreviousVersion reports whether the content of e is the version that request follows.
func (e *Entry) HasPreviousVersion(request *keytable.Import) bool {
	return e.Sync.RefersTo(request.Key, request.Previous) && e.Sync.Revision == e.Stat.Revision
}

// hasUnexportedBytes reports whether e is a non-empty file whose content no version in the bucket has.
func (e *Entry) hasUnexportedBytes() bool {
	isExported := e.Sync.Source != nil && e.Sync.Revision >= e.Stat.Revision
	return e.Stat.Kind == model.KindFile && e.Stat.Size > 0 && !isExported && !e.isWholeObject()
}

// isWholeObject reports whether the content of e is exactly that of one version.
func (e *Entry) isWholeObject() bool {
	return len(e.Extents) == 1 && e.Extents[0].Object != nil &&
		e.Extents[0].Length == e.Stat.Size && e.Extents[0].Object.Size == e.Stat.Size
}

// hasOnlyNameOfImportedBytes reports whether e has bytes of an object write, and no other name.
func (e *Entry) hasOnlyNameOfImportedBytes() bool {
	hasOwnBytes := !e.IsEditOfImport && (e.Stat.AppendBase > e.Stat.ImportRevision || e.isCopyOfFileWrite())
	return e.Stat.ExtraLinkCount == 0 && e.getImportStamp() != nil && !hasOwnBytes
}

// isCopyOfFileWrite reports whether the content of e is the copy in place of a file write that is known not to extend
// an object write.
func (e *Entry) isCopyOfFileWrite() bool {
	stat := &e.Stat
	return e.Imported != nil && e.Began != nil && stat.CopyFloor != 0 &&
		(stat.AppendBase >= stat.CopyFloor || stat.CopyFloor <= stat.CreationRevision+1)
}

// knowsRevision reports whether the process has read or saved the current revision of entry, or has locked it.
func (r *replacement) knowsRevision(entry *Entry) bool {
	known, stat := r.read.Known, &entry.Stat
	return r.read.LockedInode == stat.Inode || known.Inode == stat.Inode && known.Revision >= stat.Revision
}

// isInEntry reports whether the write of v is the last import into the inode that has the name.
func (v victim) isInEntry() bool {
	return v.entry != nil && v.role != roleVacatedWrite && v.entry.isLastImport(v.write)
}

func (v victim) getImportStamp() *Stamp {
	if v.role == roleMovedWrite {
		return cmp.Or(v.entry.CopyStamp, v.entry.FirstStamp)
	}
	return &v.write.Stamp
}

// getMoveStamp returns a stamp that follows the import of the write of v, or nil.
func (v victim) getMoveStamp() *Stamp {
	if copied := v.entry.CopyStamp; copied != nil && !precedesLogically(copied, v.entry.FirstMove) {
		return nil
	}
	return v.entry.FirstMove
}

// hasReadOnlyBefore reports whether the process has read the file before the write of v, and not since.
func (r *replacement) hasReadOnlyBefore(v victim) bool {
	read := &r.read
	if v.role == roleMovedWrite {
		return read.Inode == v.write.Stamp.Inode && read.Revision < v.write.Revision
	}
	isCopyOfReadBytes := v.isInEntry() && v.entry.Stat.CopyFloor != 0 && r.hasReadBytes(v.entry)
	// A read through another hard link has the ImportIndex of that name.
	hasReadInode := v.isInEntry() && read.Inode == v.entry.Stat.Inode && read.Revision >= v.entry.Stat.ImportRevision
	return v.write.followsRead(*read) && !isCopyOfReadBytes && !hasReadInode
}

// hasReadWrite reports whether the process has read the write of v, or later content of its name or inode.
func (r *replacement) hasReadWrite(v victim) bool {
	hasReadName := v.role != roleMovedWrite && r.read.Exists && !v.write.followsRead(r.read)
	return hasReadName || v.isInEntry() && r.hasReadBytes(v.entry)
}

// hasReadBytes reports whether no import has changed the bytes of entry since the process read it.
func (r *replacement) hasReadBytes(entry *Entry) bool {
	isCurrent := func(inode model.InodeID, revision model.Revision) bool {
		return inode == entry.Stat.Inode && revision > 0 && !entry.Stat.HasImportedBytesAfter(revision)
	}
	return isCurrent(r.read.Inode, r.read.Revision) || isCurrent(r.read.Known.Inode, r.read.Known.Revision)
}

// destroysBytesOf reports whether the file at the name has all bytes of the write of v, and no other name keeps them.
func (r *replacement) destroysBytesOf(v victim) bool {
	if !v.isInEntry() {
		return false
	}
	stat, isSave := &v.entry.Stat, r.action == actionEdit || r.action == actionEmpty
	return stat.AppendBase <= stat.ImportRevision && !v.entry.isCopyOfFileWrite() &&
		(isSave || stat.ExtraLinkCount == 0)
}

// orderWrite relates the write of v to the source of r.
func (r *replacement) orderWrite(txn *statemachine.Txn, v victim) writeOrder {
	if r.source == nil || v.role == roleMovedWrite && v.entry == nil {
		return writePrecedesSource
	}
	order, stamp := r.order, v.getImportStamp()
	switch {
	case v.role == roleMovedWrite:
		order = writePrecedesSource
		if r.source.Conflict == nil && !precedesLogically(stamp, r.source.Began) && r.source.Began != nil {
			order = writeFollowsSource
		}
	case v.role == roleVacatedWrite && order != writePrecedesSource: // Otherwise the earlier write precedes it too.
		order, _ = orderSource(txn, r.source, v.write, nil)
	}
	isCurrent := r.destroysBytesOf(v) || v.isInEntry() && v.entry.Imported != nil
	if order == writePrecedesSource && r.source.canHaveExistedBefore(stamp, isCurrent) {
		return writeFollowsSource
	}
	return order
}

// canHaveExistedBefore reports whether e can be older than the import with stamp, although its last writer began later
// or is an object client. Unless countsImport is set, an object counts as a file only from its first rename or link.
func (e *Entry) canHaveExistedBefore(stamp *Stamp, countsImport bool) bool {
	imported, start := e.getImportStamp(), e.FirstMove
	if e.Conflict != nil || imported != nil && *imported == *stamp {
		return false
	}
	if countsImport {
		start = cmp.Or(imported, start)
	}
	// A recovery forgets when a gateway's export was created.
	return e.Writer != keytable.WriterObjectClient || start != nil && !precedesLogically(stamp, start)
}

// canPrecedeSave reports whether e, which may be nil, can have been created before the save at saveTime, which may be
// nil.
func (e *Entry) canPrecedeSave(saveTime *model.ShardTime) bool {
	if e == nil {
		return false
	}
	start := cmp.Or(e.getImportStamp(), e.Began)
	switch {
	case start == nil, saveTime == nil, start.Shard != saveTime.Shard, start.Age > 0:
		return true
	case start.Term != saveTime.Term: // An object can be older than the term that imported it.
		return start.Term < saveTime.Term || start.MaxAge > 0
	}
	return start.Uptime-int64(start.MaxAge) <= saveTime.Uptime
}

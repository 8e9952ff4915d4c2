package namespace

import (
	"encoding/binary"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/locks"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	tableExtents = 0x5f // directory, name: the extents of an entry with HasSeparateExtents
	// maxEmbeddedExtents bounds what a stat or a listing decodes.
	maxEmbeddedExtents = 64
)

func makeLocationKey(table byte, location model.Location) []byte {
	return append(kv.MakeKey(table, uint64(location.Directory)), location.Name...)
}

// MakeEntryKey returns the key of the record at location.
func MakeEntryKey(location model.Location) []byte { return makeLocationKey(tableEntry, location) }

func parseLocationKey(key []byte) model.Location {
	return model.Location{Directory: model.InodeID(binary.BigEndian.Uint64(key[1:])), Name: string(key[9:])}
}

// LoadEntry returns the entry at location in any state, or nil.
func LoadEntry(reader kv.Reader, location model.Location) *Entry {
	entry := getEntryRecord(reader, location)
	if entry != nil {
		entry.loadExtents(reader)
	}
	return entry
}

// Load is LoadEntry into the zero Entry e, which a caller that does not store it can keep on its stack. It reports
// whether there is an entry.
func (e *Entry) Load(reader kv.Reader, location model.Location) bool {
	exists := e.loadRecord(reader, location)
	e.loadExtents(reader)
	return exists
}

// loadRecord is Load without separate extents.
func (e *Entry) loadRecord(reader kv.Reader, location model.Location) bool {
	value := reader.Get(MakeEntryKey(location))
	if value != nil {
		e.decode(location, value)
	}
	return value != nil
}

func (e *Entry) loadExtents(reader kv.Reader) {
	if e.HasSeparateExtents {
		e.Extents = *kv.DecodeRecord[model.Extents](reader.Get(makeLocationKey(tableExtents, e.location)))
		e.lacksExtents = false
		e.referToOwnObject()
	}
}

// getEntryRecord is LoadEntry without separate extents.
func getEntryRecord(reader kv.Reader, location model.Location) *Entry {
	value := reader.Get(MakeEntryKey(location))
	if value == nil {
		return nil
	}
	return DecodeEntry(location, value)
}

// DecodeEntry decodes a value from ScanEntries, without separate extents. It is short enough to be inlined, so the
// result can stay on its caller's stack.
func DecodeEntry(location model.Location, value []byte) *Entry {
	entry := &Entry{}
	entry.decode(location, value)
	return entry
}

func (e *Entry) decode(location model.Location, value []byte) {
	_, err := e.UnmarshalMsg(value)
	if err != nil { // Storage verifies checksums, so this is a bug.
		panic("stored entry: " + err.Error())
	}
	e.location, e.lacksExtents = location, e.HasSeparateExtents
	if e.Sync.SourceIsFirstExtent {
		e.Sync.Source, e.Sync.SourceIsFirstExtent = e.Extents[0].Object, false
	}
	e.referToOwnObject()
	e.entryIndexes, e.stored = e.listIndexes(), e.getVisibleState()
}

// ScanEntries visits the encoded entries of directory whose names sort after the name after.
func ScanEntries(reader kv.Reader, directory model.InodeID, after string, visit func(model.Location, []byte) bool) {
	start := append(MakeEntryKey(model.Location{Directory: directory, Name: after}), 0)
	reader.Scan(start, kv.MakeKey(tableEntry, uint64(directory)+1), func(key, value []byte) bool {
		return visit(parseLocationKey(key), value)
	})
}

// PutEntry stores entry at entry.location.
func PutEntry(txn *statemachine.Txn, entry *Entry) {
	entry.showPendingPermissions()
	entry.recordSquashedBase()
	entry.endExportedPredecessors(txn)
	recordVisibleChange(txn, entry)
	source, extents := entry.Sync.Source, entry.Extents
	if len(extents) > maxEmbeddedExtents {
		kv.SetRecord(txn, makeLocationKey(tableExtents, entry.location), &entry.Extents)
		entry.Extents, entry.HasSeparateExtents = nil, true
	} else if !entry.lacksExtents {
		updateIndex(txn, tableExtents, entry.location, &entry.HasSeparateExtents, false)
	}
	if source != nil && len(entry.Extents) > 0 && entry.Extents[0].Object != nil && *entry.Extents[0].Object == *source {
		entry.Sync.Source, entry.Sync.SourceIsFirstExtent = nil, true
	}
	kv.SetRecord(txn, MakeEntryKey(entry.location), entry)
	entry.Sync.Source, entry.Sync.SourceIsFirstExtent, entry.Extents = source, false, extents
	updateIndexes(txn, entry, entry.listIndexes())
}

// DeleteEntry deletes the record only: the inode keeps its chunks and locks.
func DeleteEntry(txn *statemachine.Txn, entry *Entry) {
	entry.stored = visibleState{}
	recordEntryChange(txn, entry)
	entry.forwardPredecessors(txn)
	entry.recordLastPermissions(txn)
	entry.recordWritableDirectory(txn)
	entry.recordRemovedDirectory(txn)
	txn.Delete(MakeEntryKey(entry.location))
	updateIndex(txn, tableExtents, entry.location, &entry.HasSeparateExtents, false)
	updateIndexes(txn, entry, entryIndexes{})
}

// entryIndexes says which indexes have a row for an entry.
type entryIndexes struct{ isIndexedConflict, isIndexedProvisional, isIndexedLink bool }

func (e *Entry) listIndexes() entryIndexes {
	return entryIndexes{e.Conflict != nil, e.Provisional != nil || e.hasActivePermissions(), e.Stat.ExtraLinkCount > 0}
}

func updateIndexes(txn *statemachine.Txn, entry *Entry, next entryIndexes) {
	updateIndex(txn, tableConflictIndex, entry.location, &entry.isIndexedConflict, next.isIndexedConflict)
	updateIndex(txn, tableProvisionalIndex, entry.location, &entry.isIndexedProvisional, next.isIndexedProvisional)
	updateIndex(txn, tableLink, model.Location{
		Directory: entry.Stat.Inode, Name: entry.location.Name,
	}, &entry.isIndexedLink, next.isIndexedLink)
}

func updateIndex(txn *statemachine.Txn, table byte, location model.Location, isIndexed *bool, belongs bool) {
	switch {
	case belongs && !*isIndexed:
		txn.Set(makeLocationKey(table, location), []byte{1})
	case !belongs && *isIndexed:
		txn.Delete(makeLocationKey(table, location))
	}
	*isIndexed = belongs
}

// NewEntry allocates an inode, without storing it. home is 0 unless kind is a directory.
func NewEntry(
	txn *statemachine.Txn, location model.Location, kind model.Kind, home statemachine.ShardID,
	attributes model.Attributes,
) *Entry {
	stat := model.Stat{Inode: allocateInode(txn, home), Kind: kind, Attributes: attributes, ChangeTime: txn.Time}
	return &Entry{location: location, Stat: stat, Unsaved: kind.IsSpecial()}
}

func allocateInode(txn *statemachine.Txn, home statemachine.ShardID) model.InodeID {
	return model.MakeInodeID(home, txn.Shard, kv.Increment(txn, []byte{tableInodeCounter}))
}

// CommitChange stores a file-side change of entry and schedules its export, under each name of the inode.
func CommitChange(txn *statemachine.Txn, directory *Directory, entry *Entry, writer Author) {
	entry.Stat.ChangeTime = txn.Time
	for _, other := range listOtherNames(txn, entry) {
		copyInode(txn, other, entry)
		commitEntry(txn, directory, other, writer)
	}
	commitEntry(txn, directory, entry, writer)
}

func commitEntry(txn *statemachine.Txn, directory *Directory, entry *Entry, writer Author) {
	if !entry.Unsaved {
		entry.Change++
		onEntryChanged(txn, directory, entry, writer)
	}
	PutEntry(txn, entry)
}

// unlinkEntry removes a name for a file program, and the inode with its last name. Its locks remain until they are
// released. replacer is the inode that takes the name, or 0.
func unlinkEntry(
	txn *statemachine.Txn, directory *Directory, entry *Entry, remover model.LeaseEpoch, replacer model.InodeID,
) {
	onEntryUnlinked(txn, directory, entry, getRemovalCause(replacer))
	tail := newRemovedTail(txn, directory, entry)
	setExtents(txn, entry, nil)
	DeleteEntry(txn, entry)
	if entry.Stat.ChangeTime = txn.Time; !leaveInode(txn, entry) {
		forward := &Forward{RemovalReason: RemovalUnlinked, Remover: remover, Replacer: replacer, Tail: tail}
		if replacer != 0 && txn.ClusterVersion >= 3 {
			forward.ReplacerLocation = &entry.location
		}
		if txn.ClusterVersion >= 3 {
			forward.SeparationCount = entry.Stat.SeparationCount
		}
		putForward(txn, entry.Stat.Inode, forward)
	}
}

// DropDeletedEntry destroys an inode whose object was deleted. A later save to it makes a conflict copy.
func DropDeletedEntry(txn *statemachine.Txn, entry *Entry) {
	setExtents(txn, entry, nil)
	if locks.Load(txn, entry.Stat.Inode) != nil || len(loadFormerLocks(txn, entry)) > 0 || entry.isSuspended() {
		entry.State, entry.Conflict, entry.Provisional = EntryHidden, nil, nil
		PutEntry(txn, entry)
		return
	}
	DeleteEntry(txn, entry)
	if directory := entry.location.Directory; entry.State == EntryHidden && !HasEmptyCheck(txn, directory) &&
		txn.ClusterVersion > 1 {
		QueueEmptyCheck(txn, directory, ObjectSide)
	}
	// The older record of a renamed inode would send its handles in a cycle.
	if entry.RenameCount > 0 || entry.Displaced != nil {
		putForward(txn, entry.Stat.Inode, &Forward{RemovalReason: RemovalDeleted, Displaced: entry.Displaced})
	}
}

// IsDirectory reports whether the inode is a directory.
func (e *Entry) IsDirectory() bool { return e.Stat.Kind == model.KindDirectory }

// IsVisible is false for a nil entry.
func (e *Entry) IsVisible() bool { return e != nil && e.State != EntryHidden }

// GetRef returns the inode and its location.
func (e *Entry) GetRef() model.FileRef {
	return model.FileRef{Location: e.location, Inode: e.Stat.Inode}
}

// NewBusyError returns the error with which an operation waits for the busy entry of inode.
func NewBusyError(inode model.InodeID) error {
	return statemachine.NewPending(statemachine.Signal(inode), "a rename or rmdir of the entry is in progress")
}

// restoreEntry ends the busy state of an entry whose operation failed.
func restoreEntry(txn *statemachine.Txn, directory *Directory, entry *Entry) {
	entry.State = EntryLive
	onEntryRestored(txn, directory, entry)
	PutEntry(txn, entry)
	settleProvisional(txn, entry)
	if entry.hasActivePermissions() {
		abandonRetiredOverwrite(txn, entry.location)
	}
}

// findName returns the directory of location and the entry there, which is nil or hidden if the name
// does not exist.
func findName(reader kv.Reader, origin *Origin, location model.Location) (*Directory, *Entry, error) {
	directory, err := openDirectory(reader, origin, location.Directory)
	if err != nil {
		return nil, nil, err
	}
	entry := LoadEntry(reader, location)
	switch {
	case entry == nil && !directory.Listed && !origin.NamesChecked:
		return nil, nil, errUnlisted
	case entry != nil && entry.State == EntryBusy:
		return nil, nil, NewBusyError(entry.Stat.Inode)
	case entry.IsUnverified():
		return nil, nil, errUnverified
	}
	return directory, entry, nil
}

// findExistingName is findName for a name that must exist.
func findExistingName(reader kv.Reader, origin *Origin, location model.Location) (*Directory, *Entry, error) {
	directory, entry, err := findName(reader, origin, location)
	if err == nil && !entry.IsVisible() {
		err = errNotFound
	}
	return directory, entry, err
}

var (
	errUnlisted     = status.Errorf(status.Unlisted, "the directory is not listed yet")
	errNotFound     = status.Errorf(status.NotFound, "no such file or directory")
	errExists       = status.Errorf(status.AlreadyExists, "the name exists")
	errIsDirectory  = status.Errorf(status.IsDirectory, "the entry is a directory")
	errNotDirectory = status.Errorf(status.NotDirectory, "the entry is not a directory")
	errNotEmpty     = status.Errorf(status.NotEmpty, "the directory is not empty")
)

// DestroyEntry frees the name of an inode, locked or not. A later save to it makes a conflict copy.
func DestroyEntry(txn *statemachine.Txn, entry *Entry) {
	setExtents(txn, entry, nil)
	DeleteEntry(txn, entry)
	putForward(txn, entry.Stat.Inode, &Forward{RemovalReason: RemovalDeleted})
}

// HasEntryBetween reports whether directory has a name in [first, last].
func HasEntryBetween(reader kv.Reader, directory model.InodeID, first, last string) (found bool) {
	start := MakeEntryKey(model.Location{Directory: directory, Name: first})
	end := MakeEntryKey(model.Location{Directory: directory, Name: last + "\x00"})
	reader.Scan(start, end, func(_, _ []byte) bool {
		found = true
		return false
	})
	return found
}

// LoadReferencedEntry returns the entry of file in any state, or nil if the inode is not at its location.
func LoadReferencedEntry(reader kv.Reader, file model.FileRef) *Entry {
	if entry := LoadEntry(reader, file.Location); entry != nil && entry.Stat.Inode == file.Inode {
		return entry
	}
	return nil
}

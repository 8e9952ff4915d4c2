package namespace

import (
	"encoding/binary"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/locks"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// Eviction keeps each row byte for byte, so no rule of this package depends on it. The pin rules only limit the damage
// of a lost page or an unreachable bucket: what a recovery could not rebuild from the bucket stays resident, and so
// does what the end of a lease must change.

const (
	pinnedByLock       statemachine.PinReason = "locked files"
	pinnedByAttributes statemachine.PinReason = "extended attributes"
	pinnedByLinks      statemachine.PinReason = "hard links"
	pinnedByConflict   statemachine.PinReason = "unresolved conflict copies"
	pinnedByKind       statemachine.PinReason = "FIFOs and sockets"
)

func registerPagedTables(registry *statemachine.Registry) {
	registry.AddPagedTable(tableEntry, pinEntry)
	registry.AddPagedTable(tableDirectory, pinDirectory)
	registry.AddPagedTable(tableDirectoryHint, statemachine.PinNoRow)
	registry.AddPagedTable(tableVacantWrite, pinVacantWrite)
	keytable.RegisterPagedTables(registry, canSaveRace)
}

// canSaveRace is isWithinRaceWindow for an exported save of size bytes.
func canSaveRace(resident *statemachine.Residents, save *keytable.ExportedSave, size uint64) bool {
	settings := kv.GetRecord[TermSettings](resident, []byte{tableTermSettings})
	if settings == nil || settings.Term != resident.Term {
		return true
	}
	startTime := settings.Uptime
	if save.Term == resident.Term {
		startTime = save.Uptime
	}
	return time.Duration(resident.Uptime-startTime) < settings.RaceWindow.GetDuration(size)
}

func pinEntry(resident *statemachine.Residents, key, value []byte) statemachine.PinReason {
	entry := DecodeEntry(parseLocationKey(key), value)
	switch {
	case entry.Stat.Inode == model.RootDirectory:
		return statemachine.PinnedByOtherRows
	case len(entry.ExtendedAttributes) > 0:
		return pinnedByAttributes
	case entry.Stat.ExtraLinkCount > 0:
		return pinnedByLinks
	case entry.Conflict != nil:
		return pinnedByConflict
	case entry.Stat.Kind.IsSpecial():
		return pinnedByKind
	case entry.State == EntryHidden, !entry.IsDirectory() && locks.LoadRecord(resident, entry.Stat.Inode) != nil:
		return pinnedByLock
	case entry.State == EntryBusy, !entry.IsDirectory() && !entry.isInBucket(resident):
		return keytable.PinnedByExport
	}
	return ""
}

// isInBucket reports whether the object at the key of e, a file or a marker, has its last change.
func (e *Entry) isInBucket(resident kv.Reader) bool {
	hasOwnBytes := slices.ContainsFunc(e.Extents, func(extent model.Extent) bool { return extent.Object == nil })
	if e.Unsaved || e.Provisional != nil || e.PendingPermissions != nil || len(e.Predecessors) > 0 ||
		e.HasSeparateExtents || hasOwnBytes || e.Sync.Source == nil || e.Sync.Change < e.Change {
		return false
	}
	// Each change of the entry's key reads that record, which then stays resident as long as the entry.
	directory := kv.GetRecord[Directory](resident, kv.MakeKey(tableDirectory, uint64(e.location.Directory)))
	return directory == nil || e.Sync.Source.Key == directory.GetKey(e.location.Name, model.KindFile)
}

// pinDirectory keeps the record of a directory beside its resident entries, whose keys a recovery derives from it.
func pinDirectory(resident *statemachine.Residents, key, _ []byte) (reason statemachine.PinReason) {
	id := binary.BigEndian.Uint64(key[1:])
	if model.InodeID(id) == model.RootDirectory {
		return statemachine.PinnedByOtherRows
	}
	kv.ScanPrefix(resident, kv.MakeKey(tableEntry, id), func(_, _ []byte) bool {
		reason = statemachine.PinnedByOtherRows
		return false
	})
	return reason
}

// pinVacantWrite keeps the row that each new directory reads.
func pinVacantWrite(_ *statemachine.Residents, key, _ []byte) statemachine.PinReason {
	if len(key) == 1 {
		return statemachine.PinnedByOtherRows
	}
	return ""
}

// ScanChangedEntries is ScanEntries, but can omit the entries that have not changed since minTime.
func ScanChangedEntries(
	reader kv.Reader, directory model.InodeID, after string, minTime int64, visit func(model.Location, []byte) bool,
) {
	const clockMargin = int64(time.Minute) // Another leader can have dated the change.
	start := append(MakeEntryKey(model.Location{Directory: directory, Name: after}), 0)
	end := kv.MakeKey(tableEntry, uint64(directory)+1)
	statemachine.ScanRecentRows(reader, minTime-clockMargin, start, end, func(key, value []byte) bool {
		return visit(parseLocationKey(key), value)
	})
}

package namespace

import (
	"math"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// A Remainder ends at either limit.
const (
	maxScannedRows   = 10_000
	maxRemainderRows = 500
)

// scanRange visits the rows from start to the end of lastTable, until r is full.
func (r *Remainder) scanRange(reader kv.Reader, start []byte, lastTable byte, visit func(key, value []byte)) {
	if len(start) == 0 {
		start = []byte{tableEntry}
	}
	rowCount := 0
	reader.Scan(start, []byte{lastTable + 1}, func(key, value []byte) bool {
		if rowCount++; rowCount > maxScannedRows || len(r.Directories)+len(r.Entries)+len(r.Annotated) >= maxRemainderRows {
			r.Next = slices.Clone(key)
			return false
		}
		visit(key, value)
		return true
	})
}

// ScanDirectories returns a range of the directory records and the entries of subdirectories of a
// suspended shard. start is nil for the first one.
func ScanDirectories(reader kv.Reader, start []byte) *Remainder {
	remainder := &Remainder{}
	remainder.scanRange(reader, start, tableDirectory, func(key, value []byte) {
		if key[0] == tableDirectory {
			remainder.Directories = append(remainder.Directories, *kv.DecodeRecord[Directory](value))
		} else if DecodeEntryHeader(value).Stat.Kind == model.KindDirectory {
			remainder.addEntry(DecodeEntry(parseLocationKey(key), value))
		}
	})
	return remainder
}

// ScanFiles is ScanDirectories for the annotated entries, and the files and markers whose keys lack their last
// change. It also returns each one whose inode or directory is in the sorted list selected.
func ScanFiles(reader kv.Reader, start []byte, selected []model.InodeID) *Remainder {
	remainder := &Remainder{}
	var directory *Directory
	suspensionTime := int64(math.MaxInt64)
	if suspension := statemachine.GetSuspension(reader); suspension != nil && suspension.StartTime != 0 {
		suspensionTime = suspension.StartTime
	}
	remainder.scanRange(reader, start, tableEntry, func(key, value []byte) {
		entry := DecodeEntry(parseLocationKey(key), value)
		if !entry.IsVisible() {
			return
		}
		if directory == nil || directory.ID != entry.location.Directory {
			directory, _ = LoadDirectory(reader, entry.location.Directory)
		}
		if directory == nil { // It was in a lost page, so the entry has not changed since its own eviction.
			return
		}
		if entry.Stat.ChangeTime < suspensionTime { // A later change is that of the recovery itself.
			remainder.LastChangeTime = max(remainder.LastChangeTime, entry.Stat.ChangeTime)
		}
		if annotation := entry.MakeAnnotation(""); annotation.hasContent() {
			remainder.Annotated = append(remainder.Annotated, entry.location)
		}
		markerBody := model.Location{Directory: directory.ID, Name: keymap.EncodeAlias("")}
		if entry.IsDirectory() || entry.Unsaved || entry.location.Name == "" && LoadEntry(reader, markerBody).IsVisible() {
			return
		}
		_, hasDirectory := slices.BinarySearch(selected, directory.ID)
		_, hasInode := slices.BinarySearch(selected, entry.Stat.Inode)
		if hasDirectory || hasInode ||
			!entry.Sync.HasExported(directory.GetKey(entry.location.Name, model.KindFile), entry.Change) {
			remainder.addEntry(entry)
		}
	})
	return remainder
}

// ListDepartures returns what the forwarding records of a shard say about inodes.
func ListDepartures(reader kv.Reader, inodes []model.InodeID) (departures []Departure) {
	for _, inode := range inodes {
		if forward, _ := getForward(reader, inode); forward.RemovalReason != RemovalDeleted {
			departures = append(departures, Departure{inode, forward.RemovalReason == RemovalUnlinked, forward.Replacer})
		}
	}
	return departures
}

func (r *Remainder) addEntry(entry *Entry) {
	r.Entries = append(r.Entries, SurvivingEntry{
		File: entry.GetRef(), Change: entry.Change, Revision: entry.Stat.Revision, RenameCount: entry.RenameCount,
		HasOtherNames: entry.Stat.ExtraLinkCount > 0, Sync: entry.Sync, Predecessors: entry.Predecessors,
	})
	if entry.IsDirectory() && entry.IsVisible() && !entry.NeedsMetadata {
		r.Entries[len(r.Entries)-1].DirectoryStat = &entry.Stat
	}
}

// AwaitsMarker reports whether id is an empty implicit directory that its empty check would give a marker. If that
// check has run, its request can still be in transit.
func AwaitsMarker(reader kv.Reader, id model.InodeID) bool {
	directory, err := LoadDirectory(reader, id)
	if err != nil || id == model.RootDirectory || id == model.RootParent || LoadMarker(reader, id) != nil ||
		hasVisibleEntry(reader, id) {
		return false
	}
	if check := reader.Get(kv.MakeKey(tableEmptyCheck, uint64(id))); check != nil {
		return side(check[0]) == FileSide
	}
	return directory.Listed || side(directory.Sync.LastRemover) == FileSide
}

package namespace

import (
	"cmp"

	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

const (
	// tableDirectoryHint is on a directory's home. A missing or outdated row costs a host one round trip.
	tableDirectoryHint = 0x6e // parent, name: id of the directory
	// maxPageEntryExtents bounds the size of a page, of which a host usually opens one entry.
	maxPageEntryExtents = 2
	// maxSubdirectoryIndex ends the prefetched page of a large inner directory, which would answer no lookup.
	maxSubdirectoryIndex = 16
)

// GetDirectoryHint returns the directory on this shard that is probably at location, or 0.
func GetDirectoryHint(reader kv.Reader, location model.Location) model.InodeID {
	return model.InodeID(kv.GetUint64(reader, makeLocationKey(tableDirectoryHint, location)))
}

func putDirectoryHint(txn *statemachine.Txn, directory *Directory) {
	kv.SetUint64(txn, makeLocationKey(tableDirectoryHint, directory.Location), uint64(directory.ID))
}

func deleteDirectoryHint(txn *statemachine.Txn, directory *Directory) {
	if key := makeLocationKey(tableDirectoryHint, directory.Location); kv.GetUint64(txn, key) == uint64(directory.ID) {
		txn.Delete(key)
	}
}

// visibleState is the part of an entry that a lookup reveals, apart from the extents of one revision.
type visibleState struct {
	location model.Location
	header   EntryHeader
}

func (e *Entry) getVisibleState() visibleState {
	return visibleState{e.location, EntryHeader{e.Stat, e.State, e.NeedsMetadata}}
}

// recordVisibleChange outdates the read leases of the directory of entry, unless only its
// synchronization state differs from the stored record.
func recordVisibleChange(txn *statemachine.Txn, entry *Entry) {
	previous := entry.stored
	entry.stored = entry.getVisibleState()
	switch {
	case previous.isCompletedBy(&entry.stored):
		txn.RecordChange(GetEntryScope(entry.location))
	case previous != entry.stored || entry.Provisional != nil:
		recordEntryChange(txn, entry)
	}
}

// isCompletedBy reports whether later has the metadata that s lacks. A page says nothing about such a name, so the
// verification of the entries ahead of a scan does not outdate the page that the scan is using.
func (s *visibleState) isCompletedBy(later *visibleState) bool {
	return s.header.NeedsMetadata && !later.header.NeedsMetadata && s.location == later.location &&
		s.header.State == EntryLive && later.header.State == EntryLive
}

// recordEntryChange outdates the pages of the entry's directory, and the offer of a lock on its file.
func recordEntryChange(txn *statemachine.Txn, entry *Entry) {
	if entry.location.Name != "" { // No page shows the marker.
		txn.RecordChange(statemachine.Scope(entry.location.Directory))
	}
	if !entry.IsDirectory() {
		txn.RecordChange(GetEntryScope(entry.location))
	}
}

// GetEntryScope returns the scope of the file at location, whichever inode that is. It is no directory's scope.
func GetEntryScope(location model.Location) statemachine.Scope {
	return statemachine.Scope((xxhash.Sum64String(location.Name) + uint64(location.Directory)) | 1<<63)
}

// ReadPage answers request, without its lease id. It sets view.Scope only if the page is of use.
func ReadPage(view *statemachine.View, origin *Origin, request *protocol.PageRequest) *protocol.Page {
	id := request.Directory
	if id == 0 {
		id = GetDirectoryHint(view, request.Location)
	}
	directory, err := openDirectory(view, origin, id)
	if err != nil {
		return &protocol.Page{}
	}
	if !directory.Listed { // The check that a page schedules would have to list the directory.
		return &protocol.Page{NeedsListing: true}
	}
	page := &protocol.Page{Lease: protocol.ReadLease{Directory: id}, IsExhaustive: true, TouchTime: directory.TouchTime}
	start, remaining := MakeEntryKey(model.Location{Directory: id, Name: cmp.Or(request.Start, "\x00")}), request.Limit
	addEntry := func(key, value []byte) (needsMore bool) {
		location := parseLocationKey(key)
		if remaining == 0 {
			page.More, page.Next = true, location.Name
			return false
		}
		remaining--
		switch entry := DecodeEntry(location, value); {
		case entry.State == EntryHidden:
		case request.Directory == 0 && entry.IsDirectory() && request.Limit-remaining > maxSubdirectoryIndex:
			page.More, page.Next = true, location.Name
			return false
		case entry.State != EntryLive, entry.NeedsMetadata, entry.Provisional != nil: // a lookup may have to wait
			page.IsExhaustive = false
			if page.FirstUnverified == "" && directory.DefersMetadata(entry) {
				page.FirstUnverified = location.Name
			}
			if entry.NeedsMetadata && !entry.IsUnverified() && !entry.IsUnreadable() {
				page.NeedsListing = true
			}
		default:
			page.Entries = append(page.Entries, makePageEntry(entry))
		}
		return true
	}
	if request.IsForOneName() {
		if value := view.Get(start); value != nil {
			addEntry(start, value)
		}
		page.More, page.Next = true, request.Start+"\x00"
	} else {
		view.Scan(start, kv.MakeKey(tableEntry, uint64(id)+1), addEntry)
	}
	if len(page.Entries) > 0 || page.IsExhaustive && (!page.More || request.IsForOneName()) || request.Limit == 0 {
		view.Scope = statemachine.Scope(id)
	}
	return page
}

func makePageEntry(entry *Entry) protocol.PageEntry {
	listed := protocol.PageEntry{Name: entry.location.Name, Snapshot: model.Snapshot{Stat: entry.Stat}}
	if !entry.lacksExtents && len(entry.Extents) <= maxPageEntryExtents && entry.Extents.CountInlineBytes() == 0 {
		listed.Snapshot.Extents, listed.HasExtents = entry.Extents, true
	}
	return listed
}

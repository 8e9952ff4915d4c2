package namespace

import (
	"math"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// A first listing of several pages serves the names below DirectorySync.NameBound while it continues. Names sort
// almost as their keys do, but the directory "a" has its keys after "a-1", and an escaped name can precede its key too.
// Such a name is late if it arrives below the bound, where readers can have passed it. So every listing of that
// directory returns the late names after all others. See journal/decisions/large-directories.md.

const tableLateName = 0x3e // directory, name

// RecordImportedName precedes the first entry at name of key, which is not known to be new in the bucket.
func RecordImportedName(txn *statemachine.Txn, directory *Directory, name, key string) {
	if directory.Listed || name >= directory.Sync.NameBound || key <= directory.ListingMarker {
		return
	}
	txn.Set(makeLocationKey(tableLateName, model.Location{Directory: directory.ID, Name: name}), []byte{1})
	directory.Sync.HasLateNames = true
	PutDirectory(txn, directory)
}

func deleteLateNames(txn *statemachine.Txn, directory *Directory) {
	if directory.Sync.HasLateNames {
		kv.DeletePrefix(txn, kv.MakeKey(tableLateName, uint64(directory.ID)), math.MaxInt)
	}
}

func (d *Directory) isLateName(reader kv.Reader, name string) bool {
	return d.Sync.HasLateNames &&
		reader.Get(makeLocationKey(tableLateName, model.Location{Directory: d.ID, Name: name})) != nil
}

// isNameListed reports whether the first listing has passed name.
func (d *Directory) isNameListed(name string) bool { return d.Listed || name < d.Sync.NameBound }

// scanInListingOrder is ScanEntries in the order of a listing, as far as the first listing has come.
func (d *Directory) scanInListingOrder(reader kv.Reader, after string, visit func(model.Location, []byte) bool) {
	continues := true
	if !d.isLateName(reader, after) {
		ScanEntries(reader, d.ID, after, func(location model.Location, value []byte) bool {
			continues = d.isNameListed(location.Name) && (d.isLateName(reader, location.Name) || visit(location, value))
			return continues
		})
		after = ""
	}
	if !continues || !d.Listed || !d.Sync.HasLateNames {
		return
	}
	start := append(makeLocationKey(tableLateName, model.Location{Directory: d.ID, Name: after}), 0)
	reader.Scan(start, kv.MakeKey(tableLateName, uint64(d.ID)+1), func(key, _ []byte) bool {
		location := parseLocationKey(key)
		value := reader.Get(MakeEntryKey(location))
		return value == nil || visit(location, value)
	})
}

// DefersMetadata reports whether a listing shows entry, which is in d, without waiting for a HEAD. In a directory of
// several pages those would take most of the time of ls. The stats that follow read ahead instead.
func (d *Directory) DefersMetadata(entry *Entry) bool {
	isInLargeListing := d.Sync.NameBound != "" && d.isNameListed(entry.location.Name)
	return entry.IsUnverified() || isInLargeListing && entry.NeedsMetadata && !entry.IsUnreadable()
}

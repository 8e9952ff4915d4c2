package namespace

import (
	"encoding/binary"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// LoadDirectory returns the record of id. It fails with status.Pending while the record is on its
// way from the parent's shard, and with status.Stale once it has been removed. Directories of one
// allocator arrive in counter order, so no tombstone is needed to tell the two apart.
func LoadDirectory(reader kv.Reader, id model.InodeID) (*Directory, error) {
	if directory := kv.GetRecord[Directory](reader, kv.MakeKey(tableDirectory, uint64(id))); directory != nil {
		return directory, nil
	}
	if id == model.RootParent {
		return &Directory{ID: id, Listed: true}, nil
	}
	if id.Counter() > kv.GetUint64(reader, kv.MakeKey(tableCreatedDirectory, uint64(id.Allocator()))) {
		return nil, statemachine.NewPending(statemachine.Signal(id), "the directory is being created")
	}
	return nil, status.Errorf(status.Stale, "directory %d no longer exists", id)
}

// LoadParent returns the directory of an existing entry.
func LoadParent(reader kv.Reader, entry *Entry) *Directory {
	directory, err := LoadDirectory(reader, entry.location.Directory)
	if err != nil {
		panic("entry without a directory: " + err.Error())
	}
	return directory
}

// openDirectory is LoadDirectory for a directory that must be inside origin.Prefix.
func openDirectory(reader kv.Reader, origin *Origin, id model.InodeID) (*Directory, error) {
	directory, err := LoadDirectory(reader, id)
	if err == nil {
		err = origin.CheckPrefix(directory.Prefix)
	}
	if err != nil {
		return nil, err
	}
	return directory, nil
}

// CheckPrefix returns status.PermissionDenied unless prefix is inside o.Prefix.
func (o *Origin) CheckPrefix(prefix string) error {
	if !strings.HasPrefix(prefix, o.Prefix) {
		return status.Errorf(status.PermissionDenied, "the certificate of host %q is limited to prefix %q", o.Host, o.Prefix)
	}
	return nil
}

// PutDirectory stores directory, on its home.
func PutDirectory(txn *statemachine.Txn, directory *Directory) {
	kv.SetRecord(txn, kv.MakeKey(tableDirectory, uint64(directory.ID)), directory)
}

// NewDirectoryEntry sends the record of a new directory to its home, and returns its entry, which
// the caller stores.
func NewDirectoryEntry(
	txn *statemachine.Txn, parent *Directory, name string, attributes model.Attributes, listed bool,
) *Entry {
	return NewCoveredDirectoryEntry(txn, parent, name, attributes, listed, 0)
}

// NewCoveredDirectoryEntry is NewDirectoryEntry for a directory that has at least coverage from its start.
func NewCoveredDirectoryEntry(
	txn *statemachine.Txn, parent *Directory, name string, attributes model.Attributes, listed bool, coverage Coverage,
) *Entry {
	prefix := parent.GetKey(name, model.KindDirectory)
	location := model.Location{Directory: parent.ID, Name: name}
	home := model.GetPrefixShard(prefix, txn.ShardCount)
	entry := NewEntry(txn, location, model.KindDirectory, home, attributes)
	entry.TouchTime = txn.Time
	directoryCreated.Send(txn, home, &Directory{
		ID: entry.Stat.Inode, Location: location, Prefix: prefix, Listed: listed,
		Correction: parent.selectCorrection(txn, attributes),
		KeyLimit:   parent.KeyLimit, TouchTime: txn.Time, SuffixBound: suffixBoundStep,
		Sync: makeDirectorySync(parent, listed, coverage),
	})
	return entry
}

func installDirectory(txn *statemachine.Txn, directory *Directory) {
	if directory.Listed {
		inheritVacantWrites(txn, directory)
	}
	PutDirectory(txn, directory)
	putDirectoryHint(txn, directory)
	kv.SetUint64(txn, kv.MakeKey(tableCreatedDirectory, uint64(directory.ID.Allocator())), directory.ID.Counter())
	txn.Raise(statemachine.Signal(directory.ID))
}

func createRoot(txn *statemachine.Txn, settings *RootSettings) (*wire.Empty, error) {
	if LoadEntry(txn, model.RootRef.Location) == nil {
		stat := model.Stat{
			Inode: model.RootDirectory, Kind: model.KindDirectory, Attributes: settings.Attributes, ChangeTime: txn.Time,
		}
		if !settings.HasOwnPermissions {
			stat.PermissionSource = model.PermissionsInherited
		}
		PutEntry(txn, &Entry{location: model.RootRef.Location, Stat: stat})
		installDirectory(txn, &Directory{
			ID: model.RootDirectory, Location: model.RootRef.Location, KeyLimit: settings.KeyLimit,
		})
	}
	return nil, nil
}

// DirectoryChanged is the event emitted when the entry of a directory changes without a recall.
type DirectoryChanged struct {
	Inode model.InodeID
	// ModifyTime is not 0 if only the directory's times have changed, to that value.
	ModifyTime int64
}

// GetRef returns the reference to the directory's own entry.
func (d *Directory) GetRef() model.FileRef { return model.FileRef{Location: d.Location, Inode: d.ID} }

// ScanDirectoryTable visits one page of a table that is keyed by directory id.
func ScanDirectoryTable(reader kv.Reader, table byte, page *DirectoryPage, visit func(model.InodeID, []byte)) {
	if page.SkipsEvicted {
		reader = statemachine.GetResidentRows(reader)
	}
	rowCount := 0
	reader.Scan(kv.MakeKey(table, uint64(page.After)+1), []byte{table + 1}, func(key, value []byte) bool {
		visit(model.InodeID(binary.BigEndian.Uint64(key[1:])), value)
		rowCount++
		return rowCount < page.Limit
	})
}

func listDirectories(view *statemachine.View, page *DirectoryPage) (*DirectoryRecords, error) {
	records := &DirectoryRecords{}
	ScanDirectoryTable(view, tableDirectory, page, func(_ model.InodeID, value []byte) {
		records.Directories = append(records.Directories, *kv.DecodeRecord[Directory](value))
	})
	return records, nil
}

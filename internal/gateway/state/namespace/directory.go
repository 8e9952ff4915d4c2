package namespace

import (
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// suffixBoundStep rounds Directory.SuffixBound up, so that it rarely changes.
const suffixBoundStep = 32

// getDirectory returns the record of id. It fails with status.Pending while the record is on its
// way from the parent's shard, and with status.Stale once it has been removed. Directories of one
// allocator arrive in counter order, so no tombstone is needed to tell the two apart.
func getDirectory(reader kv.Reader, id model.InodeID) (*Directory, error) {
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

// getParent returns the directory of an existing entry.
func getParent(reader kv.Reader, entry *Entry) *Directory {
	directory, err := getDirectory(reader, entry.location.Directory)
	if err != nil {
		panic("entry without a directory: " + err.Error())
	}
	return directory
}

// openDirectory is getDirectory for a directory that must be inside origin.Prefix.
func openDirectory(reader kv.Reader, origin *Origin, id model.InodeID) (*Directory, error) {
	directory, err := getDirectory(reader, id)
	if err == nil && !strings.HasPrefix(directory.Prefix, origin.Prefix) {
		return nil, status.Errorf(status.PermissionDenied, "the certificate of host %q is limited to prefix %q", origin.Host, origin.Prefix)
	}
	return directory, err
}

func putDirectory(txn *statemachine.Txn, directory *Directory) {
	kv.SetRecord(txn, kv.MakeKey(tableDirectory, uint64(directory.ID)), directory)
}

// newDirectoryEntry sends the record of a new directory to its home, and returns its entry, which
// the caller stores.
func newDirectoryEntry(txn *statemachine.Txn, parent *Directory, name string, attributes model.Attributes, listed bool) *Entry {
	prefix := parent.GetKey(name, model.KindDirectory)
	location := model.Location{Directory: parent.ID, Name: name}
	home := model.GetPrefixShard(prefix, txn.ShardCount)
	entry := newEntry(txn, location, model.KindDirectory, home, attributes)
	directoryCreated.Send(txn, home, &Directory{
		ID: entry.Stat.Inode, Location: location, Prefix: prefix, Listed: listed,
		KeyLimit: parent.KeyLimit, TouchTime: txn.Time, SuffixBound: suffixBoundStep, Sync: makeDirectorySync(parent, listed),
	})
	return entry
}

func installDirectory(txn *statemachine.Txn, directory *Directory) {
	putDirectory(txn, directory)
	kv.SetUint64(txn, kv.MakeKey(tableCreatedDirectory, uint64(directory.ID.Allocator())), directory.ID.Counter())
	txn.Raise(statemachine.Signal(directory.ID))
}

func createRoot(txn *statemachine.Txn, settings *RootSettings) (*wire.Empty, error) {
	if getEntry(txn, model.RootRef.Location) == nil {
		stat := model.Stat{Inode: model.RootDirectory, Kind: model.KindDirectory, Attributes: settings.Attributes, ChangeTime: txn.Time}
		putEntry(txn, &Entry{location: model.RootRef.Location, Stat: stat})
		installDirectory(txn, &Directory{ID: model.RootDirectory, Location: model.RootRef.Location, KeyLimit: settings.KeyLimit})
	}
	return nil, nil
}

// touchDirectory records that entry was added to directory or removed from it. A directory's
// modification time has a resolution of one second.
func touchDirectory(txn *statemachine.Txn, directory *Directory, entry *Entry) {
	var modifyTime int64
	if second := int64(time.Second); txn.Time/second != directory.TouchTime/second {
		modifyTime, directory.TouchTime = txn.Time, txn.Time
	}
	propagateTouch(txn, directory, modifyTime, measureSuffix(directory, entry))
}

// measureSuffix returns the least SuffixBound that directory needs for a new entry.
func measureSuffix(directory *Directory, entry *Entry) int {
	length := len(directory.GetKey(entry.location.Name, entry.Stat.Kind)) - len(directory.Prefix)
	if entry.isDirectory() {
		length += suffixBoundStep
	}
	return length
}

// propagateTouch stores directory and tells its parent, if modifyTime is not 0 or suffixLength
// exceeds its bound.
func propagateTouch(txn *statemachine.Txn, directory *Directory, modifyTime int64, suffixLength int) {
	if modifyTime == 0 && suffixLength <= directory.SuffixBound {
		if !directory.Sync.HasHadEntry {
			directory.Sync.HasHadEntry = true
			putDirectory(txn, directory)
		}
		return
	}
	directory.Sync.HasHadEntry = true
	directory.SuffixBound = max(directory.SuffixBound, (suffixLength+suffixBoundStep-1)/suffixBoundStep*suffixBoundStep)
	putDirectory(txn, directory)
	sendTouch(txn, directory, modifyTime)
}

func sendTouch(txn *statemachine.Txn, directory *Directory, modifyTime int64) {
	send := directoryTouched.SendLazily
	if len(directory.Prefix)+directory.SuffixBound > directory.KeyLimit/4 {
		send = directoryTouched.Send
	}
	send(txn, directory.Location.Directory.Home(), &Touch{
		Directory: model.FileRef{Location: directory.Location, Inode: directory.ID}, Time: modifyTime, SuffixBound: directory.SuffixBound,
	})
}

func applyTouch(txn *statemachine.Txn, touch *Touch) {
	entry := getEntry(txn, touch.Directory.Location)
	if entry == nil || entry.Stat.Inode != touch.Directory.Inode {
		return
	}
	// A utimes call that followed the modification has a later ChangeTime, and stays in effect.
	if touch.Time > entry.Stat.ChangeTime {
		entry.Stat.Attributes.ModifyTime, entry.Stat.ChangeTime = touch.Time, touch.Time
		putEntry(txn, entry)
	}
	if entry.Stat.Inode != model.RootDirectory {
		parent := getParent(txn, entry)
		propagateTouch(txn, parent, 0, measureSuffix(parent, entry)-suffixBoundStep+touch.SuffixBound)
	}
}

// DirectoryChanged is the event emitted when an import removes or changes the entry of a directory.
type DirectoryChanged struct{ Inode model.InodeID }

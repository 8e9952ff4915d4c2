package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
)

// onEntryChanged runs before a file-side change is stored: a save, new attributes, a new symlink,
// directory or conflict copy. entry.Change has been incremented. entry can be the root's.
func onEntryChanged(txn *statemachine.Txn, directory *Directory, entry *Entry, writer Author) {
	entry.Sync.setAuthor(writer)
	stampEdit(txn, entry, nil)
	switch {
	case entry.Stat.Kind == model.KindFile && entry.Stat.Size == 0 && entry.Sync.Source == nil &&
		entry.location.Name != "":
		key := directory.GetKey(entry.location.Name, model.KindFile)
		keytable.SendNotices(txn, keytable.Notice{Key: key, Directory: directory.ID, IsPlaceholder: true})
	case !entry.IsDirectory():
		MarkName(txn, directory, entry.location.Name)
	case entry.Stat.Inode != model.RootDirectory:
		SendMarkerChange(txn, entry, false)
	}
}

// onEntryArrived runs on the target shard of a rename, before the entry is stored.
func onEntryArrived(txn *statemachine.Txn, directory *Directory, entry *Entry, writer Author) {
	entry.Sync.setAuthor(writer)
	inheritObjectMetadata(txn, entry, writer)
	if entry.IsDirectory() {
		PrefixUpdated.Send(txn, entry.Stat.Inode.Home(), MakePrefixUpdate(directory, entry))
	} else if !entry.Unsaved {
		if txn.ClusterVersion >= 3 &&
			entry.Sync.HasExported(directory.GetKey(entry.location.Name, model.KindFile), entry.Change) {
			entry.Change++ // The file has returned to its key, which can have had another version since.
		}
		MarkName(txn, directory, entry.location.Name)
	}
}

// onEntryLeft runs on the source shard of a rename that succeeded, before the old entry is deleted.
// The old key stays until the inode releases it, after its export under the new one.
func onEntryLeft(txn *statemachine.Txn, directory *Directory, entry *Entry, cause removalCause) {
	recordFormerFile(txn, entry)
	recordVacantWrite(txn, directory, entry, cause)
	QueueEmptyCheck(txn, directory.ID, FileSide)
	if entry.IsDirectory() {
		if !directory.Listed {
			recordVacatedName(txn, directory, entry.location)
		}
		nameVacated.Send(txn, txn.Shard, new(entry.location))
	}
}

// onEntryRestored runs when an entry stops being busy because its rename or rmdir failed.
func onEntryRestored(txn *statemachine.Txn, directory *Directory, entry *Entry) {
	if entry.IsDirectory() {
		if txn.ClusterVersion >= 4 {
			markerRequestedAgain.Send(txn, entry.Stat.Inode.Home(), new(entry.GetRef()))
		}
		return
	}
	MarkName(txn, directory, entry.location.Name)
	if component := keymap.DecodeName(entry.location.Name); keymap.IsAlias(entry.location.Name) && component != "" {
		nameVacated.Send(txn, txn.Shard, &model.Location{Directory: directory.ID, Name: keymap.EncodeName(component)})
	}
}

// removalCause says how a file program has removed a name.
type removalCause bool

const (
	byUnlink      removalCause = true // or rmdir
	byReplacement removalCause = false
)

func getRemovalCause(replacer model.InodeID) removalCause { return replacer == 0 }

// onEntryUnlinked runs before the file side destroys an inode: unlink, rmdir or a rename over it.
func onEntryUnlinked(txn *statemachine.Txn, directory *Directory, entry *Entry, cause removalCause) {
	onEntryLeft(txn, directory, entry, cause)
	entry.RecordRemovedOrigins(txn, directory)
	releaseRemovedSource(txn, entry, cause)
}

// onDirectoryRemoved runs on the home of an empty directory, before its record is deleted.
func onDirectoryRemoved(txn *statemachine.Txn, directory *Directory, cause removalCause) {
	recordRemovedDirectory(txn, directory)
	deleteLateNames(txn, directory)
	if marker := LoadMarker(txn, directory.ID); marker != nil {
		releaseRemovedSource(txn, marker, cause)
		DeleteEntry(txn, marker)
	}
}

// MarkName schedules the export of the file name in directory.
func MarkName(txn *statemachine.Txn, directory *Directory, name string) {
	keytable.SendNotices(txn, keytable.Notice{Key: directory.GetKey(name, model.KindFile), Directory: directory.ID})
}

// ReleaseSource permits the deletion of the version that entry refers to.
func ReleaseSource(txn *statemachine.Txn, entry *Entry) {
	releaseRemovedSource(txn, entry, byReplacement)
}

func releaseRemovedSource(txn *statemachine.Txn, entry *Entry, cause removalCause) {
	if source := entry.Sync.Source; source != nil {
		// A link and an unlink can form a rename.
		notice := keytable.Notice{
			Key: source.Key, Released: source.Version, IsUnlinked: cause == byUnlink && entry.Stat.ExtraLinkCount == 0,
		}
		if !notice.IsUnlinked {
			notice.Owner = entry.GetSourceOwner()
			AwaitSuccessor(txn, &notice, entry.GetRef(), source.Size)
		}
		keytable.SendNotices(txn, notice)
		entry.Sync.Source = nil
	}
}

// GetSourceOwner identifies the content of e.Sync.Source.
func (e *Entry) GetSourceOwner() *keytable.Owner {
	return &keytable.Owner{Inode: e.Stat.Inode, Change: e.Sync.Change, Revision: e.Sync.Revision}
}

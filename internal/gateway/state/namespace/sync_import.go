package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
)

// ApplyImport makes the entry at the path of a key reflect a version. It refuses the import if the
// directory has moved or the entry is busy.
func (keyTablePeer) ApplyImport(txn *statemachine.Txn, request *keytable.Import) bool {
	prefix, component := keymap.SplitKey(request.Key)
	directory, err := getPrefixDirectory(txn, request.Directory, prefix)
	if err != nil {
		return false
	}
	location, entry := findComponentEntry(txn, directory.ID, component)
	return importVersion(txn, directory, location, entry, request)
}

func importVersion(txn *statemachine.Txn, directory *Directory, location model.Location, entry *Entry, request *keytable.Import) bool {
	if entry != nil && entry.State == EntryBusy {
		return false
	}
	isMarkerKey := request.Key == directory.Prefix
	isFile := request.Version.Exists() && (!isMarkerKey || request.Version.Size > 0)
	if request.Mode.IsRecovery() {
		if isFile {
			recoverVersion(txn, directory, location, entry, request)
		} else if request.Mode == keytable.ImportRestored {
			changeMarker(txn, &Metadata{File: model.FileRef{Inode: directory.ID}, Attributes: request.Attributes})
		}
		return true
	}
	separateName(txn, entry)
	if isMarkerKey {
		importMarker(txn, directory, request, request.Version.Exists() && !isFile)
	}
	if entry.isVisible() && !entry.Unsaved {
		preserveUnexportedContent(txn, directory, entry, request)
		if !isFile {
			entry.Sync, entry.NeedsMetadata = EntrySync{}, false
			dropDeletedEntry(txn, entry)
			touchDirectory(txn, directory, entry)
			queueEmptyCheck(txn, directory.ID, objectSide)
		}
	}
	if isFile {
		entry = replaceContent(txn, directory, location, entry, request)
		entry.Sync.Change, entry.Sync.Revision = entry.Change, entry.Stat.Revision
		putEntry(txn, entry)
	}
	return true
}

// preserveUnexportedContent makes a conflict copy of entry unless its content is the version that
// the object client meant to replace.
func preserveUnexportedContent(txn *statemachine.Txn, directory *Directory, entry *Entry, request *keytable.Import) {
	if !request.IsRacing && entry.Sync.RefersTo(request.Key, request.Previous) && entry.Sync.Revision == entry.Stat.Revision {
		return
	}
	cause := CauseObjectWrite
	if !request.Version.Exists() {
		cause = CauseObjectDelete
	}
	moveToConflictCopy(txn, directory, entry, cause)
}

// moveToConflictCopy copies the content of entry, and passes its source to the copy. So the copy
// inherits the object's metadata, and a key that entry was renamed from outlives the copy's export.
func moveToConflictCopy(txn *statemachine.Txn, directory *Directory, entry *Entry, cause string) {
	content := &model.Snapshot{Stat: entry.Stat, Extents: entry.Extents}
	writer := entry.Sync.getAuthor()
	if writer.host == "" {
		writer = bucketAuthor
	}
	duplicate := createConflictCopy(txn, directory, entry.location.Name, content, writer, cause)
	duplicate.Sync.Source, duplicate.NeedsMetadata = entry.Sync.Source, entry.NeedsMetadata
	entry.Sync.Source, entry.Displaced = nil, &Displacement{entry.Stat.Revision, duplicate.getRef()}
	putEntry(txn, duplicate)
}

// replaceContent gives entry, or a new entry if that is nil, the imported version. The caller stores it.
func replaceContent(txn *statemachine.Txn, directory *Directory, location model.Location, entry *Entry, request *keytable.Import) *Entry {
	attributes := resolveImportedAttributes(txn, directory, location, entry, request)
	if entry != nil && entry.Stat.Kind != request.Kind { // an inode never changes its kind
		destroyEntry(txn, entry)
		entry = nil
	}
	wasVisible, hasUnreadPredecessor := entry.isVisible(), mayReplaceUnreadObject(directory, entry, request)
	if entry == nil {
		entry = newEntry(txn, location, request.Kind, 0, request.Attributes)
		if inheritsPermissions(request) {
			entry.Stat.PermissionSource = model.PermissionsInherited
		}
	}
	object := request.Version.MakeRef(request.Key)
	entry.AddImportedRevision(txn, object)
	entry.Change++
	entry.Stat.Attributes, entry.Sync = attributes, EntrySync{Source: object, HasUnreadPredecessor: hasUnreadPredecessor}
	isUnchecked := (request.NeedsMetadata || request.Mode == keytable.ImportAnnounced && !directory.Listed) && (!wasVisible || entry.NeedsMetadata)
	entry.NeedsMetadata = request.Mode == keytable.ImportListed || request.Mode == keytable.ImportTrusted || isUnchecked || hasUnreadPredecessor
	if request.Mode == keytable.ImportListed {
		recordDescendant(txn, directory, measureSuffix(directory, entry))
	} else if !wasVisible {
		touchDirectory(txn, directory, entry)
	}
	if !directory.Listed && request.Previous == "" {
		entry.stampDiscovery(txn, request)
	}
	return entry
}

// mayReplaceUnreadObject reports whether request can depend on permissions that no gateway has read. replaced may be nil.
func mayReplaceUnreadObject(directory *Directory, replaced *Entry, request *keytable.Import) bool {
	switch {
	case request.Mode == keytable.ImportListed:
		return request.MayHavePredecessor
	case request.Missing&protocol.SetPermissions == 0:
		return false
	case replaced != nil:
		return replaced.NeedsMetadata
	}
	return !directory.Listed && request.Previous == "" && request.MayHavePredecessor
}

// recoverVersion stores a shadowed version as a file that needs an export.
func recoverVersion(txn *statemachine.Txn, directory *Directory, location model.Location, entry *Entry, request *keytable.Import) {
	if request.Mode == keytable.ImportRestored && !entry.isVisible() {
		commitChange(txn, directory, replaceContent(txn, directory, location, entry, request), bucketAuthor)
		return
	}
	attributes := resolveImportedAttributes(txn, directory, location, entry, request)
	shadowed := &Entry{location: location, Stat: model.Stat{Kind: request.Kind, Attributes: attributes}}
	shadowed.Sync.Source = request.Version.MakeRef(request.Key)
	shadowed.AddImportedRevision(txn, shadowed.Sync.Source)
	moveToConflictCopy(txn, directory, shadowed, CauseShadowedVersion)
}

// relocateEntry moves a file between its name and its alias. Its key does not change.
func relocateEntry(txn *statemachine.Txn, entry *Entry, name string) {
	deleteEntry(txn, entry)
	entry.location.Name = name
	entry.RenameCount++
	putEntry(txn, entry)
	forwardTo(txn, entry)
}

// forwardTo sends the handles and locks of an inode to entry, from another name in its directory.
func forwardTo(txn *statemachine.Txn, entry *Entry) {
	putForward(txn, entry.Stat.Inode, &Forward{RemovalReason: RemovalRenamed, Location: entry.location, RenameCount: entry.RenameCount})
	if locks := getLocks(txn, entry.Stat.Inode); locks != nil {
		locks.File = entry.getRef()
		commitLocks(txn, locks)
	}
}

// moveToAlias frees the name of a file for a directory. Another file can still have the alias.
func moveToAlias(txn *statemachine.Txn, entry *Entry, component string) error {
	name := keymap.EncodeAlias(component)
	if other := getEntry(txn, model.Location{Directory: entry.location.Directory, Name: name}); other != nil {
		if other.State == EntryBusy {
			return newBusyError(other.Stat.Inode)
		}
		if other.isVisible() {
			moveToConflictCopy(txn, getParent(txn, other), other, CauseConcurrentSave)
		}
		destroyEntry(txn, other)
	}
	relocateEntry(txn, entry, name)
	return nil
}

// destroyEntry frees the name of an inode, locked or not. A later save to it makes a conflict copy.
func destroyEntry(txn *statemachine.Txn, entry *Entry) {
	setExtents(txn, entry, nil)
	deleteEntry(txn, entry)
	putForward(txn, entry.Stat.Inode, &Forward{RemovalReason: RemovalDeleted})
}

// restoreAliasName gives a file its plain name back once no directory has that name.
func restoreAliasName(txn *statemachine.Txn, location *model.Location) {
	component := keymap.DecodeName(location.Name)
	alias := getEntry(txn, model.Location{Directory: location.Directory, Name: keymap.EncodeAlias(component)})
	if component == "" || alias == nil || alias.State == EntryBusy {
		return
	}
	switch holder := getEntry(txn, *location); {
	case holder == nil:
		relocateEntry(txn, alias, location.Name)
	case !holder.isDirectory() && alias.isVisible(): // a file took the name while the alias was busy
		moveToConflictCopy(txn, getParent(txn, alias), alias, CauseConcurrentSave)
		dropDeletedEntry(txn, alias)
	}
}

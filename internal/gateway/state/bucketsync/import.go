package bucketsync

import (
	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// ApplyImport makes the entry at the path of a key reflect a version. It refuses the import if the
// directory has moved, the entry is busy or unverified, or the version needs a permission record.
func (keyTablePeer) ApplyImport(txn *statemachine.Txn, request *keytable.Import) bool {
	prefix, component := keymap.SplitKey(request.Key)
	directory, err := getPrefixDirectory(txn, request.Directory, prefix)
	if err != nil {
		return false
	}
	location, entry := findComponentEntry(txn, directory.ID, component)
	if needsVerification(entry, request) || findUnstoredPermissions(txn, directory, location, entry, request) != nil {
		return false
	}
	return importVersion(txn, directory, location, entry, request)
}

func importVersion(
	txn *statemachine.Txn, directory *namespace.Directory, location model.Location, entry *namespace.Entry,
	request *keytable.Import,
) bool {
	if entry != nil && entry.State == namespace.EntryBusy {
		return false
	}
	isMarkerKey := request.Key == directory.Prefix
	isFile := request.Version.Exists() && (!isMarkerKey || request.Version.Size > 0)
	if request.Mode.IsRecovery() {
		if isFile && isMarkerKey && request.Mode == keytable.ImportRestored && !entry.IsVisible() && txn.ClusterVersion >= 3 {
			// The body takes the key, so no export would release the marker's former one.
			importMarker(txn, directory, request, false)
		}
		if isFile {
			recoverVersion(txn, directory, location, entry, request)
		} else if request.Mode == keytable.ImportRestored {
			restoreMarker(txn, directory, request)
		} else if request.Shadowed != nil {
			marker := namespace.LoadMarker(txn, directory.ID)
			namespace.DeliverMarker(txn, directory, marker, describeMarker(txn, directory, request))
		}
		return true
	}
	namespace.SeparateName(txn, entry)
	if isMarkerKey {
		importMarker(txn, directory, request, request.Version.Exists() && !isFile)
	}
	formerSource, replacesOtherFile := findFormerSource(entry, request), hasOtherFileAtKey(txn, entry, request)
	if isFile && entry.IsVisible() && entry.Stat.Kind == request.Kind {
		entry.RestrictSkippedPermissions(txn, &request.Attributes, request.Skipped,
			entry.Sync.RefersTo(request.Key, request.Previous))
	}
	if entry.IsVisible() && !entry.Unsaved {
		if isFile {
			entry.RecordOrigins(txn, directory)
		} else {
			entry.RecordRemovedOrigins(txn, directory)
		}
		if request.IsRacing || !hasPermissionCopy(txn, entry, request.Key) {
			namespace.PreserveImportedName(txn, directory, entry, request)
		}
		if !isFile {
			dropDeletedFile(txn, directory, entry)
		}
	}
	if isFile {
		supersededMask := protocol.SetPermissions
		if entry.IsVisible() && !replacesOtherFile {
			supersededMask &^= request.Missing
		}
		entry = replaceContent(txn, directory, location, entry, request, replacesOtherFile)
		entry.Sync.Change, entry.Sync.Revision = entry.Change, entry.Stat.Revision
		entry.Sync.FormerSource = formerSource
		namespace.PutEntry(txn, entry)
		entry.SettleImportedPermissions(txn, directory, supersededMask)
		correctRepeatedPermissions(txn, directory, entry, request)
	}
	return true
}

// findFormerSource returns the EntrySync.FormerSource for the import of request over replaced, which may be nil.
func findFormerSource(replaced *namespace.Entry, request *keytable.Import) *model.ObjectRef {
	if !replaced.IsVisible() || !replaced.NeedsMetadata || request.Missing&protocol.SetPermissions == 0 {
		return nil
	}
	if source := replaced.Sync.Source; replaced.Sync.FormerSource == nil && source != nil && source.Key != request.Key {
		return source
	}
	return replaced.Sync.FormerSource
}

// dropDeletedFile removes entry, whose object a client has deleted.
func dropDeletedFile(txn *statemachine.Txn, directory *namespace.Directory, entry *namespace.Entry) {
	entry.Sync, entry.NeedsMetadata = namespace.EntrySync{}, false
	namespace.DropDeletedEntry(txn, entry)
	namespace.TouchDirectory(txn, directory, entry)
	namespace.QueueEmptyCheck(txn, directory.ID, namespace.ObjectSide)
}

// replaceContent gives entry, or a new entry if that is nil, the imported version. The caller stores it.
// replacesOtherFile is the result of hasOtherFileAtKey from before any conflict copy of entry.
func replaceContent(
	txn *statemachine.Txn, directory *namespace.Directory, location model.Location, entry *namespace.Entry,
	request *keytable.Import, replacesOtherFile bool,
) *namespace.Entry {
	attributes, hasPrevious := resolveImportedAttributes(txn, directory, location, entry, request)
	isVacant := isNameWithoutFile(txn, entry, request)
	// The file that the version replaces has left with its directory, so only the bucket has its permissions.
	hasLeft := isVacant && !hasPrevious || replacesOtherFile && entry.Sync.ReplacedPermissions == nil
	replacesMovedFile := hasLeft && request.Previous != "" && request.Missing&protocol.SetPermissions != 0 &&
		!request.Mode.IsRecovery() && txn.ClusterVersion >= 3
	vacatedWrites := namespace.FindVacatedWrites(txn, directory, location, entry, request.Previous != "")
	if entry != nil && entry.Stat.Kind != request.Kind { // an inode never changes its kind
		namespace.DestroyEntry(txn, entry)
		entry = nil
	}
	wasVisible := entry.IsVisible()
	hasUnreadPredecessor := replacesMovedFile || mayReplaceUnreadObject(directory, entry, request)
	keepsPermissions := wasVisible && (!entry.NeedsMetadata || entry.Sync.KeepsPermissions) ||
		attributes.GetPermissions() != request.Attributes.GetPermissions()
	isRevived := entry != nil && !wasVisible
	isNewKey := !wasVisible || request.FollowsDelete || replacesOtherFile
	if entry == nil {
		if !directory.Listed && !keytable.HasRecord(txn, request.Key) {
			namespace.RecordImportedName(txn, directory, location.Name, request.Key)
		}
		entry = namespace.NewEntry(txn, location, request.Kind, 0, request.Attributes)
		if inheritsPermissions(request) {
			entry.Stat.PermissionSource = model.PermissionsInherited
		}
	}
	if isNewKey {
		entry.RecordInheritance(txn)
	}
	object := request.Version.MakeRef(request.Key)
	sync := namespace.EntrySync{HasUnreadPredecessor: hasUnreadPredecessor || request.HasSkippedPermissions}
	if isRead := request.Mode != keytable.ImportListed && request.Mode != keytable.ImportTrusted; isRead &&
		!inheritsPermissions(request) {
		sync.HasStatedPermissions = request.Missing&protocol.SetPermissions == 0 && !request.NeedsMetadata &&
			!request.HasSkippedPermissions
	} else if isRead && wasVisible && entry.NeedsMetadata && !request.IsUnreadable {
		sync.InheritingImportCount = entry.Sync.InheritingImportCount + 1
	}
	sync.HasMovedPredecessor = replacesMovedFile || wasVisible && entry.NeedsMetadata && entry.Sync.HasMovedPredecessor
	if request.HasSameBytes && wasVisible && entry.HasPreviousVersion(request) {
		entry.AddCopiedRevision(txn, object)
	} else {
		entry.AddImportedRevision(txn, object)
		entry.Writer = request.Writer
		if directory.Listed && txn.ClusterVersion >= 5 { // The first listing has found the exports of earlier clusters.
			entry.Writer = min(entry.Writer, keytable.WriterUnknown)
		}
	}
	entry.Superseded = vacatedWrites
	if replacesOtherFile && replacesMovedFile { // The permissions are not known yet.
		entry.Stat.CreationRevision = entry.Stat.Revision
	} else if isRevived || replacesOtherFile {
		entry.ExcludeOlderHandles(txn, attributes)
	}
	entry.Change++
	sync.Source, sync.PermissionChange = object, entry.Sync.PermissionChange
	entry.Stat.Attributes, entry.Sync = attributes, sync
	isUnchecked := (request.NeedsMetadata || request.Mode == keytable.ImportAnnounced && !directory.Listed) &&
		(!wasVisible || entry.NeedsMetadata)
	entry.NeedsMetadata = request.Mode == keytable.ImportListed || request.Mode == keytable.ImportTrusted || isUnchecked ||
		hasUnreadPredecessor || request.IsUnreadable
	if request.IsUnreadable || hasUnreadPredecessor && txn.ClusterVersion >= 3 {
		entry.Sync.IsUnreadable, entry.Sync.KeepsPermissions = request.IsUnreadable, keepsPermissions
	}
	if request.Mode == keytable.ImportTrusted && txn.ClusterVersion >= 4 {
		entry.Sync.IsFromEvent, entry.Sync.KeepsPermissions = true, true
	}
	if request.Mode == keytable.ImportListed {
		namespace.RecordListedEntry(txn, directory, entry)
	} else if !wasVisible {
		namespace.TouchDirectory(txn, directory, entry)
	}
	if !directory.Listed && request.Previous == "" {
		entry.StampDiscovery(txn, request)
	}
	entry.StampImportDelay(txn, request)
	request.Stamp = entry.EncodeImportStamp()
	return entry
}

// isNameWithoutFile reports whether entry is nil, a FIFO, a socket, or a symlink that the key of request has never
// stored. None has the permissions of the version that request replaces.
func isNameWithoutFile(txn *statemachine.Txn, entry *namespace.Entry, request *keytable.Import) bool {
	if entry == nil || txn.ClusterVersion >= 5 && entry.Stat.Kind.IsSpecial() {
		return true
	}
	return txn.ClusterVersion >= 4 && entry.Stat.Kind == model.KindSymlink && request.Kind == model.KindFile &&
		(entry.Sync.Source == nil || entry.Sync.Source.Key != request.Key)
}

// hasOtherFileAtKey reports whether request replaces the version of a file that had the name before entry, which may be
// nil.
func hasOtherFileAtKey(txn *statemachine.Txn, entry *namespace.Entry, request *keytable.Import) bool {
	if txn.ClusterVersion < 4 || !entry.IsVisible() || entry.Stat.Kind != request.Kind || request.Previous == "" {
		return false
	}
	return entry.Sync.Source == nil || entry.Sync.Source.Key != request.Key
}

// mayReplaceUnreadObject reports whether request can depend on permissions that no gateway has read. replaced may be
// nil.
func mayReplaceUnreadObject(directory *namespace.Directory, replaced *namespace.Entry, request *keytable.Import) bool {
	switch {
	case request.Mode == keytable.ImportListed, request.Mode == keytable.ImportTrusted && request.MayHavePredecessor:
		return request.MayHavePredecessor
	case request.Missing&protocol.SetPermissions == 0:
		return false
	case replaced != nil:
		return replaced.NeedsMetadata
	}
	return !directory.Listed && request.Previous == "" && request.MayHavePredecessor
}

// recoverVersion stores a shadowed version as a file that needs an export.
func recoverVersion(
	txn *statemachine.Txn, directory *namespace.Directory, location model.Location, entry *namespace.Entry,
	request *keytable.Import,
) {
	if request.Mode == keytable.ImportRestored && !entry.IsVisible() {
		restored := replaceContent(txn, directory, location, entry, request, false)
		namespace.CommitChange(txn, directory, restored, namespace.BucketAuthor)
		return
	}
	if restoreBelowPermissionCopy(txn, directory, location, entry, request) {
		return
	}
	applyBuriedChange(txn, directory, entry, request.BuriedChange)
	attributes, _ := resolveImportedAttributes(txn, directory, location, entry, request)
	namespace.PreserveNoncurrentVersion(txn, directory, location, attributes, request)
}

// resolveImportedAttributes returns the attributes that request gives to the name at location.
// replaced is the entry there, or nil. hasPrevious reports whether those of the name's previous file are known.
func resolveImportedAttributes(
	txn *statemachine.Txn, directory *namespace.Directory, location model.Location, replaced *namespace.Entry,
	request *keytable.Import,
) (_ model.Attributes, hasPrevious bool) {
	var previous *model.Attributes
	if replaced != nil && replaced.Stat.Kind == request.Kind &&
		(!replaced.NeedsMetadata || replaced.Sync.KeepsPermissions) {
		previous = &replaced.Stat.Attributes
		if request.Previous != "" && !request.Mode.IsRecovery() {
			previous = new(replaced.GetKeyAttributes(txn.ClusterVersion))
		}
	} else if isNameWithoutFile(txn, replaced, request) && request.Kind == model.KindFile && request.Previous != "" {
		_, former := namespace.FindFormerFile(txn, location)
		if former != nil {
			previous = &former.Attributes
		}
		// A version that becomes a copy leaves the record to the next file of the name.
		isCopy := request.Mode == keytable.ImportShadowed || request.Mode == keytable.ImportUnseen
		if !isCopy || txn.ClusterVersion < 5 {
			namespace.TakeFormerFile(txn, location)
		}
	}
	attributes := request.Attributes
	if inheritsPermissions(request) && (!request.HasFormerPermissions || txn.ClusterVersion < 5) {
		directory.CorrectNewEntry(txn, request.Kind, &attributes)
	}
	// The time of a version has a resolution of one second, and object clients copy stored times
	// along with other metadata. So neither shows that the content has changed.
	switch {
	case previous != nil:
		inherited := attributes
		(request.Missing & protocol.SetPermissions).Copy(&attributes, previous)
		if replacesDeletedFile(txn, replaced, request) {
			attributes = selectPrivatePermissions(attributes, inherited, request.Missing)
		}
		attributes.ModifyTime = max(txn.Time, previous.ModifyTime+1)
	case directory.Listed && request.Missing&protocol.SetModifyTime != 0:
		attributes.ModifyTime = txn.Time
	}
	return attributes, previous != nil
}

// replacesDeletedFile reports whether an object client deleted the file at the name before request, which has the final
// permissions of a new key. replaced is the entry there, or nil.
func replacesDeletedFile(txn *statemachine.Txn, replaced *namespace.Entry, request *keytable.Import) bool {
	isKeptForLocks := replaced != nil && !replaced.IsVisible() && !replaced.Unsaved
	return (request.FollowsDelete || isKeptForLocks) && request.Missing&protocol.SetPermissions != 0 &&
		!request.NeedsMetadata && !request.IsUnreadable && !request.Mode.IsRecovery() && txn.ClusterVersion >= 3
}

// selectPrivatePermissions returns inherited, the attributes of a new key, as far as they do not expose a file that
// has the permissions of kept in missing. See journal/bugs/put-directly-after-delete.md.
func selectPrivatePermissions(kept, inherited model.Attributes, missing protocol.AttributeMask) model.Attributes {
	restrictedKept, restrictedInherited := kept, inherited
	if missing&protocol.SetMode != 0 {
		restrictedKept.RestrictMode(inherited)
		restrictedInherited.RestrictMode(kept)
	}
	// The members of another group have only the access of other users.
	deniesKeptGroup := kept.GID != inherited.GID && restrictedKept.Mode>>3&0o7&^restrictedInherited.Mode != 0
	if deniesKeptGroup || kept.IsExposedBy(restrictedInherited) {
		return restrictedKept
	}
	return restrictedInherited
}

func inheritsPermissions(request *keytable.Import) bool {
	return request.Missing&protocol.SetPermissions == protocol.SetPermissions
}

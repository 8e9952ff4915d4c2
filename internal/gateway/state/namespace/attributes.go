package namespace

import (
	"cmp"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const maxExtendedAttributeBytes = 64 << 10

func setAttributes(txn *statemachine.Txn, command *SetAttributesCommand) (*Result, error) {
	request := &command.Request
	file, err := resolveFile(txn, &command.Origin, request.File)
	if redirect := file.getRedirect(); err != nil || redirect != nil {
		return redirect, err
	}
	entry := file.entry
	if entry == nil {
		return nil, errNotFound
	}
	if request.PathImportIndex != nil {
		entry.Sync.PathImportIndex = request.PathImportIndex
		PutEntry(txn, entry)
		return newResult(protocol.OutcomeExisted, entry), nil
	}
	outcome := protocol.OutcomeApplied
	if displaced := entry.Displaced; displaced != nil && request.SavedRevision != 0 &&
		request.SavedRevision == displaced.Revision {
		if file, err = resolveFile(txn, &command.Origin, displaced.Copy); err != nil {
			return nil, err
		} else if file.entry == nil {
			return newResult(protocol.OutcomeUnlinked, nil), nil
		}
		entry, outcome = file.entry, protocol.OutcomeConflict
	}
	if err := cmp.Or(entry.checkOwner(request.RequiredOwner), checkSquashedChange(command, entry)); err != nil {
		return nil, err
	}
	// the stored permissions would replace the change
	if entry.IsUnreadable() && request.Mask&protocol.SetPermissions != 0 {
		return nil, errUnreadable
	}
	if result := requirePreparation(&command.Origin, entry); result != nil {
		return result, nil
	}
	if request.Extended != nil {
		if err := changeExtendedAttribute(txn, entry, request.Extended); err != nil {
			return nil, err
		}
	}
	if txn.ClusterVersion < 4 || outcome == protocol.OutcomeConflict {
		request.Overwrite = nil
	}
	if request.PreviousAttributes != nil {
		request.Mask = entry.selectPostponedChanges(request.Mask, request.PreviousAttributes)
	}
	entry.recordForeignChange(txn, request)
	if request.OnlyRestricts && txn.ClusterVersion >= 5 {
		request.Attributes.Mode &= entry.Stat.Attributes.Mode
	}
	exported := entry.getExportedAttributes()
	entry.updatePendingPermissions(txn, request)
	entry.recordPermissionChange(txn, request)
	if request.ClearsPrivileges {
		request.Mask, request.Attributes.Mode = request.Mask|protocol.SetMode,
			model.ClearPrivileges(entry.Stat.Attributes.Mode)
	}
	previous, attributes := entry.Stat.Attributes, &entry.Stat.Attributes
	request.Mask.Copy(attributes, &request.Attributes)
	entry.recordChown(txn, request.Mask)
	wasInherited := entry.Stat.PermissionSource == model.PermissionsInherited && txn.ClusterVersion >= 5 &&
		entry.Stat.Inode != model.RootDirectory
	if request.Mask&protocol.SetPermissions != 0 {
		entry.Stat.PermissionSource = model.PermissionsOwn
	}
	if entry.IsDirectory() && request.Mask&protocol.SetModifyTime != 0 {
		supersedeTouches(txn, entry)
	}
	entry.recordFormerPermissions(previous, command.StoreTime, wasInherited)
	entry.restrictSuperseded(txn, request.Mask)
	if entry.Stat.Inode == model.RootDirectory {
		entry.ReportInheritanceChange(txn, previous)
	}
	entry.showPendingPermissions()
	previous.AccessTime, exported.AccessTime = attributes.AccessTime, attributes.AccessTime
	if previous != *attributes || exported != entry.getExportedAttributes() {
		CommitChange(txn, file.directory, entry, Author{command.Origin.Host, request.User})
	} else { // nothing that the bucket stores has changed
		entry.Stat.ChangeTime = txn.Time
		putInode(txn, entry)
	}
	return newChangeResult(outcome, file.directory, entry), nil
}

// inheritExtendedAttributes gives the conflict copy e those of original, which may be nil.
func (e *Entry) inheritExtendedAttributes(txn *statemachine.Txn, original *Entry) {
	if original != nil && txn.ClusterVersion >= 3 {
		e.ExtendedAttributes, e.Stat.HasExtendedAttributes = slices.Clone(original.ExtendedAttributes),
			len(original.ExtendedAttributes) > 0
	}
}

// applyExtendedChanges runs when e receives the save request. The host has checked the limit. A conflict copy takes
// every change, and the file only those that replace no later one.
func (e *Entry) applyExtendedChanges(txn *statemachine.Txn, request *protocol.SaveRequest) {
	for _, change := range request.ExtendedChanges {
		if e.Stat.Inode != request.File.Inode || change.IsExpectedIn(e.ExtendedAttributes) {
			_ = changeExtendedAttribute(txn, e, &change)
		}
	}
}

func changeExtendedAttribute(txn *statemachine.Txn, entry *Entry, change *protocol.AttributeChange) error {
	list, err := change.Apply(entry.ExtendedAttributes)
	if err != nil {
		return err
	}
	byteCount, listByteCount := 0, 0
	for _, attribute := range list {
		byteCount += len(attribute.Name) + len(attribute.Value)
		listByteCount += len(attribute.Name) + 1 // listxattr terminates each name
	}
	if len(list) > len(entry.ExtendedAttributes) && txn.ClusterVersion >= 3 {
		byteCount = max(byteCount, listByteCount)
	}
	if byteCount > maxExtendedAttributeBytes {
		return status.Errorf(status.NoSpace, "extended attributes would have %d bytes; the limit is %d", byteCount,
			maxExtendedAttributeBytes)
	}
	entry.ExtendedAttributes, entry.Stat.HasExtendedAttributes = list, len(list) > 0
	return nil
}

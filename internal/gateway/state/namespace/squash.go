package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// A host with root squashing can act as any user but root. These are its checks of a file, which must be atomic
// with the change. Package mountserver checks directories and reads. See journal/root-squash-on-the-gateway.md.

// NewSquashError returns the refusal of a request that needs the rights of root.
func (o *Origin) NewSquashError() error {
	return status.Errorf(status.PermissionDenied, "the request needs the rights of root, which the certificate of host %q denies", o.Host)
}

// excludesWriter reports whether only root may write e, which may be nil, and origin is squashed.
func (e *Entry) excludesWriter(origin *Origin) bool {
	return origin.IsSquashed && e != nil && !e.Stat.Attributes.PermitsNonRoot(model.AccessWrite)
}

// recordSquashedBase runs before e is stored. A change of permissions must not end the saves of open handles.
func (e *Entry) recordSquashedBase() {
	if previous := &e.stored.header.Stat; previous.Inode == e.Stat.Inode && e.Stat.Kind == model.KindFile && !e.stored.header.NeedsMetadata &&
		previous.Attributes.PermitsNonRoot(model.AccessWrite) && !e.Stat.Attributes.PermitsNonRoot(model.AccessWrite) {
		e.Stat.SquashedBaseLimit = previous.Revision + 1
	}
}

// restrictSquashedSave refuses a save to entry, which may be nil, unless the host can have opened its base.
func restrictSquashedSave(command *SaveCommand, entry *Entry) error {
	request := &command.Request
	switch {
	case !entry.excludesWriter(&command.Origin):
	case request.Base >= entry.Stat.SquashedBaseLimit:
		return command.Origin.NewSquashError()
	case entry.Stat.Revision >= entry.Stat.SquashedBaseLimit: // A merge would reveal what root has written since.
		request.Append, request.Locked = false, false
	}
	return nil
}

// restrictSquashedMask precedes the publication of a save to entry. Only the owner of a file changes its permissions.
func restrictSquashedMask(command *SaveCommand, entry *Entry) {
	if request := &command.Request; command.Origin.IsSquashed && entry.Stat.Attributes.UID == 0 {
		mode := model.ClearPrivileges(entry.Stat.Attributes.Mode)
		if entry.Conflict != nil && request.Mask&protocol.SetMode != 0 {
			mode &= request.Attributes.Mode
		}
		request.Mask, entry.Stat.Attributes.Mode = request.Mask&^protocol.SetPermissions, mode
	}
}

// extendSquashedBase lets the handle that has written the current revision of entry save again.
func extendSquashedBase(txn *statemachine.Txn, origin *Origin, entry *Entry) {
	if entry.excludesWriter(origin) {
		entry.Stat.SquashedBaseLimit = entry.Stat.Revision + 1
		putInode(txn, entry)
	}
}

// checkSquashedChange permits only those changes of the attributes of root's file that a writer may make.
func checkSquashedChange(command *SetAttributesCommand, entry *Entry) error {
	request, stat := &command.Request, &entry.Stat
	if !command.Origin.IsSquashed || stat.Attributes.UID != 0 {
		return nil
	}
	mask := request.Mask & protocol.SetPermissions
	if request.ClearsPrivileges {
		mask &^= protocol.SetMode
	}
	if mask != 0 || request.ClearsPrivileges && entry.IsDirectory() || entry.excludesWriter(&command.Origin) && stat.Revision >= stat.SquashedBaseLimit {
		return command.Origin.NewSquashError()
	}
	return nil
}

// HashWritableDirectory returns the RetiredObjectQuery.Hash that shows that a directory with prefix was writable for other users than root.
func HashWritableDirectory(prefix string) uint64 { return HashObject(&model.ObjectRef{Key: prefix}) }

// recordWritableDirectory runs when e leaves its name. A squashed host that still uses it can then restore it.
func (e *Entry) recordWritableDirectory(txn *statemachine.Txn) {
	if !e.IsDirectory() || !e.Stat.Attributes.PermitsNonRoot(model.AccessWrite) || txn.ClusterVersion < 3 {
		return
	}
	if parent, err := LoadDirectory(txn, e.location.Directory); err == nil {
		if key := makeRetiredObjectKey(HashWritableDirectory(parent.GetKey(e.location.Name, model.KindDirectory)), ""); txn.Get(key) == nil {
			addRetiredObject(txn, []byte{tableRetiredObjectIndex, 'd'}, key, e.Stat.Inode)
		}
	}
}

package namespace

import (
	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// A host with root squashing can act as any user but root. These are its checks of a file, which must be atomic
// with the change. Package mountserver checks directories and reads. See
// journal/decisions/root-squash-on-the-gateway.md.

// NewSquashError returns the refusal of a request that needs the rights of root.
func (o *Origin) NewSquashError() error {
	return status.Errorf(status.PermissionDenied,
		"the request needs the rights of root, which the certificate of host %q denies", o.Host)
}

// excludesWriter reports whether only root may write e, which may be nil, and origin is squashed.
func (e *Entry) excludesWriter(origin *Origin) bool {
	return origin.IsSquashed && e != nil && !e.Stat.Attributes.PermitsNonRoot(model.AccessWrite)
}

// recordSquashedBase runs before e is stored. A change of permissions must not end the saves or the reads of open
// handles.
func (e *Entry) recordSquashedBase() {
	previous, current := &e.stored.header.Stat, &e.Stat.Attributes
	if previous.Inode != e.Stat.Inode || e.Stat.Kind != model.KindFile || e.stored.header.NeedsMetadata {
		return
	}
	if previous.Attributes.PermitsNonRoot(model.AccessWrite) && !current.PermitsNonRoot(model.AccessWrite) {
		e.Stat.SquashedBaseLimit = previous.Revision + 1
	}
	if previous.Attributes.ShowsBytesToNonRoot() && !current.ShowsBytesToNonRoot() {
		e.SquashedReadLimit = previous.Revision + 1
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
		if entry.SquashedReadLimit == entry.Stat.Revision { // The handle could read the previous revision.
			entry.SquashedReadLimit++
		}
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
	if mask != 0 || request.ClearsPrivileges && entry.IsDirectory() ||
		entry.excludesWriter(&command.Origin) && stat.Revision >= stat.SquashedBaseLimit {
		return command.Origin.NewSquashError()
	}
	return nil
}

// hashWritableKey returns the LastPermissions.KeyHash of e.
func (e *Entry) hashWritableKey(reader kv.Reader) uint64 {
	if !e.Stat.Attributes.PermitsNonRoot(model.AccessWrite) {
		return 0
	}
	parent, err := LoadDirectory(reader, e.location.Directory)
	if err != nil {
		return 0
	}
	return xxhash.Sum64String(parent.GetKey(e.location.Name, model.KindFile))
}

// retainUnprovenCopy handles a save to a missing file whose conflict copy would add a name to a directory of root.
// Unless the shard remembers that a writable file has left that name, the content becomes a retained copy and the save
// fails, so that the handle does not continue. It returns nil if the save may have its conflict copy.
func retainUnprovenCopy(txn *statemachine.Txn, command *SaveCommand) (*Result, error) {
	request := &command.Request
	if !command.Origin.IsDirectoryProtected {
		return nil, nil
	}
	directory, err := openDirectory(txn, &command.Origin, request.File.Location.Directory)
	if err != nil {
		return nil, err
	}
	key := directory.GetKey(request.File.Location.Name, model.KindFile)
	last := findLastPermissions(txn, request.File, nil)
	if last != nil && last.KeyHash == xxhash.Sum64String(key) {
		return nil, nil
	}
	err = includeBase(txn, request)
	if err == nil {
		_, err = retainRemovedSave(txn, command)
	}
	if err != nil {
		return nil, err
	}
	return newFailure(status.Errorf(status.Internal,
		"file %q is gone and only root may add a name to its directory, so the save is a retained copy", key)), nil
}

// HashRemovedDirectory returns the RetiredObjectQuery.Hash that shows that a directory of root has had prefix.
func HashRemovedDirectory(prefix string) uint64 {
	return HashObject(&model.ObjectRef{Key: prefix + "\x00"})
}

// HashWritableDirectory returns the RetiredObjectQuery.Hash that shows that a directory with prefix was writable for
// other users than root.
func HashWritableDirectory(prefix string) uint64 { return HashObject(&model.ObjectRef{Key: prefix}) }

// recordWritableDirectory runs when e leaves its name. A squashed host that still uses it can then restore it.
func (e *Entry) recordWritableDirectory(txn *statemachine.Txn) {
	hashPrefix, firstVersion := HashWritableDirectory, 3
	if !e.Stat.Attributes.PermitsNonRoot(model.AccessWrite) {
		hashPrefix, firstVersion = HashRemovedDirectory, 4
	}
	if !e.IsDirectory() || txn.ClusterVersion < firstVersion {
		return
	}
	parent, err := LoadDirectory(txn, e.location.Directory)
	if err != nil {
		return
	}
	key := makeRetiredObjectKey(hashPrefix(parent.GetKey(e.location.Name, model.KindDirectory)), "")
	if txn.Get(key) == nil {
		addRetiredObject(txn, []byte{tableRetiredObjectIndex, 'd'}, key, e.Stat.Inode)
	}
}

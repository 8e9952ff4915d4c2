package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// The entry of a new key is unverified if only an event has described its version. It has the permissions that the key
// inherited at that time. The object can state others, or have replaced a private version, or be a symlink.
//
// Invariant: a listing shows its name, the rename of a directory moves it, and the delete of its key removes it.
// Every other use fails until the gateway has read the object. See journal/decisions/imports-from-events.md.

// maxSymlinkBytes is the size of the largest object that can be a symlink.
const maxSymlinkBytes = 4095

// errUnverified makes the gateway check the name in the bucket, and repeat the request.
var errUnverified = status.Errorf(status.Unlisted, "the attributes of the file have not been read from the bucket yet")

// IsUnverified is false for a nil entry.
func (e *Entry) IsUnverified() bool { return e != nil && e.Sync.IsUnverified(e.NeedsMetadata) }

// IsUnverified is Entry.IsUnverified for an entry with s and needsMetadata.
func (s *EntrySync) IsUnverified(needsMetadata bool) bool {
	return needsMetadata && s.IsFromEvent && !s.IsUnreadable
}

// getListedKind returns the kind of an unverified entry with size, or 0 if that is unknown.
func getListedKind(size uint64) model.Kind {
	if size > 0 && size <= maxSymlinkBytes {
		return 0
	}
	return model.KindFile
}

// Verify gives e, which is from an event, the state that an import with metadata would have given it. The caller
// stores it.
func (e *Entry) Verify(metadata *Metadata) {
	(^metadata.Missing).Copy(&e.Stat.Attributes, &metadata.Attributes)
	e.Stat.Kind, e.Writer = metadata.Kind, metadata.Writer
	missing, hasSkippedPermissions := metadata.Missing&protocol.SetPermissions, metadata.Skipped != nil
	if missing != protocol.SetPermissions {
		e.Stat.PermissionSource = model.PermissionsOwn
	}
	sync := &e.Sync
	sync.HasStatedPermissions, sync.HasUnreadPredecessor = missing == 0 && !hasSkippedPermissions, hasSkippedPermissions
	e.NeedsMetadata, sync.IsFromEvent, sync.KeepsPermissions = false, false, false
	if object := metadata.Object; object != nil {
		sync.Source, e.Stat.Size, e.Extents = object, object.Size, nil
		if object.Size > 0 {
			e.Extents = model.Extents{{Length: object.Size, Revision: e.Stat.Revision, Object: object}}
		}
	}
}

package model

import "slices"

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Attributes Stat Snapshot ExtendedAttribute

// Kind is the type of an inode.
type Kind uint8

// The kinds. The content of a symlink is its target.
const (
	KindFile Kind = iota + 1
	KindDirectory
	KindSymlink
	KindFIFO
	KindSocket
)

// IsSpecial reports whether inodes of the kind have no content, and so are never exported.
func (k Kind) IsSpecial() bool { return k == KindFIFO || k == KindSocket }

// PermissionSource says where the owner, group and mode of a directory come from.
type PermissionSource uint8

// The permission sources.
const (
	// PermissionsOwn were set by a file program or are stored in the directory's marker.
	PermissionsOwn PermissionSource = iota
	// PermissionsInherited are those of an ancestor, or the gateway's defaults.
	PermissionsInherited
	// PermissionsUnknown means that the object or the marker has not been read yet. Only gateways see it.
	PermissionsUnknown
	// PermissionsUnreadable means that the store withholds the object or the marker. The mode is 0 until it is read.
	PermissionsUnreadable
)

// Attributes are the settable attributes of an inode. Times are Unix nanoseconds.
type Attributes struct {
	Mode       uint32 // permission bits, 07777
	UID        uint32
	GID        uint32
	ModifyTime int64
	AccessTime int64
}

// Stat describes one revision of an inode, without its content.
type Stat struct {
	Inode      InodeID
	Kind       Kind
	Attributes Attributes
	ChangeTime int64
	Size       uint64
	// Revision with Inode identifies immutable bytes, although an export changes their extents.
	Revision Revision
	// AppendBase is the oldest revision of which this one is a pure extension.
	AppendBase Revision
	// ImportRevision is the newest revision that came from the bucket, or 0.
	ImportRevision Revision
	// HasExtendedAttributes spares most getxattr calls a request.
	HasExtendedAttributes bool
	PermissionSource      PermissionSource
	// ExtraLinkCount is the number of names that the inode has besides its first.
	ExtraLinkCount uint8
	// ImportIndex identifies the last object write of the name, and is greater for a later one.
	ImportIndex uint64
	// CreationRevision is the revision at which a create reused the inode for a file that older handles must not reach, or
	// 0.
	CreationRevision Revision
	// UnmergeableRevision is the newest revision that is not a lock holder's write to the previous one.
	UnmergeableRevision Revision
	// FormerInode is the hard-linked inode from which an object write separated the name, or 0.
	FormerInode InodeID
	// SeparationCount is the number of names that object writes and deletes have separated from the inode.
	SeparationCount uint32
	// SquashedBaseLimit exceeds each revision that a host with root squashing can have opened for writing,
	// if the permissions have since excluded such hosts.
	SquashedBaseLimit Revision
	// RecordLockFiles has, besides zeros, files on which the writer of each revision after RecordLockBase held an
	// exclusive lock on a part.
	RecordLockFiles [4]InodeID
	RecordLockBase  Revision
	// CopyFloor is 0 unless the import of ImportRevision changed no byte. It is then the revision after the last import
	// that did.
	CopyFloor Revision
	// These two are always false. They keep the index of the later fields in stored records.
	HasUnsavedChanges     bool
	HasLongUnsavedChanges bool
	// Guards lists the lock files under which the latest revisions were saved.
	Guards Guards
	// RewriteRevision is the newest revision that is a rewrite or an import, or 0.
	RewriteRevision Revision
	// RewriteGuards is Guards for those revisions alone.
	RewriteGuards Guards
	// PendingPermissions, if set, are the owner, group and mode after a change that waits for the save of an overwrite.
	// stat shows them, and an access needs both them and Attributes. The value is replaced, never modified.
	PendingPermissions *Attributes
}

// GetShownAttributes returns Attributes with the last acknowledged owner, group and mode.
func (s *Stat) GetShownAttributes() Attributes {
	shown := s.Attributes
	if pending := s.PendingPermissions; pending != nil {
		shown.Mode, shown.UID, shown.GID = pending.Mode, pending.UID, pending.GID
	}
	return shown
}

// GetChangingImportRevision returns the revision of the last import that can have changed bytes, or 0.
func (s *Stat) GetChangingImportRevision() Revision {
	if s.CopyFloor == 0 {
		return s.ImportRevision
	}
	return s.CopyFloor - 1
}

// HasImportedBytesAfter reports whether an import that can have changed bytes follows base.
func (s *Stat) HasImportedBytesAfter(base Revision) bool {
	return base < s.ImportRevision && (s.CopyFloor == 0 || base+1 < s.CopyFloor)
}

// SharesRecordLock reports whether the writers of all revisions after base held a record lock on one of lockFiles.
func (s *Stat) SharesRecordLock(lockFiles []InodeID, base Revision) bool {
	return s.RecordLockBase <= base && slices.ContainsFunc(s.RecordLockFiles[:], func(file InodeID) bool {
		return file != 0 && slices.Contains(lockFiles, file)
	})
}

// Snapshot is one revision with its content.
type Snapshot struct {
	Stat    Stat
	Extents Extents
}

// ExtendedAttribute is one user.* attribute.
type ExtendedAttribute struct {
	Name  string
	Value []byte
}

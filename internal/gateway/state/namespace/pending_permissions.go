package namespace

import (
	"cmp"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// A change of the owner or mode of a truncated or overwritten file means the new content. Until its save the file still
// has the old bytes, so the shard keeps both sets of permissions, and an access needs both. The wait ends in two ways:
//
//   - Any revision replaces the old bytes. The change applies, except where an object write states its own.
//   - The overwrite is abandoned: it becomes a conflict copy, its host withdraws it, or its lease ends. The changes of
//     other programs apply. Those of the writer follow its content to the copy, and only restrict the file.
//
// The loss of the cluster abandons every overwrite, so an export during the wait states the result of the second way.

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple PendingPermissions

// PendingPermissions is a change of permissions that waits for the publication of an overwrite.
type PendingPermissions struct {
	Overwrite protocol.UnsavedOverwrite
	// Epoch is the lease of the handle that has the overwrite.
	Epoch      model.LeaseEpoch
	Mask       protocol.AttributeMask
	Attributes model.Attributes
	// ForeignMask is the part of Mask that other programs than the writer have set.
	ForeignMask protocol.AttributeMask
	// IsActive is false once the overwrite is abandoned, and before cluster version 5. No host then sees the change, and
	// only a save of the writer's host applies it.
	IsActive bool
}

// PermissionsWithheld is the event emitted when a file does not get the Requested permissions of an abandoned
// overwrite.
type PermissionsWithheld struct {
	Path      string
	Requested model.Attributes
}

func (e *Entry) hasActivePermissions() bool {
	return e.PendingPermissions != nil && e.PendingPermissions.IsActive
}

// hasForeignPermissions reports whether a change waits that outlasts the writer.
func (e *Entry) hasForeignPermissions() bool {
	return e.Stat.PendingPermissions != nil && e.PendingPermissions.ForeignMask != 0
}

// getExportedAttributes returns the attributes that an export of e states.
func (e *Entry) getExportedAttributes() model.Attributes {
	if e.hasForeignPermissions() {
		return e.getAbandonedAttributes()
	}
	return e.Stat.Attributes
}

// StatePendingPermissions gives stat, which describes e to its exporter, the attributes to state. It leaves
// stat.PendingPermissions set only if those have an owner who may not read the content yet.
func (e *Entry) StatePendingPermissions(stat *model.Stat) {
	stat.Attributes = e.getExportedAttributes()
	if stat.Attributes.UID == e.Stat.Attributes.UID {
		stat.PendingPermissions = nil
	}
}

// showPendingPermissions derives Stat.PendingPermissions before e is stored.
func (e *Entry) showPendingPermissions() {
	stored := e.Stat.Attributes.GetPermissions()
	shown := stored
	if e.hasActivePermissions() {
		e.PendingPermissions.applyTo(&shown, e.PendingPermissions.Mask)
	}
	if shown == stored {
		e.Stat.PendingPermissions = nil
	} else if e.Stat.PendingPermissions == nil || *e.Stat.PendingPermissions != shown {
		e.Stat.PendingPermissions = new(shown)
	}
}

func (p *PendingPermissions) applyTo(attributes *model.Attributes, mask protocol.AttributeMask) {
	if mask&(protocol.SetUID|protocol.SetGID) != 0 {
		attributes.Mode = model.ClearPrivileges(attributes.Mode)
	}
	mask.Copy(attributes, &p.Attributes)
}

// hasReplacedBytesOf reports whether overwrite has nothing left to protect in e. The host of a foreign one can have
// saved it since it has described it.
func (e *Entry) hasReplacedBytesOf(overwrite *protocol.UnsavedOverwrite) bool {
	return e.Stat.RewriteRevision > overwrite.Base || overwrite.IsForeign && e.Stat.AppendBase > overwrite.Base
}

// hasEnded reports whether p, which may be nil, says that overwrite was abandoned after its host had described it.
func (p *PendingPermissions) hasEnded(overwrite *protocol.UnsavedOverwrite) bool {
	return p != nil && !p.IsActive && p.Overwrite.ID == overwrite.ID && p.Epoch == overwrite.Epoch
}

// updatePendingPermissions precedes the application of request to e, and removes from request what must wait. The
// caller stores e.
func (e *Entry) updatePendingPermissions(txn *statemachine.Txn, request *protocol.SetAttributesRequest) {
	mask := request.Mask & protocol.SetPermissions
	if request.ClearsPrivileges { // Its mode is not that of a chmod.
		mask &^= protocol.SetMode
	}
	overwrite, pending := request.Overwrite, e.PendingPermissions
	if overwrite != nil && txn.ClusterVersion >= 5 && (e.hasReplacedBytesOf(overwrite) || pending.hasEnded(overwrite)) {
		overwrite = nil
	}
	if overwrite != nil && (pending == nil || pending.Overwrite.ID != overwrite.ID && !pending.IsActive) {
		pending = &PendingPermissions{}
	}
	if pending == nil {
		return
	}
	e.PendingPermissions = pending
	if request.ClearsPrivileges || mask&(protocol.SetUID|protocol.SetGID) != 0 {
		pending.Attributes.Mode = model.ClearPrivileges(pending.Attributes.Mode)
	}
	pending.ForeignMask &^= mask
	if overwrite == nil {
		pending.Mask &^= mask
		return
	}
	pending.Overwrite, pending.Epoch, pending.Mask = *overwrite, request.ID.Epoch, pending.Mask|mask
	if txn.ClusterVersion >= 5 {
		pending.IsActive, pending.Epoch = true, cmp.Or(overwrite.Epoch, request.ID.Epoch)
		if overwrite.IsForeign {
			pending.ForeignMask |= mask
		}
	}
	pending.Overwrite.Epoch, pending.Overwrite.IsForeign = 0, false
	mask.Copy(&pending.Attributes, &request.Attributes)
	request.Mask &^= protocol.SetUID | protocol.SetGID
	request.Attributes.Mode &= e.Stat.Attributes.Mode
}

// isSavedBy reports whether request has the changes of the overwrite of p, which may be nil. An NFS host has one
// writable handle for a revision, and a takeover loses its ID unless a commit has followed the change.
func (p *PendingPermissions) isSavedBy(txn *statemachine.Txn, request *protocol.SaveRequest) bool {
	if p == nil || request.OwnsOverwrite {
		return p != nil && p.Overwrite.ID == request.OverwriteID
	}
	return p.IsActive && p.isOfSameNFSHost(txn, request)
}

func (p *PendingPermissions) isOfSameNFSHost(reader kv.Reader, request *protocol.SaveRequest) bool {
	if p.Epoch != request.ID.Epoch || request.Append {
		return false
	}
	lease := GetLease(reader, p.Epoch)
	return lease != nil && lease.IsClaimed && request.Base >= p.Overwrite.Base
}

// FindLostOverwriteID returns the ID of the overwrite that request, which names none, saves for an NFS host, or 0.
func FindLostOverwriteID(reader kv.Reader, request *protocol.SaveRequest) uint64 {
	entry := LoadReferencedEntry(reader, request.File)
	if entry == nil || entry.PendingPermissions == nil || !entry.PendingPermissions.isOfSameNFSHost(reader, request) {
		return 0
	}
	return entry.PendingPermissions.Overwrite.ID
}

// settlePendingPermissions accompanies a new revision of e that keeps its first retainedSize bytes. It applies the
// pending change if the revision lacks the overwritten bytes. It does if it has the changes of the writer's handle, as
// isOwnSave says. An inactive change also needs isRequester to accept it. The caller stores e.
func (e *Entry) settlePendingPermissions(
	txn *statemachine.Txn, retainedSize uint64, isOwnSave bool, isRequester func(*PendingPermissions) bool,
) {
	pending := e.PendingPermissions
	if pending == nil || retainedSize > pending.Overwrite.RetainedSize && !isOwnSave {
		return
	}
	if pending.IsActive || isRequester(pending) && !e.Stat.HasImportedBytesAfter(pending.Overwrite.Base) {
		e.applyPendingPermissions(txn, pending.Mask)
	}
	e.PendingPermissions = nil
}

func (e *Entry) applyPendingPermissions(txn *statemachine.Txn, mask protocol.AttributeMask) {
	if mask == 0 {
		return
	}
	e.PendingPermissions.applyTo(&e.Stat.Attributes, mask)
	e.recordChown(txn, mask)
	e.recordPermissionChange(txn, &protocol.SetAttributesRequest{Mask: mask})
	e.Stat.PermissionSource = model.PermissionsOwn
}

// SettleImportedPermissions follows the storing of an import in e. The pending change applies as one that follows the
// import, except for the permissions in supersededMask.
func (e *Entry) SettleImportedPermissions(
	txn *statemachine.Txn, directory *Directory, supersededMask protocol.AttributeMask,
) {
	if !e.hasActivePermissions() {
		return
	}
	pending, previous := e.PendingPermissions, e.Stat.Attributes
	pending.Mask, pending.ForeignMask = pending.Mask&^supersededMask, pending.ForeignMask&^supersededMask
	if e.Stat.HasImportedBytesAfter(pending.Overwrite.Base) && !e.NeedsMetadata {
		e.applyPendingPermissions(txn, pending.Mask)
		e.PendingPermissions = nil
	}
	e.storePermissions(txn, directory, previous, BucketAuthor)
}

// getAbandonedAttributes returns those that e has if the overwrite of its active change is never published.
func (e *Entry) getAbandonedAttributes() model.Attributes {
	attributes, requested := e.Stat.Attributes, e.Stat.GetShownAttributes()
	e.PendingPermissions.applyTo(&attributes, e.PendingPermissions.ForeignMask)
	if attributes.GID != requested.GID { // The former group has lost its rights.
		attributes.RestrictMode(requested)
	}
	return attributes
}

// abandonPendingPermissions ends the wait for the overwrite of e, and stores e. The writer's change stays inactive,
// because a host that has held no lock can still save under its next lease.
func (e *Entry) abandonPendingPermissions(txn *statemachine.Txn, host string) {
	pending, previous, requested := e.PendingPermissions, e.Stat.Attributes, e.Stat.GetShownAttributes()
	directory, stored, abandoned := LoadParent(txn, e), &e.Stat.Attributes, e.getAbandonedAttributes()
	e.applyPendingPermissions(txn, pending.ForeignMask)
	pending.Mask, pending.ForeignMask, pending.IsActive = pending.Mask&^pending.ForeignMask, 0, false
	if stored.Mode != abandoned.Mode {
		pending.Mask, pending.Attributes.Mode, stored.Mode = pending.Mask|protocol.SetMode, requested.Mode, abandoned.Mode
	}
	if *stored != requested {
		txn.Emit(PermissionsWithheld{directory.Prefix + e.location.Name, requested})
	}
	e.storePermissions(txn, directory, previous, Author{host: host})
}

// storePermissions stores e, and schedules an export if that would state other attributes than previous.
func (e *Entry) storePermissions(
	txn *statemachine.Txn, directory *Directory, previous model.Attributes, writer Author,
) {
	e.showPendingPermissions()
	if previous == e.getExportedAttributes() {
		e.Stat.ChangeTime = txn.Time
		putInode(txn, e)
		return
	}
	e.restrictSuperseded(txn, protocol.SetPermissions)
	CommitChange(txn, directory, e, writer)
}

// withdrawOverwrite abandons the overwrite that command names, if any. entry may be nil. If no change waits yet, one
// can be on its way, so entry keeps the ID for hasEnded.
func withdrawOverwrite(txn *statemachine.Txn, entry *Entry, command *SaveCommand) {
	request := &command.Request
	switch {
	case entry == nil || !request.OwnsOverwrite || txn.ClusterVersion < 5:
	case entry.hasActivePermissions():
		if entry.PendingPermissions.isSavedBy(txn, request) {
			entry.abandonPendingPermissions(txn, command.Origin.Host)
		}
	case entry.PendingPermissions == nil || entry.PendingPermissions.Mask == 0:
		entry.PendingPermissions = &PendingPermissions{
			Overwrite: protocol.UnsavedOverwrite{ID: request.OverwriteID}, Epoch: request.ID.Epoch,
		}
		putInode(txn, entry)
	}
}

// abandonRetiredOverwrite abandons the overwrite of the entry at location if its lease has been retired.
func abandonRetiredOverwrite(txn *statemachine.Txn, location model.Location) {
	entry := LoadEntry(txn, location)
	if entry == nil || entry.State != EntryLive || !entry.hasActivePermissions() {
		return
	}
	if epoch := entry.PendingPermissions.Epoch; GetLease(txn, epoch) == nil && wasRegistered(txn, epoch) {
		entry.abandonPendingPermissions(txn, findLeaseHost(txn, epoch))
	}
}

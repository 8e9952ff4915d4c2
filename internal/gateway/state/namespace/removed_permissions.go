package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// A handle knows the permissions that its file had at the open, and another host can have narrowed them since.
// See journal/bugs/conflict-copy-of-removed-file.md.

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple LastPermissions Chown

// Chown is the owner that a file program has given a file at Revision. An import can state another one, which must not
// get the unsaved writes of a handle.
type Chown struct {
	Revision model.Revision
	UID      uint32
}

// recordChown follows the application of the attributes in mask to e.
func (e *Entry) recordChown(txn *statemachine.Txn, mask protocol.AttributeMask) {
	if mask&protocol.SetUID != 0 && e.Stat.Kind == model.KindFile && !e.Unsaved && txn.ClusterVersion >= 5 {
		e.LastChown = &Chown{e.Stat.Revision, e.Stat.Attributes.UID}
	}
}

// LastPermissions are those of a file when it left its name, and the Stat.ImportRevision that it had then.
type LastPermissions struct {
	Attributes     model.Attributes
	ImportRevision model.Revision
	// KeyHash is that of the key that the file had, if another user than root could write the file, and otherwise 0.
	KeyHash uint64
	// Chown is the Entry.LastChown.
	Chown *Chown
}

// makeLastPermissionsKey returns a key among the forwarding records, with which it is reclaimed.
func makeLastPermissionsKey(generation uint64, inode model.InodeID) []byte {
	return append(kv.MakeKey(tableForward, generation, uint64(inode)), "\x00mode"...)
}

func (e *Entry) getLastPermissions() *LastPermissions {
	last := &LastPermissions{
		Attributes: e.Stat.Attributes.GetPermissions(), ImportRevision: e.Stat.ImportRevision, Chown: e.LastChown,
	}
	if e.Stat.PendingPermissions != nil {
		last.Attributes.RestrictMode(*e.Stat.PendingPermissions)
	}
	return last
}

// recordLastPermissions runs when e leaves its name.
func (e *Entry) recordLastPermissions(txn *statemachine.Txn) {
	if e.Stat.Kind == model.KindFile && e.location.Name != "" && (!e.NeedsMetadata || e.Sync.KeepsPermissions) &&
		txn.ClusterVersion >= 3 {
		last := e.getLastPermissions()
		if e.hasActivePermissions() { // The overwrite is abandoned.
			last.Attributes = e.getAbandonedAttributes().GetPermissions()
		}
		last.KeyHash = e.hashWritableKey(txn)
		kv.SetRecord(txn, makeLastPermissionsKey(GetGeneration(txn), e.Stat.Inode), last)
	}
}

// findLastPermissions returns the present permissions of file, those that it had at its removal, or nil. winner is its
// entry, or nil.
func findLastPermissions(txn *statemachine.Txn, file model.FileRef, winner *Entry) *LastPermissions {
	if winner != nil {
		return winner.getLastPermissions()
	}
	if hidden := getEntryRecord(txn, file.Location); hidden != nil && hidden.Stat.Inode == file.Inode {
		last := hidden.getLastPermissions()
		last.KeyHash = hidden.hashWritableKey(txn)
		return last
	}
	current := GetGeneration(txn)
	for _, generation := range []uint64{current, current - 1} {
		if last := kv.GetRecord[LastPermissions](txn, makeLastPermissionsKey(generation, file.Inode)); last != nil {
			return last
		}
	}
	return nil
}

// restrictSavedCopy changes attributes, which request gives its conflict copy, so that they grant no group or other
// user more than the file last did.
func restrictSavedCopy(
	txn *statemachine.Txn, attributes *model.Attributes, request *protocol.SaveRequest, winner *Entry,
) {
	if txn.ClusterVersion < 3 {
		return
	}
	limit := &Entry{}
	last := findLastPermissions(txn, request.File, winner)
	if last != nil {
		if last.ImportRevision <= request.Base { // Only a chown can have changed these.
			owner := last.Attributes
			if winner != nil && winner.PendingPermissions.isSavedBy(txn, request) {
				owner = winner.Stat.GetShownAttributes()
			}
			((protocol.SetUID | protocol.SetGID) &^ request.Mask).Copy(attributes, &owner)
		} else if last.Chown != nil && last.Chown.Revision >= request.Base && request.Mask&protocol.SetUID == 0 {
			attributes.UID = last.Chown.UID
		}
		limit.Stat.Attributes = last.Attributes
	}
	switch limitMode := &limit.Stat.Attributes.Mode; {
	case txn.ClusterVersion >= 5 && winner == nil && wasRenamed(txn, request.File.Inode):
		*limitMode = 0 // Neither its present mode nor the directories that now protect it are known here.
	case txn.ClusterVersion < 5 && attributes.GID != limit.Stat.Attributes.GID && request.Mask&protocol.SetGID == 0:
		*limitMode &= *limitMode&0o7<<3 | 0o7 // The copy's group has only the rights of other users.
	}
	attributes.Mode = restrictCopyMode(txn, *attributes, limit)
}

func wasRenamed(reader kv.Reader, inode model.InodeID) bool {
	forward, _ := getForward(reader, inode)
	return forward.RemovalReason == RemovalRenamed
}

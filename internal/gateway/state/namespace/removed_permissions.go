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
//msgp:vartuple LastPermissions

// LastPermissions are those of a file when it left its name, and the Stat.ImportRevision that it had then.
type LastPermissions struct {
	Attributes     model.Attributes
	ImportRevision model.Revision
	// KeyHash is that of the key that the file had, if another user than root could write the file, and otherwise 0.
	KeyHash uint64
}

// makeLastPermissionsKey returns a key among the forwarding records, with which it is reclaimed.
func makeLastPermissionsKey(generation uint64, inode model.InodeID) []byte {
	return append(kv.MakeKey(tableForward, generation, uint64(inode)), "\x00mode"...)
}

func (e *Entry) getLastPermissions() *LastPermissions {
	return &LastPermissions{Attributes: e.Stat.Attributes.GetPermissions(), ImportRevision: e.Stat.ImportRevision}
}

// recordLastPermissions runs when e leaves its name.
func (e *Entry) recordLastPermissions(txn *statemachine.Txn) {
	if e.Stat.Kind == model.KindFile && e.location.Name != "" && (!e.NeedsMetadata || e.Sync.KeepsPermissions) &&
		txn.ClusterVersion >= 3 {
		last := e.getLastPermissions()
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
	var sharedMode uint32
	if last := findLastPermissions(txn, request.File, winner); last != nil {
		if last.ImportRevision <= request.Base { // Only a chown can have changed these.
			((protocol.SetUID | protocol.SetGID) &^ request.Mask).Copy(attributes, &last.Attributes)
		}
		if sharedMode = last.Attributes.Mode; attributes.GID != last.Attributes.GID && request.Mask&protocol.SetGID == 0 {
			sharedMode &= sharedMode&0o7<<3 | 0o7 // The copy's group has only the rights of other users.
		}
	}
	attributes.Mode = restrictCopyMode(txn, attributes.Mode, &Entry{
		Stat: model.Stat{Attributes: model.Attributes{Mode: sharedMode}},
	})
}

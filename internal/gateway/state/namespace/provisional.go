package namespace

import (
	"cmp"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// A created file that was never saved is suspended when its creator's lease ends: the name becomes
// free, but the inode stays there as a hidden entry. The next create or save resumes it, so the
// handles and locks of a host that was only paused still refer to the file at that name.

const (
	tableSuspended = 0x5c // time, inode: model.Location
	// suspensionLifetime is the least time for which a suspended entry is kept. A later save makes a conflict copy.
	suspensionLifetime = 24 * time.Hour
)

func recordProvisional(txn *statemachine.Txn, entry *Entry, request *protocol.SaveRequest) {
	if entry.Stat.Kind == model.KindFile && entry.Stat.Revision == request.Base {
		entry.Provisional = &Provisional{
			Epoch: request.ID.Epoch, Publish: true, Retained: request.Retained, Size: request.Size, Time: txn.Time,
			Resumable: true, MayStayOpen: request.MayStayOpen, User: request.User, HasExclusiveName: request.HasExclusiveName,
		}
		if request.Retained < entry.Stat.Size && txn.ClusterVersion >= 4 {
			entry.Provisional.LastRead = &request.LastRead
		}
		PutEntry(txn, entry)
	}
}

// listLeaseDependentLocations returns the names that have a Provisional or active PendingPermissions.
func listLeaseDependentLocations(reader kv.Reader) (locations []model.Location) {
	kv.ScanPrefix(reader, []byte{tableProvisionalIndex}, func(key, _ []byte) bool {
		locations = append(locations, parseLocationKey(key))
		return true
	})
	return locations
}

func listProvisionalEntries(reader kv.Reader, epoch model.LeaseEpoch) (entries []*Entry) {
	for _, location := range listLeaseDependentLocations(reader) {
		if entry := LoadEntry(reader, location); entry.Provisional != nil && entry.Provisional.Epoch == epoch {
			entries = append(entries, entry)
		}
	}
	return entries
}

// isExclusiveName reports whether e is a never-saved file that was created with O_EXCL.
func (e *Entry) isExclusiveName() bool { return e.Provisional != nil && !e.Provisional.Resumable }

// settleProvisional publishes or discards the Provisional of a stored entry if its lease has ended.
func settleProvisional(txn *statemachine.Txn, entry *Entry) {
	provisional := entry.Provisional
	if provisional == nil || entry.State != EntryLive || !wasRegistered(txn, provisional.Epoch) {
		return
	}
	isReleased := GetLease(txn, provisional.Epoch) == nil
	switch lease := cmp.Or(findLease(txn, provisional.Epoch), &LeaseRecord{}); {
	case !isReleased && (!lease.Fenced || lease.HasDeadlines):
		// Other shards can have its locks, or still accept its writes. Cluster version 1 did not wait for them.
	case provisional.MayStayOpen && lease.HeldLock, provisional.HasExclusiveName && lease.HeldName:
		discardProvisional(txn, LoadParent(txn, entry), entry)
	default:
		applyProvisional(txn, entry, lease.Host)
	}
}

func applyProvisional(txn *statemachine.Txn, entry *Entry, host string) {
	provisional, directory := entry.Provisional, LoadParent(txn, entry)
	if !provisional.Publish {
		discardProvisional(txn, directory, entry)
		return
	}
	if provisional.LastRead != nil {
		preserveFileContent(txn, directory, entry, classifyTruncation(provisional.Size), *provisional.LastRead)
	}
	entry.settlePendingPermissions(txn, provisional.Retained, false, func(pending *PendingPermissions) bool {
		return pending.Epoch == provisional.Epoch && pending.Overwrite.Base == entry.Stat.Revision
	})
	addRevision(txn, entry, provisional.Retained, nil, provisional.Size)
	recordTruncation(txn, entry)
	entry.Stat.Attributes.ModifyTime = txn.Time
	CommitChange(txn, directory, entry, Author{host, provisional.User})
}

func discardProvisional(txn *statemachine.Txn, directory *Directory, entry *Entry) {
	switch {
	case !entry.Unsaved:
		entry.Provisional = nil
		PutEntry(txn, entry)
	case entry.Provisional.Resumable:
		suspendEntry(txn, directory, entry)
	default:
		unlinkEntry(txn, directory, entry, 0, 0)
		putForward(txn, entry.Stat.Inode, &Forward{RemovalReason: RemovalDeleted}) // No program asked for this removal.
		entry.Unsaved = false
		DropDeletedEntry(txn, entry)
	}
}

// isSuspended is false for a nil entry.
func (e *Entry) isSuspended() bool { return e != nil && e.State == EntryHidden && e.Unsaved }

func suspendEntry(txn *statemachine.Txn, directory *Directory, entry *Entry) {
	reclaimSuspendedEntries(txn)
	onEntryUnlinked(txn, directory, entry, byUnlink)
	entry.State, entry.Conflict, entry.Provisional, entry.Sync = EntryHidden, nil, nil, EntrySync{}
	PutEntry(txn, entry)
	TouchDirectory(txn, directory, entry)
	kv.SetRecord(txn, kv.MakeKey(tableSuspended, uint64(txn.Time), uint64(entry.Stat.Inode)), &entry.location)
}

// resumeEntry makes file visible again if it is suspended, as a file that epoch has created.
func resumeEntry(
	txn *statemachine.Txn, file model.FileRef, epoch model.LeaseEpoch,
) (resumed resolution, isResumed bool) {
	entry := LoadEntry(txn, file.Location)
	if !entry.isSuspended() || entry.Stat.Inode != file.Inode {
		return resumed, false
	}
	directory := LoadParent(txn, entry)
	entry.State, entry.Provisional = EntryLive, &Provisional{Epoch: epoch, Resumable: true}
	inheritObjectMetadata(txn, entry, Author{}) // A suspension is no Vacancy.
	PutEntry(txn, entry)
	TouchDirectory(txn, directory, entry)
	return resolution{entry: entry, directory: directory}, true
}

func reclaimSuspendedEntries(txn *statemachine.Txn) {
	var keys []string
	end := kv.MakeKey(tableSuspended, uint64(max(0, txn.Time-int64(suspensionLifetime))))
	txn.Scan([]byte{tableSuspended}, end, func(key, _ []byte) bool {
		keys = append(keys, string(key))
		return len(keys) < reclaimBatchSize
	})
	for _, key := range keys {
		if entry := LoadEntry(txn, *kv.GetRecord[model.Location](txn, []byte(key))); entry.isSuspended() {
			entry.Unsaved = false
			DropDeletedEntry(txn, entry)
		}
		txn.Delete([]byte(key))
	}
}

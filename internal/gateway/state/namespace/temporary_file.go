package namespace

import (
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
)

// A file that a program renames over a name is that name's temporary file from its creation (Entry.Began) until
// temporaryFileLifetime after its last save (Entry.SaveTime). An object write of that interval has certainly raced with
// it.

const temporaryFileLifetime = 10 * time.Second

// writeOrder relates an object write to the source of a rename or a link. Unless another is proven, they overlap.
type writeOrder uint8

const (
	writePrecedesSource writeOrder = iota
	writeOverlapsSource
	writeFollowsSource
	// writeIsSource means that the source has the content of the write.
	writeIsSource
)

// orderSource relates write, which may be nil, to source. rename is nil if no gateway can be asked to compare the
// clocks of two shards. Otherwise the result can be the pair that needs WritePair.OrderByAge first.
func orderSource(
	txn *statemachine.Txn, source *Entry, write *ObjectWrite, rename *RenameCommand,
) (writeOrder, *WritePair) {
	if write == nil {
		return writePrecedesSource, nil
	}
	imported := source.getImportStamp()
	isOwnImport := imported != nil && write.Stamp.Inode != 0 && *imported == write.Stamp
	switch {
	case isOwnImport && source.Stat.Revision == source.Stat.ImportRevision,
		source.Began == nil && write.Object != nil && source.Sync.RefersTo(write.Object.Key, write.Object.Version):
		return writeIsSource, nil
	case source.Began == nil, isOwnImport, precedesWithoutRounds(txn, &write.Stamp, source.Began),
		source.Conflict != nil: // To rename a conflict copy is to resolve it.
		return writePrecedesSource, nil
	case rename != nil && rename.Request.EarlierImport.Inode == source.Stat.Inode &&
		rename.Request.EarlierImport.ImportIndex == write.Stamp.Index:
		return writePrecedesSource, nil
	}
	creation := WritePair{Object: write.Stamp, File: *source.Began}
	creation.Object.Age = max(write.Stamp.Age, write.Stamp.MinAge)
	isWriteOlder, isKnown := creation.OrderLogically()
	if !isKnown {
		isWriteOlder, isKnown = findAnswer(rename, creation)
	}
	switch {
	case !isKnown:
		return writeOverlapsSource, &creation
	case isWriteOlder:
		return writePrecedesSource, nil
	case source.Unsaved:
		return writeOverlapsSource, nil
	}
	expiry := MakeExpiryPair(source.SaveTime, &write.Stamp)
	isExpired, isKnown := expiry.OrderOnShard()
	if !isKnown {
		isExpired, isKnown = findAnswer(rename, expiry)
	}
	switch {
	case !isKnown:
		return writeOverlapsSource, &expiry
	case isExpired:
		return writeFollowsSource, nil
	}
	return writeOverlapsSource, nil
}

// findAnswer returns the result of pair.OrderByAge that rename has brought. Imports can change the pair at each
// attempt, so after two other answers, or if rename is nil, the order counts as unproven.
func findAnswer(rename *RenameCommand, pair WritePair) (isObjectOlder, isKnown bool) {
	if rename == nil {
		return false, true
	}
	latest := rename.Origin.Order
	for order := latest; order != nil; order = order.Previous {
		if order.Pair == pair {
			return order.IsObjectOlder, true
		}
	}
	return false, latest != nil && latest.Previous != nil
}

// MakeExpiryPair returns the pair whose Object is the end of a temporary file with saveTime, and whose File is the
// earliest time of the object write with imported. A nil saveTime precedes every term, as a save of cluster version 3
// does.
func MakeExpiryPair(saveTime *model.ShardTime, imported *Stamp) WritePair {
	pair := WritePair{
		Object: Stamp{Shard: imported.Shard, Age: -temporaryFileLifetime},
		File:   Stamp{Shard: imported.Shard, Term: imported.Term, Uptime: imported.Uptime, Age: imported.MaxAge},
	}
	if saveTime != nil {
		pair.Object.Shard, pair.Object.Term, pair.Object.Uptime = saveTime.Shard, saveTime.Term, saveTime.Uptime
	}
	return pair
}

// OrderOnShard is OrderByAge for a result of MakeExpiryPair. isKnown is false if that needs readings of the clocks.
func (p *WritePair) OrderOnShard() (isObjectOlder, isKnown bool) {
	object, file := &p.Object, &p.File
	if object.Shard != file.Shard || object.Term < file.Term {
		return false, false
	}
	return object.Term == file.Term && object.Uptime-int64(object.Age) < file.Uptime-int64(file.Age), true
}

// precedesLogically reports whether the stamps alone prove that imported preceded start, which may be nil.
func precedesLogically(imported, start *Stamp) bool {
	if start == nil {
		return false
	}
	isOlder, _ := (&WritePair{Object: *imported, File: *start}).OrderLogically()
	return isOlder
}

// stampSave records that the content of e has changed now.
func (e *Entry) stampSave(txn *statemachine.Txn) {
	e.SaveTime = &model.ShardTime{Shard: txn.Shard, Term: txn.Term, Uptime: txn.Uptime}
}

// StampImportDelay records how long before its import request, whose content e has, can have been written.
func (e *Entry) StampImportDelay(txn *statemachine.Txn, request *keytable.Import) {
	if e.Imported == nil || txn.ClusterVersion < 4 { // An older log has answers that must equal its stamps.
		return
	}
	e.Imported.MaxAge = maxUploadDuration
	if request.StoreTime != 0 { // That errs on the early side, by up to the resolution.
		e.Imported.MaxAge = max(0, time.Duration(request.StoreTime-request.WriteTime)+WriteTimeResolution)
	}
	if request.StoreTime != 0 && txn.ClusterVersion >= 5 {
		e.Imported.MinAge = measureObjectAge(txn, request)
	}
}

// AddOrder answers a Result.Unordered. It keeps the previous answer, since a rename can need two.
func (o *Origin) AddOrder(order *WriteOrder) {
	if o.Order != nil && order != nil {
		order.Previous = &WriteOrder{Pair: o.Order.Pair, IsObjectOlder: o.Order.IsObjectOlder}
	}
	o.Order = order
}

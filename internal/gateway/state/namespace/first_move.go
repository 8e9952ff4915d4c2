package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
)

// A program can also make a temporary file by renaming or linking an object. Entry.FirstMove is that time.

// stampFirstMove runs when a file program gives e another name.
func (e *Entry) stampFirstMove(txn *statemachine.Txn) {
	if e.Began == nil && e.FirstMove == nil && txn.ClusterVersion >= 3 && HasRounds(txn) {
		e.FirstMove = makeStamp(txn)
	}
}

// needsMoveOrder reports whether write must be kept unless it preceded e.FirstMove. read is that of the renaming process.
func (e *Entry) needsMoveOrder(write *ObjectWrite, read protocol.LastRead) bool {
	return e.FirstMove != nil && e.canDropUnseen(write, read)
}

// lacksOrder reports whether write must be kept because e can be a temporary file whose creation a recovery has forgotten.
func (e *Entry) lacksOrder(write *ObjectWrite, read protocol.LastRead) bool {
	return e.Writer != keytable.WriterObjectClient && e.canDropUnseen(write, read)
}

// canDropUnseen reports whether write has bytes of an object client that neither e nor the process with read has had.
func (e *Entry) canDropUnseen(write *ObjectWrite, read protocol.LastRead) bool {
	if e.Conflict != nil || write.IsExport || write.Object == nil || read.Exists && !write.followsRead(read) {
		return false
	}
	imported := e.getImportStamp()
	return imported == nil || *imported != write.Stamp
}

// AddOrder answers a Result.Unordered. It keeps the previous answer, since a rename can need two.
func (o *Origin) AddOrder(order *WriteOrder) {
	if o.Order != nil && order != nil {
		order.Previous = &WriteOrder{Pair: o.Order.Pair, IsObjectOlder: o.Order.IsObjectOlder}
	}
	o.Order = order
}

// orderPair reports whether the object write of pair is the older one. isKnown is false if r must ask for a WriteOrder.
func (r *PendingRename) orderPair(pair WritePair) (isObjectOlder, isKnown bool) {
	if isObjectOlder, isKnown = pair.OrderLogically(); isKnown {
		return isObjectOlder, true
	}
	latest := r.Command.Origin.Order
	for order := latest; order != nil; order = order.Previous {
		if order.Pair == pair {
			return order.IsObjectOlder, true
		}
	}
	// Imports can change the pair at each attempt, so the number of questions is bounded.
	return false, latest != nil && (r.Entry.FirstMove == nil || latest.Previous != nil)
}

package namespace

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
)

// A released version can be the only content of a document in the bucket: its inode was replaced, or has missed the
// export. That version is a predecessor of the inode that has the newer content. A message follows renames and
// replacements to that inode, whose entry keeps the predecessor until it is exported or leaves. See
// journal/bugs/missing-replacement.md.

const (
	// maxPredecessorCount bounds Entry.Predecessors.
	maxPredecessorCount = 8
	// maxPredecessorForwardCount ends a cycle of outdated forwarding records.
	maxPredecessorForwardCount = 64
)

var predecessorSent = statemachine.NewMessage[PredecessorTransfer](466, "namespace.predecessor_sent")

// AwaitSuccessor completes release, which releases a version of file that has size bytes.
func AwaitSuccessor(txn *statemachine.Txn, release *keytable.Notice, file model.FileRef, size uint64) {
	if release.AwaitsSuccessor = size > 0 && txn.ClusterVersion >= 3; release.AwaitsSuccessor {
		sendPredecessor(txn, &PredecessorTransfer{
			File: file, Predecessor: Predecessor{Key: release.Key, Version: release.Released},
		})
	}
}

func sendPredecessor(txn *statemachine.Txn, transfer *PredecessorTransfer) {
	predecessorSent.Send(txn, transfer.File.Location.Directory.Home(), transfer)
}

func receivePredecessor(txn *statemachine.Txn, transfer *PredecessorTransfer) {
	if entry := LoadReferencedEntry(txn, transfer.File); entry != nil {
		transfer.Predecessor.Revision = entry.Stat.Revision
		entry.Predecessors = append(entry.Predecessors, transfer.Predecessor)
		PutEntry(txn, entry)
		return
	}
	forward, _ := getForward(txn, transfer.File.Inode)
	switch transfer.ForwardCount++; {
	case transfer.ForwardCount > maxPredecessorForwardCount:
		endPredecessor(txn, transfer.Predecessor)
	case forward.RemovalReason == RemovalRenamed:
		transfer.File.Location = forward.Location
		sendPredecessor(txn, transfer)
	case forward.ReplacerLocation != nil:
		transfer.File = model.FileRef{Location: *forward.ReplacerLocation, Inode: forward.Replacer}
		sendPredecessor(txn, transfer)
	default:
		endPredecessor(txn, transfer.Predecessor)
	}
}

func endPredecessor(txn *statemachine.Txn, predecessor Predecessor) {
	keytable.SendNotices(txn, keytable.Notice{Key: predecessor.Key, Succeeded: predecessor.Version})
}

// endExportedPredecessors runs before e is stored. It also ends those of an entry that has no export to wait for.
func (e *Entry) endExportedPredecessors(txn *statemachine.Txn) {
	var remaining []Predecessor
	for index, predecessor := range e.Predecessors {
		isExported := e.Sync.Source != nil && e.Sync.Revision >= predecessor.Revision
		if isExported || index >= maxPredecessorCount || !e.IsVisible() || e.IsDirectory() || e.Stat.Kind.IsSpecial() {
			endPredecessor(txn, predecessor)
		} else {
			remaining = append(remaining, predecessor)
		}
	}
	e.Predecessors = remaining
}

// forwardPredecessors runs when the record of e is deleted. Its messages apply after the forwarding record is stored.
func (e *Entry) forwardPredecessors(txn *statemachine.Txn) {
	for _, predecessor := range e.Predecessors {
		sendPredecessor(txn, &PredecessorTransfer{File: e.GetRef(), Predecessor: predecessor})
	}
	e.Predecessors = nil
}

// HasPredecessor reports whether predecessors has version of key.
func HasPredecessor(predecessors []Predecessor, key string, version model.VersionID) bool {
	return slices.ContainsFunc(predecessors, func(predecessor Predecessor) bool {
		return predecessor.Key == key && predecessor.Version == version
	})
}

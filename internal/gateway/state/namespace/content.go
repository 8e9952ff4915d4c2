package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// setExtents replaces the extents of entry and updates the reference counts of their chunks.
func setExtents(txn *statemachine.Txn, entry *Entry, extents model.Extents) {
	for _, ref := range subtractChunks(extents, entry.Extents) {
		chunkref.Retain(txn, ref)
	}
	for _, ref := range subtractChunks(entry.Extents, extents) {
		chunkref.Release(txn, ref)
	}
	if txn.ClusterVersion >= 3 {
		entry.recordMovedObject(txn, extents)
	}
	entry.Extents = extents
}

// subtractChunks returns the distinct chunks of list that excluded lacks, in the order of list.
func subtractChunks(list, excluded model.Extents) []chunkref.Ref {
	seen := map[chunkref.ID]bool{}
	for index := range excluded {
		if chunk := excluded[index].Chunk; chunk != nil {
			seen[chunk.ID] = true
		}
	}
	var refs []chunkref.Ref
	for index := range list {
		if chunk := list[index].Chunk; chunk != nil && !seen[chunk.ID] {
			seen[chunk.ID] = true
			refs = append(refs, *chunk)
		}
	}
	return refs
}

func checkChunks(txn *statemachine.Txn, extents model.Extents) error {
	for _, ref := range subtractChunks(extents, nil) {
		if err := chunkref.Check(txn, ref); err != nil {
			return err
		}
	}
	return nil
}

// addRevision makes a new revision: the first retained bytes of the current one, overlaid with
// writes and extended to size. It takes ownership of writes. No older save can merge with it.
func addRevision(txn *statemachine.Txn, entry *Entry, retained uint64, writes model.Extents, size uint64) {
	stat := &entry.Stat
	hasImportedBytes := entry.IsEditOfImport ||
		stat.ImportRevision > 0 && stat.Revision == stat.ImportRevision && entry.Began == nil
	entry.IsEditOfImport = txn.ClusterVersion >= 3 && hasImportedBytes && countBytes(writes.Clip(0, retained)) < retained
	if !entry.IsEditOfImport {
		entry.MovedImport = nil
	}
	stat.Revision++
	entry.stampSave(txn)
	for index := range writes {
		writes[index].Revision = stat.Revision
	}
	if retained < stat.Size || len(writes) > 0 && writes[0].Offset < stat.Size {
		stat.AppendBase = stat.Revision
	}
	setExtents(txn, entry, entry.Extents.Clip(0, retained).Overlay(writes))
	stat.Size = size
	entry.Unsaved, entry.Provisional = false, nil
	entry.MergeFloor, entry.Written, stat.UnmergeableRevision = stat.Revision, nil, stat.Revision
	clear(stat.RecordLockFiles[:])
	stat.RecordLockBase = 0
	resetGuards(stat, retained == 0)
}

func countBytes(extents model.Extents) (byteCount uint64) {
	for index := range extents {
		byteCount += extents[index].Length
	}
	return byteCount
}

// AddImportedRevision replaces the content of e with object, and makes a hidden entry visible.
func (e *Entry) AddImportedRevision(txn *statemachine.Txn, object *model.ObjectRef) {
	var extents model.Extents
	if object.Size > 0 {
		extents = model.Extents{{Length: object.Size, Object: object}}
	}
	addRevision(txn, e, 0, extents, object.Size)
	e.Stat.AppendBase, e.Stat.ImportRevision, e.Stat.ChangeTime = e.Stat.Revision, e.Stat.Revision, txn.Time
	e.State, e.Stat.CopyFloor = EntryLive, 0
	e.stampImport(txn)
}

// ReferToExport makes every extent that has not changed since revision refer to object, which holds
// that revision. So a file that is written continuously still sheds its chunks and inline bytes.
func (e *Entry) ReferToExport(txn *statemachine.Txn, revision model.Revision, object *model.ObjectRef) {
	var extents model.Extents
	for _, extent := range e.Extents {
		last := len(extents) - 1
		switch {
		case extent.Revision > revision:
			extents = append(extents, extent)
		case last >= 0 && extents[last].Object == object:
			// A hole between two unchanged extents is unchanged too, so the object has its zeros.
			extents[last].Length = extent.End() - extents[last].Offset
		default:
			extents = append(extents, model.Extent{
				Offset: extent.Offset, Length: extent.Length, Revision: revision, Object: object, SourceOffset: extent.Offset,
			})
		}
	}
	setExtents(txn, e, extents)
}

package namespace

import (
	"cmp"
	"math"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// Saves keep the object metadata of a file, so all revisions between two imports inherit from the same versions. A
// conflict copy needs those of its base, which the import or the removal that it has lost to would otherwise have
// discarded.

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple FormerOrigins FormerOriginsList

// maxFormerOriginsCount bounds the length of Entry.FormerOrigins.
const maxFormerOriginsCount = 4

// FormerOrigins has the versions whose metadata the revisions from First to Last of an inode had.
type FormerOrigins struct {
	Objects     []model.ObjectRef
	First, Last model.Revision
	// IsSaved means that a handle of one of those revisions can lack a protocol.SaveRequest.BaseObject.
	IsSaved bool
	// Import is the last object write of the name at that time, or nil.
	Import *Stamp
}

// FormerOriginsList is what remains of Entry.FormerOrigins after a removal.
type FormerOriginsList struct{ Elements []FormerOrigins }

func makeFormerOriginsKey(generation uint64, inode model.InodeID) []byte {
	return append(kv.MakeKey(tableForward, generation, uint64(inode)), "\x00origins"...)
}

// RecordOrigins runs before an import replaces the content of e, which is in directory. The caller stores it.
func (e *Entry) RecordOrigins(txn *statemachine.Txn, directory *Directory) {
	if e.Stat.Kind != model.KindFile || e.Unsaved || txn.ClusterVersion < 3 {
		return
	}
	latest := FormerOrigins{
		Objects: selectVersionsOfKey(e.Sync.listOrigins(), directory.GetKey(e.location.Name, model.KindFile)),
		First:   max(e.Stat.ImportRevision, e.Stat.CreationRevision), Last: e.Stat.Revision,
		IsSaved: e.Stat.Revision > e.Stat.ImportRevision || e.Stat.Size == 0,
	}
	if write := e.getObjectWrite(); write != nil {
		latest.Import = &write.Stamp
	}
	saved := e.listSavedOrigins()
	e.FormerOrigins = append([]FormerOrigins{latest}, saved[:min(len(saved), maxFormerOriginsCount-1)]...)
}

// RecordRemovedOrigins is RecordOrigins before the removal of e. The record lasts as long as a Forward.
func (e *Entry) RecordRemovedOrigins(txn *statemachine.Txn, directory *Directory) {
	e.RecordOrigins(txn, directory)
	// A reply replaces the extents of a small file with their bytes, so its handles do not know the version.
	if len(e.FormerOrigins) > 0 && e.Stat.Size <= model.MaxInlineBytes && txn.ClusterVersion >= 4 {
		e.FormerOrigins[0].IsSaved = true
	}
	if saved := e.listSavedOrigins(); slices.ContainsFunc(saved, func(origins FormerOrigins) bool {
		return len(origins.Objects) > 0
	}) {
		kv.SetRecord(txn, makeFormerOriginsKey(GetGeneration(txn), e.Stat.Inode), &FormerOriginsList{saved})
	}
}

// renewRemovedOrigins makes objects the origins of each revision of the removed inode, for another generation. After a
// rewrite, the handles of that inode no longer refer to any version.
func renewRemovedOrigins(txn *statemachine.Txn, inode model.InodeID, objects []model.ObjectRef) {
	if len(objects) == 0 {
		return
	}
	key := makeFormerOriginsKey(GetGeneration(txn), inode)
	list := cmp.Or(kv.GetRecord[FormerOriginsList](txn, key), &FormerOriginsList{})
	if !slices.ContainsFunc(list.Elements, func(origins FormerOrigins) bool { return origins.Last == math.MaxUint64 }) {
		list.Elements = append(list.Elements, FormerOrigins{Objects: objects, Last: math.MaxUint64})
		kv.SetRecord(txn, key, list)
	}
}

func (e *Entry) listSavedOrigins() []FormerOrigins {
	return slices.DeleteFunc(slices.Clone(e.FormerOrigins), func(origins FormerOrigins) bool { return !origins.IsSaved })
}

func selectVersionsOfKey(objects []model.ObjectRef, key string) []model.ObjectRef {
	return slices.DeleteFunc(slices.Clone(objects), func(object model.ObjectRef) bool { return object.Key != key })
}

// findBaseOrigins returns the versions of key whose metadata revision base of inode had, or nil. winner is the entry of
// inode, or nil. A host names the inode, and may have no access to the versions of other keys.
func findBaseOrigins(
	reader kv.Reader, inode model.InodeID, winner *Entry, base model.Revision, key string,
) []model.ObjectRef {
	var list []FormerOrigins
	if winner != nil {
		list = winner.FormerOrigins
	}
	current := GetGeneration(reader)
	for _, generation := range []uint64{current, current - 1} {
		if removed := kv.GetRecord[FormerOriginsList](reader, makeFormerOriginsKey(generation, inode)); removed != nil {
			list = slices.Concat(list, removed.Elements)
		}
	}
	for _, origins := range list {
		if origins.First <= base && base <= origins.Last {
			return selectVersionsOfKey(origins.Objects, key)
		}
	}
	return nil
}

// inheritFromReplacedContent makes e, whose rename has lost to the last import of winner, inherit from what that import
// has replaced. It does so only if that content preceded e, since any later object write is another winner.
func (e *Entry) inheritFromReplacedContent(directory *Directory, winner *Entry) {
	write := winner.getObjectWrite()
	if e.Stat.Kind != model.KindFile || len(winner.FormerOrigins) == 0 || write == nil ||
		write.Stamp.Inode != winner.Stat.Inode {
		return
	}
	replaced := &winner.FormerOrigins[0]
	if replaced.Last+1 == winner.Stat.ImportRevision &&
		(replaced.Import == nil || !e.canPrecede(&ObjectWrite{Stamp: *replaced.Import})) {
		e.Sync.Fallbacks = slices.Concat(e.Sync.Fallbacks,
			selectVersionsOfKey(replaced.Objects, directory.GetKey(winner.location.Name, model.KindFile)))
	}
}

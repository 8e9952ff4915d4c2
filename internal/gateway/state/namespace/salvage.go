package namespace

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple DeletedVersions

// CauseDeletedBase is the Conflict.Cause of a file that lacks the bytes of a permanently deleted version.
const CauseDeletedBase = "deleted-base"

// DeletedVersions lists versions that File refers to, and that the bucket no longer has.
type DeletedVersions struct {
	File    model.FileRef
	Objects []model.ObjectRef
}

// HasExtent reports whether the bytes of extent were in one of the deleted versions.
func (d *DeletedVersions) HasExtent(extent model.Extent) bool {
	return extent.Object != nil && slices.Contains(d.Objects, *extent.Object)
}

// SalvageFile keeps the remaining bytes of a file at their offsets in a conflict copy, which can be
// exported. They are not a whole revision, so they never keep the file's own name. If the version
// that the file was last synchronized with still exists, it supplies the bytes that it has, and keeps the name.
var SalvageFile = statemachine.NewCommand[DeletedVersions, wire.Empty](470, "namespace.salvage_file")

func salvageFile(txn *statemachine.Txn, request *DeletedVersions) (*wire.Empty, error) {
	entry := LoadReferencedEntry(txn, request.File)
	directory, err := LoadDirectory(txn, request.File.Location.Directory)
	if err != nil || entry == nil || entry.State != EntryLive {
		return nil, err
	}
	if !slices.ContainsFunc(entry.Extents, request.HasExtent) {
		return nil, nil
	}
	// Before its first export, the Source of a conflict copy holds none of its revisions.
	source := entry.Sync.Source
	hasIntactSource := txn.ClusterVersion >= 3 && source != nil && !slices.Contains(request.Objects, *source) &&
		(entry.Conflict == nil || entry.Sync.Revision != 0)
	if hasIntactSource {
		if entry.ReferToExport(txn, entry.Sync.Revision, source); !slices.ContainsFunc(entry.Extents, request.HasExtent) {
			PutEntry(txn, entry)
			return nil, nil
		}
	}
	remaining := slices.DeleteFunc(slices.Clone(entry.Extents), request.HasExtent)
	content := &model.Snapshot{
		Stat: model.Stat{Kind: model.KindFile, Attributes: entry.Stat.Attributes}, Extents: remaining,
	}
	if len(remaining) > 0 {
		content.Stat.Size = remaining[len(remaining)-1].End()
	}
	if entry.Conflict != nil && entry.Stat.Kind == model.KindFile && !hasIntactSource {
		addRevision(txn, entry, 0, remaining, content.Stat.Size)
		entry.Conflict.Cause = CauseDeletedBase
		CommitChange(txn, directory, entry, entry.Sync.getAuthor())
		txn.Emit(describeConflict(directory, entry))
		return nil, nil
	}
	createConflictCopy(txn, directory, entry.location.Name, content, entry.Sync.getAuthor(), CauseDeletedBase)
	if hasIntactSource {
		SeparateName(txn, entry)
		entry.AddImportedRevision(txn, source)
		entry.Sync.Revision = entry.Stat.Revision
		CommitChange(txn, directory, entry, entry.Sync.getAuthor())
		return nil, nil
	}
	onEntryUnlinked(txn, directory, entry, byReplacement)
	DropDeletedEntry(txn, entry)
	return nil, nil
}

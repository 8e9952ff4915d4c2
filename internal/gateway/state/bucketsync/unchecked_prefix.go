package bucketsync

import (
	"cmp"
	"slices"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// The rename of a large directory cannot check each key for a delete. It records a namespace.UncheckedPrefix
// instead, which the walk passes to all subdirectories, and the move of each file makes that check.

// maxUncheckedPrefixCount bounds the renames of a directory and its ancestors that it remembers.
const maxUncheckedPrefixCount = 4

var (
	// AddUncheckedPrefixes records the UncheckedPrefixes of an update, and ignores its Prefix and Order.
	AddUncheckedPrefixes = statemachine.NewCommand[namespace.PrefixUpdate, wire.Empty](477,
		"namespace.add_unchecked_prefixes")
	// DropMovedFile replaces a file by a conflict copy, if its source is still one of Objects.
	DropMovedFile = statemachine.NewCommand[namespace.DeletedVersions, wire.Empty](478, "namespace.drop_moved_file")
	// DropDeletedFile is DropMovedFile that makes no copy of an unchanged file.
	DropDeletedFile = statemachine.NewCommand[namespace.DeletedVersions, wire.Empty](479, "namespace.drop_deleted_file")
)

func addUncheckedPrefixes(txn *statemachine.Txn, update *namespace.PrefixUpdate) (*wire.Empty, error) {
	directory, err := namespace.LoadDirectory(txn, update.Directory)
	if err == nil {
		mergeUncheckedPrefixes(directory, update.UncheckedPrefixes)
		namespace.PutDirectory(txn, directory)
	}
	return nil, err
}

func mergeUncheckedPrefixes(directory *namespace.Directory, additions []namespace.UncheckedPrefix) {
	prefixes := directory.Sync.UncheckedPrefixes
	for _, addition := range additions {
		if !slices.Contains(prefixes, addition) {
			prefixes = append(prefixes, addition)
		}
	}
	slices.SortStableFunc(prefixes, func(a, b namespace.UncheckedPrefix) int {
		return cmp.Compare(b.RenameTime, a.RenameTime)
	})
	directory.Sync.UncheckedPrefixes = prefixes[:min(len(prefixes), maxUncheckedPrefixCount)]
}

func dropMovedFile(txn *statemachine.Txn, request *namespace.DeletedVersions) (*wire.Empty, error) {
	return dropReferringFile(txn, request, true)
}

func dropUnmovedFile(txn *statemachine.Txn, request *namespace.DeletedVersions) (*wire.Empty, error) {
	return dropReferringFile(txn, request, false)
}

func dropReferringFile(txn *statemachine.Txn, request *namespace.DeletedVersions, needsCopy bool) (*wire.Empty, error) {
	entry := namespace.LoadReferencedEntry(txn, request.File)
	if entry != nil && entry.State == namespace.EntryLive && entry.Sync.GetMovedObject() != nil &&
		slices.Contains(request.Objects, *entry.Sync.GetMovedObject()) {
		dropFileOfDeletedKey(txn, entry, needsCopy)
	}
	return nil, nil
}

// dropFileOfDeletedKey applies a delete that preceded the export or the move of entry. It leaves a conflict copy if
// needsCopy is set or a program has changed the file.
func dropFileOfDeletedKey(txn *statemachine.Txn, entry *namespace.Entry, needsCopy bool) {
	directory := namespace.LoadParent(txn, entry)
	namespace.SeparateName(txn, entry)
	if needsCopy || entry.Stat.Revision != entry.Stat.ImportRevision {
		namespace.DisplaceToConflictCopy(txn, directory, entry, namespace.CauseObjectDelete)
	}
	namespace.ReleaseSource(txn, entry)
	dropDeletedFile(txn, directory, entry)
}

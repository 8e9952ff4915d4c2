package engine

import (
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// The import of an object that is already deleted can commit between the check of a directory and its rename.
// So the call examines the directory again before it returns, when each delete that it finds can still count as
// earlier.

// maxDropAttemptCount allows for an export that changes the source of a file between the check and its command.
const maxDropAttemptCount = 3

// DropLateImports follows the rename of the directory of check. It removes the files that check has not visited, if
// their former keys are deleted. It may be repeated.
func (e *Engine) DropLateImports(ctx context.Context, check *bucketsync.RenameCheck) error {
	files, err := e.findLateFiles(ctx, check)
	if err != nil {
		return err
	}
	return e.runConcurrently(ctx, len(files), metadataConcurrency, func(ctx context.Context, index int) error {
		return e.dropIfDeleted(ctx, files[index].FileRef, files[index].formerKey)
	})
}

type lateFile struct {
	model.FileRef
	formerKey string
}

func (e *Engine) findLateFiles(ctx context.Context, check *bucketsync.RenameCheck) (files []lateFile, err error) {
	directories := []namespace.Directory{{ID: check.Directory, Prefix: check.Prefix}}
	for index := 0; index < min(len(directories), maxRenameCheckCount); index++ {
		former := directories[index]
		query := &bucketsync.SummaryQuery{Directory: former.ID, Limit: maxRenameCheckCount}
		summaries, err := bucketsync.ListSummaries.Call(ctx, e.Caller, former.ID.Home(), query)
		if err != nil {
			return nil, err
		}
		for _, entry := range summaries.Entries {
			key := former.GetKey(entry.Location.Name, entry.Stat.Kind)
			if entry.Stat.Kind == model.KindDirectory {
				directories = append(directories, namespace.Directory{ID: entry.Stat.Inode, Prefix: key})
			} else if isLateImport(check, &entry, key) {
				files = append(files, lateFile{model.FileRef{Location: entry.Location, Inode: entry.Stat.Inode}, key})
			}
		}
	}
	return files, nil
}

// isLateImport reports whether entry was imported from formerKey after check. An object that a client has written
// under the new prefix never had that key.
func isLateImport(check *bucketsync.RenameCheck, entry *bucketsync.EntrySummary, formerKey string) bool {
	keyHash := xxhash.Sum64String(formerKey)
	isFormerKey := func(path namespace.FormerPath) bool { return path.KeyHash == keyHash }
	source := entry.Sync.Source
	hadKey := source != nil && source.Key == formerKey || slices.ContainsFunc(entry.Sync.FormerPaths, isFormerKey)
	_, isVisited := slices.BinarySearch(check.VisitedInodes, entry.Stat.Inode)
	return hadKey && entry.Stat.ImportRevision > 0 && !isVisited && !slices.Contains(check.ListedKeyHashes, keyHash)
}

// dropIfDeleted removes file if an object client has deleted its bytes at formerKey.
func (e *Engine) dropIfDeleted(ctx context.Context, file model.FileRef, formerKey string) error {
	history, err := e.readHistory(ctx, formerKey, "")
	if err != nil || len(history) == 0 || !history[0].isMarker {
		return err
	}
	reply, err := e.getRecord(ctx, formerKey)
	if err != nil || reply.Record.Intent != nil || reply.Record.Knows(history[0].ID) { // The move has deleted the key.
		return err
	}
	for range maxDropAttemptCount {
		entry, err := e.GetSummary(ctx, file.Location)
		if entry == nil || entry.Stat.Inode != file.Inode || entry.Sync.Source == nil {
			return err
		}
		source := entry.Sync.Source
		if !slices.ContainsFunc(history, func(item historyItem) bool { return !item.isMarker && item.ETag == source.ETag }) {
			return nil
		}
		request := &namespace.DeletedVersions{File: file, Objects: []model.ObjectRef{*source}}
		command := bucketsync.DropMovedFile
		if source.Key == formerKey && findHistoryIndex(history, source.Version) >= 0 {
			command = bucketsync.DropDeletedFile
		}
		if _, err := command.Call(ctx, e.Caller, file.Location.Directory.Home(), request); err != nil {
			return err
		}
	}
	return nil
}

package engine

import (
	"context"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// The import of an object that is already deleted can commit between the check of a directory and its rename.
// So the call examines the directory again before it returns, when each delete that it finds can still count as earlier.

// maxDropAttemptCount allows for an export that changes the source of a file between the check and its command.
const maxDropAttemptCount = 3

// DirectoryCheck is what ImportDeletesOfSource has seen of a directory.
type DirectoryCheck struct {
	root      model.InodeID
	prefix    string
	isListed  map[string]bool
	isVisited map[model.InodeID]bool
	// lateFiles and formerKeys are valid once hasLateFiles is set. A retry must not add objects that were written under the new prefix.
	lateFiles    []model.FileRef
	formerKeys   []string
	hasLateFiles bool
}

// DropLateImports follows the rename of the directory of check. It removes the files that check has not visited, if their former keys are deleted.
// It may be repeated after a failure.
func (e *Engine) DropLateImports(ctx context.Context, check *DirectoryCheck) error {
	if !check.hasLateFiles {
		if err := e.findLateFiles(ctx, check); err != nil {
			return err
		}
	}
	return e.runConcurrently(ctx, len(check.lateFiles), metadataConcurrency, func(ctx context.Context, index int) error {
		return e.dropIfDeleted(ctx, check.lateFiles[index], check.formerKeys[index])
	})
}

func (e *Engine) findLateFiles(ctx context.Context, check *DirectoryCheck) error {
	var files []model.FileRef
	var formerKeys []string
	directories := []namespace.Directory{{ID: check.root, Prefix: check.prefix}}
	for index := 0; index < min(len(directories), maxRenameCheckCount); index++ {
		former := directories[index]
		summaries, err := bucketsync.ListSummaries.Call(ctx, e.Caller, former.ID.Home(), &bucketsync.SummaryQuery{Directory: former.ID, Limit: maxRenameCheckCount})
		if err != nil {
			return err
		}
		for _, entry := range summaries.Entries {
			if key := former.GetKey(entry.Location.Name, entry.Stat.Kind); entry.Stat.Kind == model.KindDirectory {
				directories = append(directories, namespace.Directory{ID: entry.Stat.Inode, Prefix: key})
			} else if entry.Stat.ImportRevision > 0 && !check.isVisited[entry.Stat.Inode] && !check.isListed[key] {
				files, formerKeys = append(files, model.FileRef{Location: entry.Location, Inode: entry.Stat.Inode}), append(formerKeys, key)
			}
		}
	}
	check.lateFiles, check.formerKeys, check.hasLateFiles = files, formerKeys, true
	return nil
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

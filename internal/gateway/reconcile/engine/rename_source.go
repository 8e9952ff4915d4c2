package engine

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// maxRenameCheckCount bounds the directories, and the entries of each, that the check of one rename visits.
const maxRenameCheckCount = 1000

// deferredCheckTimeout replaces the timeout of the caller in deferDeleteCheck, which sends no request to the store.
const deferredCheckTimeout = 10 * time.Second

// ImportDeletesOfSource imports the deletes of the file at location, or of the files below that directory, with one
// request. After a rename their events would find no entry, and the move would restore the objects. A directory with
// more than one page of keys is checked during its move, since its rename must take constant time. So is one with an
// unverified file, whose move checks its key in any case, and needs the exact time of the rename for that.
// For any other directory it returns the argument of DropLateImports.
func (e *Engine) ImportDeletesOfSource(ctx context.Context, location model.Location) (*bucketsync.RenameCheck, error) {
	entry, err := e.GetSummary(ctx, location)
	if entry == nil {
		return nil, err
	}
	if entry.Stat.Kind == model.KindDirectory {
		return e.importDeletesBelow(ctx, entry.Stat.Inode)
	}
	source := entry.Sync.Source
	if source == nil {
		return nil, nil
	}
	// The rename needs the current prefix and the pending move of a directory that the walk has not reached.
	if _, err := e.GetCurrentDirectory(ctx, location.Directory); err != nil {
		return nil, err
	}
	current, err := e.headListedObject(ctx, source.Key, "")
	if err != nil || isVersion(current, source) {
		return nil, err
	}
	return nil, e.importDeleteOf(ctx, source, current != nil)
}

// importDeleteOf imports the key of source, which is not its current version, if a delete has followed source.
// hasObject says whether the key has a current version. A PUT alone stays at its key. The import waits for a write
// in progress, and a caller that cannot wait leaves the check to the move.
func (e *Engine) importDeleteOf(ctx context.Context, source *model.ObjectRef, hasObject bool) error {
	reply, err := e.getRecord(ctx, source.Key)
	if err != nil {
		return err
	}
	base := reply.Record.GetCurrent()
	isDeleted := base.Exists()
	if hasObject && isDeleted {
		history, err := e.readHistory(ctx, source.Key, base.ID)
		if err != nil {
			return err
		}
		isDeleted = slices.ContainsFunc(history, func(item historyItem) bool { return item.isMarker })
	}
	if !isDeleted {
		return nil
	}
	return e.ImportKeys(ctx, []KeyHints{forceKey(source.Key)})
}

func (e *Engine) importDeletesBelow(ctx context.Context, root model.InodeID) (*bucketsync.RenameCheck, error) {
	directory, err := e.GetCurrentDirectory(ctx, root)
	if err != nil {
		return nil, err
	}
	page, err := e.Store.List(ctx, bucket.ListRequest{Prefix: directory.Prefix})
	if err != nil {
		return nil, err
	} else if page.IsTruncated {
		return nil, e.deferDeleteCheck(ctx, directory)
	}
	etagByKey := make(map[string]string, len(page.Versions))
	for index := range page.Versions {
		etagByKey[page.Versions[index].Key] = page.Versions[index].ETag
	}
	check := &bucketsync.RenameCheck{ID: max(e.GenerateNonce(), 1), Directory: root, Prefix: directory.Prefix}
	unvisitedKeys := maps.Clone(etagByKey)
	var replaced []*model.ObjectRef
	isDeferred := false
	for ids, index := []model.InodeID{root}, 0; index < len(ids); index++ {
		summaries, err := bucketsync.ListSummaries.Call(ctx, e.Caller, ids[index].Home(), &bucketsync.SummaryQuery{
			Directory: ids[index], Limit: maxRenameCheckCount,
		})
		if err != nil {
			return nil, err
		}
		for _, entry := range summaries.Entries {
			isDeferred = isDeferred || IsUnverified(&entry)
			if entry.Stat.Kind != model.KindDirectory {
				check.VisitedInodes = append(check.VisitedInodes, entry.Stat.Inode)
			}
			if source := entry.Sync.Source; entry.Stat.Kind == model.KindDirectory {
				ids = append(ids, entry.Stat.Inode)
			} else if source != nil && strings.HasPrefix(source.Key, directory.Prefix) {
				delete(unvisitedKeys, source.Key)
				if etagByKey[source.Key] != source.ETag {
					replaced = append(replaced, source)
				}
			}
		}
		if max(len(ids), len(summaries.Entries), len(replaced), len(check.VisitedInodes)/2) >= maxRenameCheckCount {
			isDeferred = true
			break
		}
	}
	if isDeferred {
		if err := e.deferDeleteCheck(ctx, directory); err != nil {
			return nil, err
		}
		check = nil
	} else {
		slices.Sort(check.VisitedInodes)
		for key := range unvisitedKeys {
			check.ListedKeyHashes = append(check.ListedKeyHashes, xxhash.Sum64String(key))
		}
	}
	return check, e.runConcurrently(ctx, len(replaced), metadataConcurrency,
		func(ctx context.Context, index int) error {
			return e.importDeleteOf(ctx, replaced[index], etagByKey[replaced[index].Key] != "")
		})
}

// deferDeleteCheck follows a response of the store, and leaves the keys below directory to dropIfDeletedBeforeRename.
func (e *Engine) deferDeleteCheck(ctx context.Context, directory *namespace.Directory) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), deferredCheckTimeout)
	defer cancel()
	renameTime, err := e.AwaitRenameTime(ctx, e.Store.GetTime())
	if err != nil {
		return err
	}
	unchecked := []namespace.UncheckedPrefix{{Prefix: directory.Prefix, RenameTime: renameTime}}
	_, err = bucketsync.AddUncheckedPrefixes.Call(ctx, e.Caller, directory.ID.Home(), &namespace.PrefixUpdate{
		Directory: directory.ID, UncheckedPrefixes: unchecked,
	})
	return err
}

// AwaitRenameTime waits for the first whole second of the store's clock after storeTime, and returns it as a
// namespace.UncheckedPrefix.RenameTime. The time of a delete marker then orders it against the rename.
func (e *Engine) AwaitRenameTime(ctx context.Context, storeTime time.Time) (int64, error) {
	renameTime := storeTime.Truncate(namespace.WriteTimeResolution).Add(namespace.WriteTimeResolution)
	return renameTime.UnixNano(), e.Clock.Sleep(ctx, max(0, renameTime.Sub(e.Store.GetTime())))
}

// IsDeletedBeforeRename reports whether the former key of source was deleted before the rename that moved it.
func (e *Engine) IsDeletedBeforeRename(ctx context.Context, source *namespace.ExportSource) (bool, error) {
	_, isDeleted, err := e.checkFormerKey(ctx, source)
	return isDeleted, err
}

// checkFormerKey is IsDeletedBeforeRename. It also returns the moved version, if it has read that.
func (e *Engine) checkFormerKey(ctx context.Context, source *namespace.ExportSource) (*bucket.Object, bool, error) {
	if len(source.RenameTimes) == 0 {
		return nil, false, nil
	}
	former := source.Sync.GetMovedObject()
	current, err := e.headListedObject(ctx, former.Key, "")
	if isVersion(current, former) || err != nil {
		return current, false, err
	}
	isDeleted, err := e.hasDeleteBeforeRename(ctx, source)
	return nil, isDeleted, err
}

func (e *Engine) hasDeleteBeforeRename(ctx context.Context, source *namespace.ExportSource) (bool, error) {
	former := source.Sync.GetMovedObject()
	history, err := e.readHistory(ctx, former.Key, former.Version)
	index := findHistoryIndex(history, former.Version)
	if err != nil || index < 0 {
		return false, err
	}
	// A rename with an earlier time has failed or was reversed, since the directory had the prefix again.
	renameTimes := slices.DeleteFunc(slices.Clone(source.RenameTimes), func(renameTime int64) bool {
		return renameTime <= history[index].writeTime.UnixNano()
	})
	isEarlierDelete := func(item historyItem) bool {
		return item.isMarker && item.writeTime.UnixNano() < slices.Max(renameTimes)
	}
	return len(renameTimes) > 0 && slices.ContainsFunc(history[:index], isEarlierDelete), nil
}

// dropIfDeletedBeforeRename replaces source by a conflict copy, and then fails with errChanged, if
// IsDeletedBeforeRename. The content is kept because only the store's clock shows that order.
// Otherwise it returns the result of checkFormerKey.
func (e *Engine) dropIfDeletedBeforeRename(
	ctx context.Context, source *namespace.ExportSource,
) (*bucket.Object, error) {
	current, isDeleted, err := e.checkFormerKey(ctx, source)
	if !isDeleted {
		return current, err
	}
	request := &namespace.DeletedVersions{File: source.File, Objects: []model.ObjectRef{*source.Sync.GetMovedObject()}}
	_, err = bucketsync.DropMovedFile.Call(ctx, e.Caller, source.File.Location.Directory.Home(), request)
	return nil, cmp.Or(err, errChanged)
}

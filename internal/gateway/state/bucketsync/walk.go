package bucketsync

import (
	"cmp"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// A directory rename sends the directory a PrefixUpdate, which starts its walk. The walk marks the
// key of each file and sends an update to each subdirectory. A directory is walked even if its prefix
// is unchanged, because its keys can have been deleted while an ancestor had another name.

// walkBatchSize bounds the entries that one command visits, and so the delay of other commands.
const walkBatchSize = 256

// WalkStarted is the event emitted when AdvanceWalks has new work.
type WalkStarted struct{}

func getPrefixUpdate(view *statemachine.View, directory *model.FileRef) (*namespace.PrefixUpdate, error) {
	entry := namespace.LoadReferencedEntry(view, *directory)
	if entry == nil {
		return nil, status.Errorf(status.Stale, "directory %d is no longer named %q", directory.Inode,
			directory.Location.Name)
	}
	return namespace.MakePrefixUpdate(namespace.LoadParent(view, entry), entry), nil
}

func updatePrefix(txn *statemachine.Txn, update *namespace.PrefixUpdate) {
	directory, err := namespace.LoadDirectory(txn, update.Directory)
	if err != nil || !update.Order.IsAfter(directory.Sync.Order) {
		return
	}
	walk := &WalkInfo{Prefix: update.Prefix, PreviousPrefix: directory.Prefix}
	if txn.ClusterVersion >= 3 && update.Order.RenameCount > directory.Sync.Order.RenameCount &&
		namespace.AwaitsPrune(txn, directory.ID) {
		namespace.QueueEmptyCheck(txn, directory.ID, namespace.FileSide) // A program has renamed this directory itself.
	}
	directory.StartMove(update)
	directory.Prefix, directory.Sync.Order = update.Prefix, update.Order
	directory.Sync.WalkCount++
	mergeUncheckedPrefixes(directory, update.UncheckedPrefixes)
	directory.Sync.Coverage = namespace.CoverageAll // the renamed ancestor had CoverageSubtree
	namespace.SetListed(txn, directory)
	namespace.PutDirectory(txn, directory)
	kv.SetRecord(txn, kv.MakeKey(tableWalk, uint64(directory.ID)), walk)
	txn.Emit(WalkStarted{})
}

// walker holds the state of one AdvanceWalks command.
type walker struct {
	txn *statemachine.Txn
	// remainingCount is the number of entries that the command may still visit.
	remainingCount int
	notices        []keytable.Notice
}

func advanceWalks(txn *statemachine.Txn, position *WalkPosition) (*WalkPosition, error) {
	var ids []model.InodeID
	var walks [][]byte
	page := &namespace.DirectoryPage{After: max(position.Directory, 1) - 1, Limit: walkBatchSize / 4}
	namespace.ScanDirectoryTable(txn, tableWalk, page, func(id model.InodeID, value []byte) {
		ids, walks = append(ids, id), append(walks, value)
	})
	w, next := walker{txn: txn, remainingCount: cmp.Or(int(position.EntryLimit), walkBatchSize)}, &WalkPosition{}
	for index := 0; index < len(ids) && w.remainingCount > 0; index++ {
		next.Directory = ids[index]
		key, walk := kv.MakeKey(tableWalk, uint64(ids[index])), kv.DecodeRecord[WalkInfo](walks[index])
		if directory, err := namespace.LoadDirectory(txn, ids[index]); err != nil || w.advanceWalk(directory, walk) {
			txn.Delete(key)
		} else {
			kv.SetRecord(txn, key, walk)
		}
	}
	for _, notice := range w.notices { // the previous key is on this shard, unless the directory has moved before
		next.MarkedShards = append(next.MarkedShards, uint32(txn.Shard),
			uint32(keytable.GetShard(notice.Key, txn.ShardCount)))
	}
	slices.Sort(next.MarkedShards)
	next.MarkedShards = slices.Compact(next.MarkedShards)
	keytable.SendNotices(txn, w.notices...)
	return next, nil
}

// advanceWalk reports whether the walk has finished.
func (w *walker) advanceWalk(directory *namespace.Directory, walk *WalkInfo) bool {
	if walk.Cursor == "" && namespace.LoadMarker(w.txn, directory.ID) != nil {
		w.notices = append(w.notices, keytable.Notice{Key: directory.Prefix, Class: keytable.ClassMove})
	}
	var updates []*namespace.PrefixUpdate
	var entryKeys [][]byte
	var previousKeys []string
	var movedEntries []*namespace.Entry
	namespace.ScanEntries(w.txn, directory.ID, walk.Cursor, func(location model.Location, value []byte) bool {
		if namespace.DecodeEntryHeader(value).Stat.Kind == model.KindDirectory {
			updates = append(updates, namespace.MakePrefixUpdate(directory, namespace.DecodeEntry(location, value)))
		} else {
			entryKeys = append(entryKeys, namespace.MakeEntryKey(location))
			previousKeys = append(previousKeys, walk.PreviousPrefix+location.Name)
			w.notices = append(w.notices, keytable.Notice{
				Key: directory.GetKey(location.Name, model.KindFile), Class: keytable.ClassMove,
			})
			if entry := namespace.DecodeEntry(location, value); directory.ApplyPendingMove(entry) {
				movedEntries = append(movedEntries, entry)
			}
		}
		walk.Cursor = location.Name
		w.remainingCount--
		return w.remainingCount > 0
	})
	// The export of each file will soon change its entry and release its previous key.
	kv.Prefetch(w.txn.Txn, entryKeys)
	if model.GetPrefixShard(walk.PreviousPrefix, w.txn.ShardCount) == w.txn.Shard {
		keytable.PrefetchRecords(w.txn, previousKeys)
	}
	for _, entry := range movedEntries {
		namespace.PutEntry(w.txn, entry)
	}
	if w.remainingCount > 0 && directory.Sync.IsMovePending {
		directory.Sync.IsMovePending = false
		namespace.PutDirectory(w.txn, directory)
	}
	for _, update := range updates {
		namespace.PrefixUpdated.Send(w.txn, update.Directory.Home(), update)
	}
	if walk.Cursor == "" && (w.txn.ClusterVersion < 3 || !namespace.AwaitsPrune(w.txn, directory.ID)) {
		namespace.QueueEmptyCheck(w.txn, directory.ID, namespace.FileSide)
	}
	return w.remainingCount > 0
}

func listWalks(view *statemachine.View, page *namespace.DirectoryPage) (*WalkList, error) {
	list := &WalkList{}
	namespace.ScanDirectoryTable(view, tableWalk, page, func(_ model.InodeID, value []byte) {
		list.Walks = append(list.Walks, *kv.DecodeRecord[WalkInfo](value))
	})
	return list, nil
}

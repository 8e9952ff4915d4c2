package namespace

import (
	"cmp"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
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

func makePrefixUpdate(parent *Directory, entry *Entry) *PrefixUpdate {
	return &PrefixUpdate{
		Directory: entry.Stat.Inode,
		Prefix:    parent.GetKey(entry.location.Name, model.KindDirectory),
		Order:     PrefixOrder{RenameCount: entry.RenameCount, ParentWalkCount: parent.Sync.WalkCount},
	}
}

func getPrefixUpdate(view *statemachine.View, directory *model.FileRef) (*PrefixUpdate, error) {
	entry := getReferencedEntry(view, *directory)
	if entry == nil {
		return nil, status.Errorf(status.Stale, "directory %d is no longer named %q", directory.Inode, directory.Location.Name)
	}
	return makePrefixUpdate(getParent(view, entry), entry), nil
}

func (o PrefixOrder) isAfter(other PrefixOrder) bool {
	return cmp.Or(cmp.Compare(o.RenameCount, other.RenameCount), cmp.Compare(o.ParentWalkCount, other.ParentWalkCount)) > 0
}

func updatePrefix(txn *statemachine.Txn, update *PrefixUpdate) {
	directory, err := getDirectory(txn, update.Directory)
	if err != nil || !update.Order.isAfter(directory.Sync.Order) {
		return
	}
	walk := &WalkInfo{Prefix: update.Prefix, PreviousPrefix: directory.Prefix}
	directory.Prefix, directory.Sync.Order = update.Prefix, update.Order
	directory.Sync.WalkCount++
	directory.Sync.Coverage = CoverageAll // the renamed ancestor had CoverageSubtree
	setListed(txn, directory)
	putDirectory(txn, directory)
	kv.SetRecord(txn, kv.MakeKey(tableWalk, uint64(directory.ID)), walk)
	txn.Emit(WalkStarted{})
}

// walker holds the state of one AdvanceWalks command.
type walker struct {
	txn        *statemachine.Txn
	visitCount int
	notices    []keytable.Notice
}

func advanceWalks(txn *statemachine.Txn, position *WalkPosition) (*WalkPosition, error) {
	var ids []model.InodeID
	var walks [][]byte
	page := &DirectoryPage{After: max(position.Directory, 1) - 1, Limit: walkBatchSize / 4}
	scanDirectoryTable(txn, tableWalk, page, func(id model.InodeID, value []byte) { ids, walks = append(ids, id), append(walks, value) })
	w, next := walker{txn: txn}, &WalkPosition{}
	for index := 0; index < len(ids) && w.visitCount < walkBatchSize; index++ {
		next.Directory = ids[index]
		key, walk := kv.MakeKey(tableWalk, uint64(ids[index])), kv.DecodeRecord[WalkInfo](walks[index])
		if directory, err := getDirectory(txn, ids[index]); err != nil || w.advanceWalk(directory, walk) {
			txn.Delete(key)
		} else {
			kv.SetRecord(txn, key, walk)
		}
	}
	for _, notice := range w.notices { // the previous key is on this shard, unless the directory has moved before
		next.MarkedShards = append(next.MarkedShards, uint32(txn.Shard), uint32(keytable.GetShard(notice.Key, txn.ShardCount)))
	}
	slices.Sort(next.MarkedShards)
	next.MarkedShards = slices.Compact(next.MarkedShards)
	keytable.SendNotices(txn, w.notices...)
	return next, nil
}

// advanceWalk reports whether the walk has finished.
func (w *walker) advanceWalk(directory *Directory, walk *WalkInfo) bool {
	if walk.Cursor == "" && getMarker(w.txn, directory.ID) != nil {
		w.notices = append(w.notices, keytable.Notice{Key: directory.Prefix, Class: keytable.ClassMove})
	}
	var updates []*PrefixUpdate
	var entryKeys [][]byte
	var previousKeys []string
	scanEntries(w.txn, directory.ID, walk.Cursor, func(location model.Location, value []byte) bool {
		if kv.DecodeRecord[EntryHeader](value).Stat.Kind == model.KindDirectory {
			updates = append(updates, makePrefixUpdate(directory, decodeEntry(location, value)))
		} else {
			entryKeys = append(entryKeys, makeLocationKey(tableEntry, location))
			previousKeys = append(previousKeys, walk.PreviousPrefix+location.Name)
			w.notices = append(w.notices, keytable.Notice{Key: directory.GetKey(location.Name, model.KindFile), Class: keytable.ClassMove})
		}
		walk.Cursor = location.Name
		w.visitCount++
		return w.visitCount < walkBatchSize
	})
	// The export of each file will soon change its entry and release its previous key.
	kv.Prefetch(w.txn.Txn, entryKeys)
	if model.GetPrefixShard(walk.PreviousPrefix, w.txn.ShardCount) == w.txn.Shard {
		keytable.PrefetchRecords(w.txn, previousKeys)
	}
	for _, update := range updates {
		prefixUpdated.Send(w.txn, update.Directory.Home(), update)
	}
	if walk.Cursor == "" {
		queueEmptyCheck(w.txn, directory.ID, fileSide)
	}
	return w.visitCount < walkBatchSize
}

func listWalks(view *statemachine.View, page *DirectoryPage) (*WalkList, error) {
	list := &WalkList{}
	scanDirectoryTable(view, tableWalk, page, func(_ model.InodeID, value []byte) {
		list.Walks = append(list.Walks, *kv.DecodeRecord[WalkInfo](value))
	})
	return list, nil
}

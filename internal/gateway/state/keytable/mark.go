package keytable

import (
	"cmp"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// KeyMarked is the event emitted for each mark of ClassOrdinary.
type KeyMarked struct {
	Key           string
	IsPlaceholder bool
}

// MoveMarked is the event emitted for the marks of ClassMove in a batch.
type MoveMarked struct{ Keys []string }

// SendNotices delivers notices to the shards of their keys, and takes ownership of them.
func SendNotices(txn *statemachine.Txn, notices ...Notice) {
	GroupByShard(notices,
		func(notice *Notice) statemachine.ShardID { return GetShard(notice.Key, txn.ShardCount) },
		func(shard statemachine.ShardID, group []Notice) { noticesSent.Send(txn, shard, &NoticeBatch{group}) })
}

func applyNotices(txn *statemachine.Txn, batch *NoticeBatch) {
	var walked []string
	for _, notice := range batch.Notices {
		if notice.Class == ClassMove && notice.Released == "" {
			walked = append(walked, notice.Key)
		}
	}
	PrefetchRecords(txn, walked)
	var moved []string
	for index := range batch.Notices {
		notice := &batch.Notices[index]
		record := getRecord(txn, notice.Key)
		if notice.Corrected != nil {
			correctBase(txn, record, notice)
			continue
		}
		if notice.Copied != "" {
			recordCopy(txn, record, notice)
			continue
		}
		if notice.AwaitsSuccessor {
			record.advanceSuccessor(notice.Released, SuccessorAwaited)
		}
		switch isDisplaced := !notice.AwaitsSuccessor && record.releaseDisplaced(cmp.Or(notice.Released, notice.Succeeded)); {
		case notice.Succeeded != "":
			if !record.advanceSuccessor(notice.Succeeded, SuccessorStored) && !isDisplaced {
				continue
			}
		case notice.Released == "":
		case notice.Released == record.Base.ID:
			record.Released, record.IsUnlinked, record.Owner = true, notice.IsUnlinked, notice.Owner
		case record.Delivery != nil && notice.Released == record.Delivery.Version.ID:
			record.Delivery.Released, record.Delivery.IsUnlinked, record.Delivery.Owner = true, notice.IsUnlinked, notice.Owner
		case !isDisplaced:
			continue
		}
		addMark(txn, record, notice)
		putRecord(txn, notice.Key, record)
		if record.Mark.Class == ClassMove {
			moved = append(moved, notice.Key)
		} else {
			txn.Emit(KeyMarked{notice.Key, notice.IsPlaceholder})
		}
	}
	if len(moved) > 0 {
		txn.Emit(MoveMarked{moved})
	}
}

// AnnounceCopy precedes the notices of a change that replaces object, whose bytes a new copy needs.
func AnnounceCopy(txn *statemachine.Txn, object *model.ObjectRef) {
	if txn.ClusterVersion >= 5 {
		SendNotices(txn, Notice{Key: object.Key, Copied: object.Version})
	}
}

func recordCopy(txn *statemachine.Txn, record *Record, notice *Notice) {
	if record.Base.ID == notice.Copied {
		record.IsBaseCopied = true
		putRecord(txn, notice.Key, record)
	}
}

// PrefetchRecords reads the records of keys ahead, with one scan for each run of keys with one prefix.
func PrefetchRecords(txn *statemachine.Txn, keys []string) {
	for len(keys) > 0 {
		var run [][]byte
		for prefix, _ := keymap.SplitKey(keys[0]); len(keys) > 0; keys = keys[1:] {
			if next, _ := keymap.SplitKey(keys[0]); next != prefix {
				break
			}
			run = append(run, makeRecordKey(keys[0]))
		}
		kv.Prefetch(txn.Txn, run)
	}
}

func addMark(txn *statemachine.Txn, record *Record, notice *Notice) {
	switch {
	case record.Mark == nil:
		record.Mark = &Mark{Class: notice.Class, Time: txn.Time}
		indexMark(txn, notice.Class, notice.Key)
	case notice.Class < record.Mark.Class:
		unindexMark(txn, record.Mark.Class, notice.Key)
		record.Mark.Class, record.Mark.Time = notice.Class, txn.Time
		indexMark(txn, notice.Class, notice.Key)
	}
	if record.Intent == nil || record.Intent.MarkCount == record.Mark.Count {
		record.Mark.NextTime = txn.Time
	}
	record.Mark.Count++
	record.Mark.Term, record.Mark.Uptime = txn.Term, txn.Uptime
	if notice.Directory != 0 {
		record.Mark.Directory = notice.Directory
	}
	record.Mark.MayHaveDirectoryRecord = record.Mark.MayHaveDirectoryRecord || notice.HasDirectoryRecord
}

// HasDirectoryRecordFor reports whether a directory record covers each change that m, which may be nil, stands for.
// marker is the inode that the key has now, or 0.
func (m *Mark) HasDirectoryRecordFor(marker model.InodeID) bool {
	return m != nil && m.RecordedCount == m.Count && m.RecordedMarker == marker
}

// applyDirectoryRecordStep reports whether step applies to record.
func applyDirectoryRecordStep(txn *statemachine.Txn, key string, record *Record, step *DirectoryRecordStep) bool {
	if record.Mark == nil {
		return false
	}
	record.Mark.MayHaveDirectoryRecord = true
	record.Mark.RecordedCount, record.Mark.RecordedMarker = step.MarkCount, step.Marker
	putRecord(txn, key, record)
	return true
}

// clearMark removes the mark of record unless the key was marked again after count.
func clearMark(txn *statemachine.Txn, key string, record *Record, count uint64) {
	switch {
	case record.Mark == nil:
	case record.Mark.Count == count:
		unindexMark(txn, record.Mark.Class, key)
		record.Mark = nil
	default:
		record.Mark.Time = record.Mark.NextTime
	}
}

func indexMark(txn *statemachine.Txn, class Class, key string) {
	txn.Set(makeMarkKey(class, key), []byte{1})
	kv.Increment(txn, makeMarkCountKey(class))
}

func unindexMark(txn *statemachine.Txn, class Class, key string) {
	txn.Delete(makeMarkKey(class, key))
	kv.SetUint64(txn, makeMarkCountKey(class), kv.GetUint64(txn, makeMarkCountKey(class))-1)
}

func makeMarkKey(class Class, key string) []byte {
	return append(append(make([]byte, 0, len(key)+3), tableMark, byte(class)), key...)
}

func makeMarkCountKey(class Class) []byte { return []byte{tableMarkCount, byte(class)} }

func listMarks(view *statemachine.View, query *MarkQuery) (*KeyList, error) {
	if kv.GetUint64(view, makeMarkCountKey(query.Class)) == 0 {
		return nil, nil
	}
	list := &KeyList{Keys: listIndex(view, makeMarkKey(query.Class, ""), query.After, query.Limit)}
	list.MarkTimes = make([]int64, len(list.Keys))
	if query.Class == ClassOrdinary {
		for index, key := range list.Keys {
			if mark := getRecord(view, key).Mark; mark != nil {
				list.MarkTimes[index] = mark.Time
			}
		}
	}
	return list, nil
}

// listIndex returns up to limit object keys that sort after the key after, from the index at prefix.
func listIndex(reader kv.Reader, prefix []byte, after string, limit int) []string {
	var keys []string
	end := kv.PrefixEnd(prefix)
	reader.Scan(append(append(prefix, after...), 0), end, func(key, _ []byte) bool {
		keys = append(keys, string(key[len(prefix):]))
		return len(keys) < limit
	})
	return keys
}

func getStatistics(view *statemachine.View, _ *wire.Empty) (*Statistics, error) {
	statistics := &Statistics{Generation: getGeneration(view)}
	for class := range ClassCount {
		statistics.MarkCounts[class] = kv.GetUint64(view, makeMarkCountKey(class))
	}
	return statistics, nil
}

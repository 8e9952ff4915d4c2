package namespace

import (
	"cmp"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
)

// A directory's times are in its entry, on its parent's shard. Its home stores the time of each change of
// the entries, and sends the newest times of all changed directories with each flush of lazy messages.

const (
	// suffixBoundStep rounds Directory.SuffixBound up, so that it rarely changes.
	suffixBoundStep = 32
	// touchedDirectories has those whose TouchTime has not been sent.
	touchedDirectories statemachine.DirtySet = 1
)

// TouchDirectory records that entry was added to directory or removed from it.
func TouchDirectory(txn *statemachine.Txn, directory *Directory, entry *Entry) {
	if txn.ClusterVersion < 4 {
		replayTouch(txn, directory, entry)
		return
	}
	directory.TouchTime, directory.Sync.HasHadEntry = max(txn.Time, directory.TouchTime+1), true
	isRaised := directory.raiseSuffixBound(measureSuffix(directory, entry))
	if isRaised || directory.Location.Directory.Home() == txn.Shard {
		sendTouch(txn, directory, false)
	} else {
		touchedDirectories.Add(txn, uint64(directory.ID))
	}
	PutDirectory(txn, directory)
}

func sendTouchTimes(txn *statemachine.Txn, ids []uint64) {
	touches := make([]Touch, 0, len(ids))
	for _, id := range ids {
		directory, err := LoadDirectory(txn, model.InodeID(id))
		if err == nil { // Otherwise it has been removed.
			touches = append(touches, Touch{Directory: directory.GetRef(), Time: directory.TouchTime})
		}
	}
	keytable.GroupByShard(touches,
		func(touch *Touch) statemachine.ShardID { return touch.Directory.Location.Directory.Home() },
		func(shard statemachine.ShardID, group []Touch) {
			directoriesTouched.SendLazily(txn, shard, &Touches{group})
		})
}

// applyTouchTimes skips a directory that has been renamed, whose home then sends a Touch to the new location.
func applyTouchTimes(txn *statemachine.Txn, batch *Touches) {
	for index := range batch.Touches {
		touch := &batch.Touches[index]
		entry := LoadReferencedEntry(txn, touch.Directory)
		if entry != nil {
			storeTouchTime(txn, entry, touch.Time)
		}
	}
}

func storeTouchTime(txn *statemachine.Txn, entry *Entry, touchTime int64) {
	if entry.ApplyTouchTime(touchTime) {
		PutEntry(txn, entry)
		txn.Emit(DirectoryChanged{Inode: entry.Stat.Inode, ModifyTime: entry.Stat.ChangeTime})
	}
}

// measureSuffix returns the least SuffixBound that directory needs for a new entry.
func measureSuffix(directory *Directory, entry *Entry) int {
	length := len(directory.GetKey(entry.location.Name, entry.Stat.Kind)) - len(directory.Prefix)
	if entry.IsDirectory() {
		length += suffixBoundStep
	}
	return length
}

func (d *Directory) raiseSuffixBound(suffixLength int) (isRaised bool) {
	if isRaised = suffixLength > d.SuffixBound; isRaised {
		d.SuffixBound = (suffixLength + suffixBoundStep - 1) / suffixBoundStep * suffixBoundStep
	}
	return isRaised
}

// recordDescendant accounts for a key of suffixLength below directory, whose times stay as they are.
func recordDescendant(txn *statemachine.Txn, directory *Directory, suffixLength int) {
	isRaised := directory.raiseSuffixBound(suffixLength)
	if isRaised {
		sendTouch(txn, directory, false)
	}
	if isRaised || !directory.Sync.HasHadEntry {
		directory.Sync.HasHadEntry = true
		PutDirectory(txn, directory)
	}
}

func sendTouch(txn *statemachine.Txn, directory *Directory, needsConfirmation bool) {
	send := directoryTouched.SendLazily
	if len(directory.Prefix)+directory.SuffixBound > directory.KeyLimit/4 {
		send = directoryTouched.Send
	}
	send(txn, directory.Location.Directory.Home(), &Touch{
		Directory: directory.GetRef(), Time: directory.TouchTime, SuffixBound: directory.SuffixBound,
		NeedsConfirmation: needsConfirmation,
	})
}

func applyTouch(txn *statemachine.Txn, touch *Touch) {
	if touch.NeedsConfirmation {
		touchConfirmed.SendLazily(txn, touch.Directory.Inode.Home(), touch)
	}
	entry := LoadReferencedEntry(txn, touch.Directory)
	if entry == nil {
		return
	}
	storeTouchTime(txn, entry, touch.Time)
	if entry.Stat.Inode != model.RootDirectory {
		parent := LoadParent(txn, entry)
		recordDescendant(txn, parent, measureSuffix(parent, entry)-suffixBoundStep+touch.SuffixBound)
	}
}

// ApplyTouchTime advances the times of the directory e, unless they already cover touchTime, and reports whether it
// did.
func (e *Entry) ApplyTouchTime(touchTime int64) bool {
	if touchTime <= cmp.Or(e.TouchTime, e.Stat.ChangeTime) {
		return false
	}
	modifyTime := max(touchTime, e.Stat.ChangeTime+1)
	e.TouchTime, e.Stat.Attributes.ModifyTime, e.Stat.ChangeTime = touchTime, modifyTime, modifyTime
	return true
}

// supersedeTouches keeps the earlier changes of a directory from undoing a utimes call on entry.
func supersedeTouches(txn *statemachine.Txn, entry *Entry) {
	entry.TouchTime = max(entry.TouchTime, txn.Time)
	if txn.ClusterVersion != 1 {
		touchesSuperseded.Send(txn, entry.Stat.Inode.Home(), &Touch{Directory: entry.GetRef(), Time: entry.TouchTime})
	}
}

// raiseTouchTime makes later changes count even if the clock of the directory's home is behind.
func raiseTouchTime(txn *statemachine.Txn, touch *Touch) {
	if directory, err := LoadDirectory(txn, touch.Directory.Inode); err == nil && touch.Time > directory.TouchTime {
		directory.TouchTime = touch.Time
		PutDirectory(txn, directory)
	}
}

// RecordListedKey counts a key of keyLength at any depth below directory.
func RecordListedKey(txn *statemachine.Txn, directory *Directory, keyLength int) {
	recordDescendant(txn, directory, keyLength-len(directory.Prefix))
}

// RecordListedEntry counts the key length of entry toward directory, without changing the directory's times.
func RecordListedEntry(txn *statemachine.Txn, directory *Directory, entry *Entry) {
	recordDescendant(txn, directory, measureSuffix(directory, entry))
}

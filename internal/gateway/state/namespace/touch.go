package namespace

import (
	"cmp"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// A directory's times are in its entry, on its parent's shard, so its home sends them in a lazy
// Touch. A busy directory has one Touch in transit, and sends its newest time once that is confirmed.

const (
	// suffixBoundStep rounds Directory.SuffixBound up, so that it rarely changes.
	suffixBoundStep = 32
	// busyInterval is the time between two changes below which a directory counts as busy.
	busyInterval = time.Second
)

// TouchDirectory records that entry was added to directory or removed from it.
func TouchDirectory(txn *statemachine.Txn, directory *Directory, entry *Entry) {
	// The logs of other shards refer to messages by number, and version 1 sent one Touch per second.
	if second := int64(time.Second); txn.ClusterVersion == 1 {
		if txn.Time/second == directory.TouchTime/second {
			recordDescendant(txn, directory, measureSuffix(directory, entry))
			return
		}
		directory.TouchTime = 0
	}
	isBusy, wasWaiting := time.Duration(txn.Time-directory.TouchTime) < busyInterval, directory.AwaitsConfirmation
	directory.TouchTime, directory.AwaitsConfirmation = max(txn.Time, directory.TouchTime+1), isBusy || wasWaiting
	directory.Sync.HasHadEntry = true
	if directory.raiseSuffixBound(measureSuffix(directory, entry)) || !wasWaiting {
		sendTouch(txn, directory, isBusy && !wasWaiting)
	}
	PutDirectory(txn, directory)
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
		Directory: directory.GetRef(), Time: directory.TouchTime, SuffixBound: directory.SuffixBound, NeedsConfirmation: needsConfirmation,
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
	if entry.ApplyTouchTime(touch.Time) {
		PutEntry(txn, entry)
		txn.Emit(DirectoryChanged{Inode: entry.Stat.Inode, ModifyTime: entry.Stat.ChangeTime})
	}
	if entry.Stat.Inode != model.RootDirectory {
		parent := LoadParent(txn, entry)
		recordDescendant(txn, parent, measureSuffix(parent, entry)-suffixBoundStep+touch.SuffixBound)
	}
}

// ApplyTouchTime advances the times of the directory e, unless they already cover touchTime, and reports whether it did.
func (e *Entry) ApplyTouchTime(touchTime int64) bool {
	if touchTime <= cmp.Or(e.TouchTime, e.Stat.ChangeTime) {
		return false
	}
	modifyTime := max(touchTime, e.Stat.ChangeTime+1)
	e.TouchTime, e.Stat.Attributes.ModifyTime, e.Stat.ChangeTime = touchTime, modifyTime, modifyTime
	return true
}

func confirmTouch(txn *statemachine.Txn, touch *Touch) {
	directory, err := LoadDirectory(txn, touch.Directory.Inode)
	if err != nil {
		return
	}
	if directory.AwaitsConfirmation = directory.TouchTime > touch.Time; directory.AwaitsConfirmation {
		sendTouch(txn, directory, true)
	}
	PutDirectory(txn, directory)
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

// RecordListedEntry counts the key length of entry toward directory, without changing the directory's times.
func RecordListedEntry(txn *statemachine.Txn, directory *Directory, entry *Entry) {
	recordDescendant(txn, directory, measureSuffix(directory, entry))
}

package namespace

import (
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// busyInterval is the time between two changes below which a directory counts as busy.
const busyInterval = time.Second

// replayTouch is TouchDirectory before cluster version 4, which sent a Touch for each change. A busy directory had
// one in transit, and sent its newest time once that was confirmed.
func replayTouch(txn *statemachine.Txn, directory *Directory, entry *Entry) {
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

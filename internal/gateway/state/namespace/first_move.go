package namespace

import (
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// A program can also make a temporary file by renaming or linking an object. Entry.FirstMove is that time.

// stampFirstMove runs when a file program gives e another name.
func (e *Entry) stampFirstMove(txn *statemachine.Txn) {
	if e.Began == nil && e.FirstMove == nil && txn.ClusterVersion >= 3 && HasRounds(txn) {
		e.FirstMove = makeStamp(txn)
	}
}

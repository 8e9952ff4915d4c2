package check

import (
	"strings"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
	"duplexfs.dev/duplexfs/internal/testing/verify/payload"
)

// canLackRows reports whether a version is of a journal, or is the first of a database. SQLite
// saves that one empty, because it locks and unlocks a new file before it writes.
func canLackRows(key string, versionIndex int) bool {
	return history.GetWorkload(key) == history.Database && (strings.HasSuffix(key, "-journal") || versionIndex == 0)
}

// checkTransactions checks that the rows of a database are a serial order of its transactions: each
// committed one follows the row that it read, and none precedes one that had committed before it began.
func (c *checker) checkTransactions(document *document) {
	if document.workload != history.Database {
		return
	}
	for _, write := range document.mutations {
		if write.Content.Defect != "" {
			c.reportViolation(Atomicity, listOperations(write), "SQLite found %s corrupt", document.name)
		}
	}
	var previous payload.WriteID
	var lastToBegin *history.Operation
	for _, id := range c.objects[document.name].Writes {
		c.countCheck(MutualExclusion)
		switch write := c.writes[id]; {
		case write == nil: // checkAtomicity reports it.
		case write.IsAcknowledged() && write.Base != previous:
			c.reportViolation(MutualExclusion, listOperations(write),
				"row %d of %s follows row %d, which its transaction did not read", id, document.name, previous)
		case lastToBegin != nil && isBeforeOnSameSide(write, lastToBegin):
			c.reportViolation(MutualExclusion, listOperations(write, lastToBegin), "%s has row %d after row %d", document.name,
				id, lastToBegin.Value)
		case lastToBegin == nil || lastToBegin.Call < write.Call:
			lastToBegin = write
		}
		previous = id
	}
}

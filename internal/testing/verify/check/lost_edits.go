package check

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

// An edit in place that loses to another file save fails with EIO, and keeps its conflict copy.

// canBeLostEdit reports whether that rule explains the error of operation.
func (c *checker) canBeLostEdit(operation *history.Operation) bool {
	if !operation.IsEditInPlace() || !operation.IsIOError || operation.SaveCall == 0 || operation.Lock != nil {
		return false
	}
	return slices.ContainsFunc(c.documentsByName[operation.Document].mutations, func(other *history.Operation) bool {
		isOtherSave := other != operation && other.Side == history.File && other.Kind == history.Write
		return isOtherSave && other.Call < operation.Return && other.GetCompletion() > operation.Call
	})
}

// isLostEdit reports whether nothing else explains the error of operation, so that its outcome is known.
func (c *checker) isLostEdit(operation *history.Operation) bool {
	return c.canBeLostEdit(operation) && !c.canFaultFail(operation)
}

// settleLostEdits keeps a lost edit from explaining later races, as a mutation with an unknown outcome would.
func (c *checker) settleLostEdits() {
	for _, operation := range c.Operations {
		if c.isLostEdit(operation) {
			operation.Deadline = operation.Return
		}
	}
}

// canLoseSilently reports whether another rule than that of two saves can have made edit a conflict copy.
func canLoseSilently(document *document, edit *history.Operation) bool {
	return slices.ContainsFunc(document.mutations, func(other *history.Operation) bool {
		savesInPlace := other.IsEditInPlace() || other.Method == history.Truncate
		return !savesInPlace && !isVisibleOnMount(document, other, edit.Call)
	})
}

// checkLostEdits checks that each edit that failed by the rule has its copy, and that each loser has failed.
func (c *checker) checkLostEdits(document *document) {
	for _, edit := range filterOperations(document.mutations, (*history.Operation).IsEditInPlace) {
		isCopy := slices.ContainsFunc(c.finalPaths[edit.Value], IsConflictCopy)
		if isCopy && edit.IsAcknowledged() && hasRace(document, edit) && !canLoseSilently(document, edit) {
			c.reportViolation(ConflictRule, listOperations(edit),
				"edit %d lost to another save, but the call that saved it succeeded", edit.Value)
		}
	}
	for _, edit := range filterOperations(document.mutations, c.isLostEdit) {
		c.countCheck(ConflictRule)
		if !slices.ContainsFunc(c.finalPaths[edit.Value], IsConflictCopy) {
			c.reportViolation(ConflictRule, listOperations(edit),
				"edit %d failed because another save won, but it is in no conflict copy", edit.Value)
		}
	}
}

// FindLostEdits returns the failed operations of record that can be lost edits, and have their conflict copy.
func FindLostEdits(record *history.History) map[*history.Operation]bool {
	c, lostEdits := newChecker(record), map[*history.Operation]bool{}
	for _, operation := range c.Operations {
		if c.canBeLostEdit(operation) && slices.ContainsFunc(c.finalPaths[operation.Value], IsConflictCopy) {
			lostEdits[operation] = true
		}
	}
	return lostEdits
}

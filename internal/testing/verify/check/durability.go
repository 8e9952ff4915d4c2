package check

import (
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

// checkAcknowledgedWrites checks P1 and P6: each acknowledged write is in the final state, under its name or in a
// copy, unless a rule of replacement.go permits a mutation to destroy it.
func (c *checker) checkAcknowledgedWrites(document *document) {
	for index, write := range document.mutations {
		if write.Kind != history.Write || !write.IsAcknowledged() {
			continue
		}
		c.countCheck(Durability)
		isReplacement := func(mutation *history.Operation) bool {
			return c.canReplaceOnMount(document, mutation, write)
		}
		isRetained := c.isRetained(document, write)
		if c.isInFinalState(document, write) || isRetained && c.canBeRetained(document, write) ||
			slices.ContainsFunc(document.mutations[index+1:], isReplacement) ||
			slices.ContainsFunc(document.mutations[:index], isReplacement) || c.isReplacedInBucket(document, write) {
			continue
		}
		neighbors := document.mutations[max(0, index-evidenceLimit/2):min(len(document.mutations), index+evidenceLimit/2+1)]
		promise := Durability
		if slices.ContainsFunc(neighbors, func(other *history.Operation) bool {
			return other.Side != write.Side && other.Return > write.Call
		}) {
			promise = ConflictRule
		}
		if isRetained {
			c.reportViolation(ConflictRule, neighbors,
				"write %d to %s is only in a retained copy, although its race was certain", write.Value, write.Path)
			continue
		}
		c.reportViolation(promise, neighbors,
			"acknowledged write %d to %s is lost: it is in no file or copy, and no rule permits its replacement",
			write.Value, write.Path)
	}
}

// checkLocklessWrites checks that a host without locks loses no write to a pause.
func (c *checker) checkLocklessWrites() {
	for _, write := range c.Operations {
		if !write.IsHostLockless || c.canFaultFail(write) {
			continue
		}
		if c.countCheck(Durability); !write.IsAcknowledged() {
			c.reportViolation(Durability, listOperations(write),
				"write %d failed after a pause, although its host held no lock", write.Value)
		}
	}
}

// isInFinalState reports whether write ends under its name or in a conflict copy. A program that
// makes a backup may have moved its file first.
func (c *checker) isInFinalState(document *document, write *history.Operation) bool {
	return slices.ContainsFunc(c.finalPaths[write.Value], func(path string) bool {
		return slices.Contains(c.listPossiblePaths(write), path) || c.isCopyOfWrite(document, path, write) ||
			slices.ContainsFunc(document.mutations, func(save *history.Operation) bool {
				return isAbandonedBackup(path, save)
			})
	})
}

// isCopyOfWrite reports whether path is the conflict name of a path that write can have had.
func (c *checker) isCopyOfWrite(document *document, path string, write *history.Operation) bool {
	isSource := func(source string) bool { return isConflictCopyOf(path, source) }
	return slices.ContainsFunc(c.listPossiblePaths(write), isSource) ||
		slices.ContainsFunc(document.mutations, func(save *history.Operation) bool {
			return save.MakesBackup() && isConflictCopyOf(path, save.GetBackupPath())
		})
}

// getTreeRoot returns the first two components of path. No rename leaves that directory.
func getTreeRoot(path string) string {
	components := strings.SplitN(path, "/", 3)
	return strings.Join(components[:min(2, len(components))], "/")
}

// checkFinalPath checks that a document which only one side wrote ends at the path that the
// renames give it, and at no other.
func (c *checker) checkFinalPath(document *document) {
	if document.workload != history.Tree || len(document.mutations) == 0 {
		return
	}
	last := document.mutations[len(document.mutations)-1]
	if slices.ContainsFunc(document.mutations, func(mutation *history.Operation) bool {
		return !mutation.IsAcknowledged() || (mutation != last && !isBeforeOnSameSide(mutation, last))
	}) {
		return
	}
	expectedPath, evidence := last.Path, listOperations(last)
	for _, rename := range c.renames[getTreeRoot(last.Path)] {
		if rename.GetCompletion() < last.Call || !strings.HasPrefix(expectedPath+"/", rename.Path+"/") {
			continue
		}
		// A PUT that was not yet imported at the rename may end under either prefix.
		if !rename.IsAcknowledged() || !isVisibleOnMount(document, last, rename.Call) {
			return
		}
		expectedPath = rename.NewPath + strings.TrimPrefix(expectedPath, rename.Path)
		evidence = append(evidence, rename)
	}
	c.countCheck(Convergence)
	for _, write := range document.mutations {
		var expectedPaths []string
		if write == last {
			expectedPaths = []string{expectedPath}
		} else if write.Side == history.Object {
			continue // It may have stayed under an earlier prefix.
		}
		if paths := c.finalPaths[write.Value]; write.Kind == history.Write && !slices.Equal(paths, expectedPaths) {
			c.reportViolation(Convergence, append(evidence, write), "write %d ends at paths %v, expected %v", write.Value, paths,
				expectedPaths)
		}
	}
}

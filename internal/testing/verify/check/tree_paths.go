package check

import (
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

// listPossiblePaths returns the path of write, and each to which renames can have moved it.
func (c *checker) listPossiblePaths(write *history.Operation) []string {
	paths := []string{write.Path}
	if history.GetWorkload(write.Path) != history.Tree {
		return paths
	}
	for _, rename := range c.renames[getTreeRoot(write.Path)] {
		for _, path := range paths {
			if rename.GetCompletion() > write.Call && strings.HasPrefix(path+"/", rename.Path+"/") {
				paths = append(paths, rename.NewPath+strings.TrimPrefix(path, rename.Path))
			}
		}
	}
	return paths
}

// checkTreeWrites checks that each write in a tree, whatever has failed or raced, ends at most once, and only under a
// name that it can have had or in a conflict copy of such a name.
func (c *checker) checkTreeWrites(document *document) {
	for _, write := range document.mutations {
		paths := c.finalPaths[write.Value]
		if document.workload != history.Tree || write.Kind != history.Write || len(paths) == 0 {
			continue
		}
		c.countCheck(Convergence)
		evidence := slices.Concat(document.mutations, c.renames[getTreeRoot(write.Path)])
		if len(paths) > 1 {
			c.reportViolation(Convergence, evidence, "write %d is kept more than once: %v", write.Value, paths)
		} else if !slices.Contains(c.listPossiblePaths(write), paths[0]) && !c.isCopyOfWrite(document, paths[0], write) {
			c.reportViolation(Convergence, evidence, "write %d ends at %s, to which no rename has moved it", write.Value,
				paths[0])
		}
	}
}

// isMoveExported reports whether the bucket has had write under another key than its own.
func (c *checker) isMoveExported(write *history.Operation) bool {
	return slices.ContainsFunc(c.positions[write.Value], func(position versionPosition) bool {
		return position.key != write.Path && slices.Contains(c.listPossiblePaths(write), position.key)
	})
}

// canLoseAsMove reports whether a rename can have made upload a file-side write, which another request then beat.
func (c *checker) canLoseAsMove(document *document, upload *history.Operation) bool {
	isBackup := func(save *history.Operation) bool { return save.MakesBackup() && save.GetCompletion() > upload.Call }
	return (len(c.listPossiblePaths(upload)) > 1 || slices.ContainsFunc(document.mutations, isBackup)) &&
		slices.ContainsFunc(document.mutations, func(other *history.Operation) bool {
			return other != upload && other.Side == history.Object && other.GetCompletion() > upload.Call
		})
}

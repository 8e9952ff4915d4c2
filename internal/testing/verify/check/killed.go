package check

import (
	"fmt"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
	"duplexfs.dev/duplexfs/internal/testing/verify/payload"
)

// findUnfinishedContentDefect checks a file that has bytes of a killed writer. It must be a conflict
// copy, with exactly what that writer's handle held.
func findUnfinishedContentDefect(path string, content payload.Content, write *history.Operation) string {
	switch {
	case !isConflictCopyOf(path, write.Path):
		return fmt.Sprintf("it has write %d, whose process was killed before its save", write.Value)
	case !content.Equal(write.Content):
		return fmt.Sprintf("it has %+v, but the killed writer left %+v", content, write.Content)
	default:
		return ""
	}
}

// checkKilledWriters checks that unfinished content is kept. It was never saved, so a fault may lose it.
func (c *checker) checkKilledWriters(document *document) {
	for _, write := range document.mutations {
		if !write.IsKilled || c.canFaultDiscard(write) {
			continue
		}
		if c.countCheck(ConflictRule); !c.isInFinalState(document, write) {
			c.reportViolation(ConflictRule, document.mutations,
				"the unfinished write %d of a killed process is in no conflict copy", write.Value)
		}
	}
}

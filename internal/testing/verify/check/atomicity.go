package check

import (
	"fmt"
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
	"duplexfs.dev/duplexfs/internal/testing/verify/payload"
)

// checkAtomicity checks P2: every read, every version and every final file consists of whole writes.
func (c *checker) checkAtomicity() {
	for _, document := range c.documents {
		for _, read := range document.reads {
			if defect := c.findReadDefect(document, read); defect != "" {
				c.reportViolation(Atomicity, listOperations(read), "read of %s: %s", read.Path, defect)
			}
		}
	}
	for key, versions := range c.Final.Versions {
		for index, version := range versions {
			defect := c.findContentDefect(key, version.Content)
			if defect == "" && !version.IsDeleteMarker && len(version.Content.Writes) == 0 && !strings.HasSuffix(key, "/") &&
				!canLackRows(key, index) {
				defect = "the object is empty, and no client saved an empty file"
			}
			if defect != "" {
				c.reportViolation(Atomicity, c.getLastMutations(key), "version %s of %s: %s", version.ID, key, defect)
			}
		}
	}
	for host, files := range c.Final.Mounts {
		for path, content := range files {
			if defect := c.findContentDefect(path, content); defect != "" {
				c.reportViolation(Atomicity, c.getLastMutations(path), "final content of %s on %s: %s", path, host, defect)
			}
		}
	}
}

func (c *checker) findReadDefect(document *document, read *history.Operation) string {
	// A created name is visible before its first save: empty on other hosts, and with the bytes
	// written so far on its own. Appended bytes are also visible at once on their own host.
	isUnsavedDataVisible := func(write *history.Operation) bool {
		isGrowing := write.CreatesInPlace() || (write.Method == history.AppendRecord && read.Value != history.Empty)
		isShown := read.Value == history.Empty || read.GetHost() == write.GetHost() || write.Method == history.AppendRecord
		return isGrowing && isShown && read.Side == history.File && write.Call < read.Return &&
			read.Call < write.GetCompletion()
	}
	isIncomplete := read.Value == history.Empty || read.Content.IsTruncated
	if isIncomplete && slices.ContainsFunc(document.mutations, isUnsavedDataVisible) {
		return ""
	}
	if read.Value == history.Empty {
		return "the file is empty, and no client saved an empty file"
	}
	for _, id := range read.Content.Writes {
		write := c.writes[id]
		if write != nil && write.Document != read.Document {
			return fmt.Sprintf("write %d belongs to %s", id, write.Path)
		}
		if write != nil && (!write.CreatesInPlace() || read.GetHost() != write.GetHost()) &&
			write.Method != history.AppendRecord && read.Return < write.SaveCall {
			return fmt.Sprintf("write %d was visible before its save began at %.4f", id, write.SaveCall.Seconds())
		}
	}
	return c.findContentDefect(read.Path, read.Content)
}

func (c *checker) findContentDefect(path string, content payload.Content) string {
	c.countCheck(Atomicity)
	for _, id := range content.Writes {
		if c.writes[id] == nil {
			return fmt.Sprintf("no client made write %d", id)
		}
		if write := c.writes[id]; write.IsKilled {
			return findUnfinishedContentDefect(path, content, write)
		}
	}
	if len(content.Writes) > 1 && !history.GetWorkload(path).HasRecords() {
		return fmt.Sprintf("the content is a concatenation of writes %v", content.Writes)
	}
	return content.Defect
}

package check

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

// checkLog checks a file that hosts append to: records appear once and in real-time order, a
// mount shows every acknowledged record, and the object only grows.
func (c *checker) checkLog(document *document) {
	if document.workload != history.Append {
		return
	}
	final := c.objects[document.name].Writes
	for index, id := range final {
		for _, earlierID := range final[:index] {
			write, earlier := c.writes[id], c.writes[earlierID]
			if write != nil && earlier != nil && (id == earlierID || isBeforeOnSameSide(write, earlier)) {
				c.reportViolation(Atomicity, listOperations(write, earlier), "%s has record %d after record %d", document.name,
					id, earlierID)
				return
			}
		}
	}
	for _, read := range document.reads {
		records := read.Content.Writes
		if read.Side == history.Object && !slices.Equal(records, final[:min(len(records), len(final))]) {
			c.reportViolation(MonotonicReads, listOperations(read), "a version of %s is not a prefix of its final content %v",
				document.name, final)
			return
		}
		for _, earlier := range slices.Concat(document.mutations, document.reads) {
			isMissed := earlier.Kind == history.Write && !slices.Contains(records, earlier.Value)
			isLonger := read.Side == history.Object && len(earlier.Content.Writes) > len(records)
			if isBeforeOnSameSide(earlier, read) && (isMissed || isLonger) {
				c.reportViolation(MonotonicReads, listOperations(earlier, read), "a read of %s lacks an earlier record",
					document.name)
				return
			}
		}
	}
}

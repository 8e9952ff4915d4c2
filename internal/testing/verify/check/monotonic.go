package check

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
	"duplexfs.dev/duplexfs/internal/testing/verify/payload"
)

// observation holds the extreme reads of one write on one side.
type observation struct {
	write *history.Operation
	// first has the earliest return, and last has the latest call.
	first, last *history.Operation
}

func (o *observation) isReadAfter(other *observation) bool { return other.first.Return < o.last.Call }

func (c *checker) collectObservations(reads []*history.Operation) []*observation {
	var observations []*observation
	byValue := map[payload.WriteID]*observation{}
	for _, read := range reads {
		if c.writes[read.Value] == nil {
			continue
		}
		current := byValue[read.Value]
		if current == nil {
			current = &observation{write: c.writes[read.Value], first: read}
			byValue[read.Value] = current
			observations = append(observations, current)
		}
		if read.Return < current.first.Return {
			current.first = read
		}
		current.last = read
	}
	return observations
}

// checkMonotonicReads checks P4. All clients of one side count as one reader, because the promise
// holds across hosts. With strict mounts, so do the clients of both sides together.
func (c *checker) checkMonotonicReads(document *document) {
	c.result.CheckCounts[MonotonicReads] += len(document.reads)
	for _, isObjectReader := range []bool{false, true} {
		reads := filterOperations(document.reads, func(read *history.Operation) bool {
			return isObjectReader == (read.Side == history.Object && !c.IsStrict)
		})
		observations := c.collectObservations(reads)
		c.checkObservationOrder(document, observations)
		for _, read := range reads {
			if read.Value == history.Absent || read.Value == history.Empty {
				c.checkAbsence(document, read, observations)
			}
		}
	}
}

func (c *checker) checkObservationOrder(document *document, observations []*observation) {
	for _, earlier := range observations {
		for _, later := range observations {
			if earlier == later || !later.isReadAfter(earlier) {
				continue
			}
			if c.isOlder(later.write, earlier.write) {
				c.reportViolation(MonotonicReads, listOperations(later.write, earlier.write, earlier.first, later.last),
					"%s: write %d was read after the newer write %d", document.name, later.write.Value, earlier.write.Value)
				return
			}
			if earlier.isReadAfter(later) {
				c.reportViolation(MonotonicReads,
					listOperations(later.write, earlier.write, earlier.first, earlier.last, later.first, later.last),
					"%s: writes %d and %d were each read after the other", document.name, earlier.write.Value, later.write.Value)
				return
			}
		}
	}
}

// isOlder reports whether write is certainly an older version than other. Real time orders only
// writes of one side: a PUT that the mount has not seen wins over a later save.
func (c *checker) isOlder(write, other *history.Operation) bool {
	if other.Base == write.Value || isBeforeOnSameSide(write, other) {
		return true
	}
	positions, otherPositions := c.positions[write.Value], c.positions[other.Value]
	if len(positions) == 0 || len(otherPositions) == 0 {
		return false
	}
	index, otherIndex := findFirstIndex(positions, write.Path), findFirstIndex(otherPositions, write.Path)
	return index >= 0 && index < otherIndex
}

func isBeforeOnSameSide(operation, other *history.Operation) bool {
	return operation.Side == other.Side && operation.GetCompletion() < other.Call
}

func findFirstIndex(positions []versionPosition, key string) int {
	for _, position := range positions {
		if position.key == key {
			return position.index
		}
	}
	return -1
}

// checkAbsence requires a delete for a read that finds no content after its side had some.
func (c *checker) checkAbsence(document *document, read *history.Operation, observations []*observation) {
	deletes := filterOperations(document.mutations, func(mutation *history.Operation) bool {
		isNameVacant := mutation.MakesBackup() && (read.Call < mutation.GetCompletion() || read.Side == history.Object)
		return (mutation.Kind == history.Delete || isNameVacant) && mutation.Call < read.Return
	})
	slices.Reverse(deletes)
	isDeletable := func(write *history.Operation) bool {
		return slices.ContainsFunc(deletes, func(deletion *history.Operation) bool {
			// A write that makes a backup vacates the name before its own content arrives.
			return deletion != write && !isBeforeOnSameSide(deletion, write)
		})
	}
	for _, seen := range observations {
		if seen.first.Return < read.Call && !isDeletable(seen.write) {
			c.reportViolation(MonotonicReads, listOperations(seen.write, seen.first, read),
				"%s has no content after write %d was read, and no client deleted it", read.Path, seen.write.Value)
			return
		}
	}
	for _, write := range document.mutations {
		if write.Kind == history.Write && isBeforeOnSameSide(write, read) && !isDeletable(write) {
			c.reportViolation(Durability, listOperations(write, read),
				"%s has no content after write %d was acknowledged, and no client deleted it", read.Path, write.Value)
			return
		}
	}
}

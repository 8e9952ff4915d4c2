package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
	"duplexfs.dev/duplexfs/internal/testing/verify/payload"
)

const searchTimeout = 2 * time.Minute

// registerStep requires the value expected, unless that is 0, and leaves the value next.
type registerStep struct{ expected, next payload.WriteID }

var registerModel = porcupine.Model{
	Init: func() any { return history.Absent },
	Step: func(state, input, _ any) (bool, any) {
		step := input.(registerStep)
		return step.expected == 0 || state == step.expected, step.next
	},
}

// checkLinearizability checks that a document which only hosts write behaves as one register. A
// write under a lock is a compare-and-swap from the value that its holder read, so a lost update
// or an accepted write of an expired holder has no linearization.
func (c *checker) checkLinearizability(document *document) {
	if document.workload.HasObjectWriters() || document.workload == history.Append ||
		document.workload == history.Database || len(document.mutations) == 0 {
		return
	}
	reads := append(c.getFinalReads(document), document.reads...)
	isRead := map[payload.WriteID]bool{}
	for _, read := range reads {
		isRead[read.Value] = true
	}
	// A failed write that nobody observed can be ordered last, so the search omits it.
	operations := filterOperations(slices.Concat(document.mutations, reads), func(operation *history.Operation) bool {
		return operation.Side == history.File &&
			(operation.IsAcknowledged() || isRead[operation.Value] ||
				findFirstIndex(c.positions[operation.Value], operation.Path) >= 0)
	})
	for index, operation := range operations {
		if !operation.IsAcknowledged() && operation.Lock != nil {
			operations[index] = c.limitToLockHandover(document, operation)
		}
	}
	promise := MutualExclusion
	if document.workload == history.Register {
		promise = MonotonicReads
	}
	c.searchLinearization(promise, "reads and writes of "+document.name, operations, registerModel,
		convertRegisterOperations)
}

// limitToLockHandover takes a failed write that took effect, and returns a copy that must do so
// before the next holder of its lock was granted.
func (c *checker) limitToLockHandover(document *document, write *history.Operation) *history.Operation {
	successors := filterOperations(document.locks, func(lock *history.Operation) bool {
		// The reply to an earlier grant can arrive late, so Acquired alone does not order two locks.
		return lock != write.Lock && lock.Acquired != 0 && max(lock.Call, lock.SaveCall) > write.Lock.Acquired
	})
	if len(successors) == 0 {
		return write
	}
	next := slices.MinFunc(successors, func(left, right *history.Operation) int {
		return cmp.Compare(left.Acquired, right.Acquired)
	})
	if next.Acquired < max(write.Call, write.SaveCall) {
		c.reportViolation(MutualExclusion, listOperations(write.Lock, write, next),
			"write %d took effect, although its lock had passed on before its save", write.Value)
		return write
	}
	limited := *write
	limited.Deadline = next.Acquired
	return &limited
}

// getFinalReads presents the final state of document on each host as a read after all operations.
func (c *checker) getFinalReads(document *document) []*history.Operation {
	var reads []*history.Operation
	var end time.Duration
	for _, operation := range slices.Concat(document.mutations, document.reads) {
		end = max(end, operation.Return+1)
	}
	write := document.mutations[len(document.mutations)-1]
	for host, files := range c.Final.Mounts {
		if records := files[write.Path].Writes; write.RecordIndex < len(records) {
			reads = append(reads, &history.Operation{
				Client: host + "/final", Side: history.File, Kind: history.Read, Document: document.name, Path: write.Path,
				Call: end, Return: end, Value: records[write.RecordIndex],
			})
		}
	}
	return reads
}

// convertRegisterOperations drops each reference to a write that operations lacks. Every subset of
// a linearizable history is then linearizable, so a failing subset proves a violation.
func convertRegisterOperations(operations []*history.Operation) []porcupine.Operation {
	isWritten := map[payload.WriteID]bool{}
	for _, operation := range operations {
		if operation.Kind == history.Write {
			isWritten[operation.Value] = true
		}
	}
	var converted []porcupine.Operation
	for _, operation := range operations {
		step := registerStep{next: operation.Value}
		if operation.Kind == history.Read {
			step.expected = operation.Value
		} else if isWritten[operation.Base] {
			step.expected = operation.Base
		}
		if isWritten[operation.Value] {
			converted = append(converted, porcupine.Operation{
				Input: step, Call: int64(max(operation.Call, operation.SaveCall)), Return: int64(operation.GetCompletion()),
			})
		}
	}
	return converted
}

// lockCounts is the number of holders of a lock, or a change of it.
type lockCounts struct{ shared, exclusive int }

var lockModel = porcupine.Model{
	Init: func() any { return lockCounts{} },
	Step: func(state, input, _ any) (bool, any) {
		current, change := state.(lockCounts), input.(lockCounts)
		next := lockCounts{current.shared + change.shared, current.exclusive + change.exclusive}
		return next.exclusive == 0 || next == lockCounts{exclusive: 1}, next
	},
}

// checkLocks checks P5 against a reader-writer lock. A lock counts as held until its release. If a fault can have ended
// it earlier, it counts until the last successful save under it.
func (c *checker) checkLocks(document *document) {
	var held []*history.Operation
	for _, lock := range document.locks {
		proven := *lock
		if lock.ReleaseCall == 0 || c.canFailHandles(lock, cmp.Or(lock.OpenCall, lock.Call)) {
			proven.ReleaseCall = lock.SaveCall
		}
		if proven.ReleaseCall != 0 {
			held = append(held, &proven)
		}
	}
	if len(held) > 0 {
		c.searchLinearization(MutualExclusion, "locks of "+document.name, held, lockModel, convertLockOperations)
	}
}

func convertLockOperations(locks []*history.Operation) []porcupine.Operation {
	var converted []porcupine.Operation
	for _, lock := range locks {
		acquire, release := lockCounts{exclusive: 1}, lockCounts{exclusive: -1}
		if lock.Method == history.SharedLock {
			acquire, release = lockCounts{shared: 1}, lockCounts{shared: -1}
		}
		converted = append(converted,
			porcupine.Operation{Input: acquire, Call: int64(lock.Call), Return: int64(lock.Acquired)},
			porcupine.Operation{Input: release, Call: int64(lock.ReleaseCall), Return: int64(lock.Return)})
	}
	return converted
}

func (c *checker) searchLinearization(promise Promise, subject string, operations []*history.Operation,
	model porcupine.Model, convert func([]*history.Operation) []porcupine.Operation,
) {
	c.result.CheckCounts[promise] += len(operations)
	switch porcupine.CheckOperationsTimeout(model, convert(operations), searchTimeout) {
	case porcupine.Unknown:
		c.reportViolation(promise, nil, "no linearization of the %s was found within %s", subject, searchTimeout)
	case porcupine.Illegal:
		slices.SortFunc(operations, history.CompareCalls)
		evidence := minimizeOperations(operations, func(subset []*history.Operation) bool {
			return porcupine.CheckOperationsTimeout(model, convert(subset), time.Second) == porcupine.Illegal
		})
		c.reportViolation(promise, evidence, "the %s are not linearizable", subject)
	}
}

// minimizeOperations removes ever shorter ranges of operations for as long as the rest still fails.
func minimizeOperations(
	operations []*history.Operation, isFailing func([]*history.Operation) bool,
) []*history.Operation {
	for length := len(operations) / 2; length > 0; length /= 2 {
		for start := 0; start < len(operations); {
			remainder := slices.Concat(operations[:start], operations[min(start+length, len(operations)):])
			if isFailing(remainder) {
				operations = remainder
			} else {
				start += length
			}
		}
	}
	return operations
}

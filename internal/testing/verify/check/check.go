// Package check decides whether a history keeps the promises P1 to P7. It is a pure function of
// the history, and knows only what the user documentation states.
//
// A failed mutation has an unknown outcome: it may take effect later, or never. One that was made
// under a lock may not take effect after that lock has passed on.
package check

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
	"duplexfs.dev/duplexfs/internal/testing/verify/payload"
)

// Promise names a guarantee of docs/promises.md.
type Promise string

// The promises. Availability covers crashes, deadlocks and errors that no fault explains.
const (
	Durability      Promise = "P1"
	Atomicity       Promise = "P2"
	Convergence     Promise = "P3"
	MonotonicReads  Promise = "P4"
	MutualExclusion Promise = "P5"
	ConflictRule    Promise = "P6"
	PartitionSafety Promise = "P7"
	Availability    Promise = "availability"
	// ReplicaAgreement is no promise to users, but a failover turns its violation into one of P1 or P4.
	ReplicaAgreement Promise = "replicas"
)

// Promises lists every Promise.
var Promises = []Promise{
	Durability, Atomicity, Convergence, MonotonicReads, MutualExclusion, ConflictRule, PartitionSafety, Availability,
	ReplicaAgreement,
}

// Violation is a broken promise with the shortest part of the history that shows it.
type Violation struct {
	Promise    Promise              `json:"promise"`
	Message    string               `json:"message"`
	Operations []*history.Operation `json:"operations,omitempty"`
	// Path is set if the violation is a difference between the two sides.
	Path string `json:"path,omitempty"`
}

// Result is the outcome of the checks.
type Result struct {
	Violations []Violation
	// CheckCounts is the number of operations or files that were checked against each promise.
	CheckCounts map[Promise]int
	// UndecidableRaces counts the conflict copies without a race that a gateway fault explains.
	UndecidableRaces int
}

// CheckFinalState runs the checks that background synchronization can still satisfy later.
func CheckFinalState(record *history.History) Result {
	c := newChecker(record)
	c.checkFinalState()
	return c.result
}

// CheckHistory runs every check, except those that need a final state if record has none.
func CheckHistory(record *history.History) Result {
	c := newChecker(record)
	c.checkAtomicity()
	c.checkRetainedCopies()
	for _, document := range c.documents {
		c.checkMonotonicReads(document)
		c.checkStaleness(document)
		c.checkLinearizability(document)
		c.checkLocks(document)
	}
	c.checkBucketOutages()
	c.checkLocklessWrites()
	c.checkInspections()
	c.checkErrors()
	if record.Final.Mounts != nil {
		c.checkFinalState()
		for _, document := range c.documents {
			c.checkLog(document)
			c.checkTransactions(document)
		}
	}
	return c.result
}

func (c *checker) checkFinalState() {
	c.checkConvergence()
	c.checkConflictCopies()
	for _, document := range c.documents {
		c.checkAcknowledgedWrites(document)
		c.checkFinalPath(document)
		c.checkTreeWrites(document)
		c.checkKilledWriters(document)
		c.checkLostEdits(document)
	}
}

// document holds the operations on one file or record, each list ordered by call time.
type document struct {
	name     string
	workload history.Workload
	// reads holds the successful reads, and readAttempts also the failed ones.
	reads, readAttempts []*history.Operation
	// mutations holds the writes and deletes, including the failed ones.
	mutations []*history.Operation
	locks     []*history.Operation
}

// findLastRead returns the last read that the process of save made before it and that may have
// opened the file, or nil.
func (d *document) findLastRead(save *history.Operation) *history.Operation {
	for _, read := range slices.Backward(d.readAttempts) {
		if read.Client == save.Client && read.Return < save.Call && read.Value != history.Absent {
			return read
		}
	}
	return nil
}

// versionPosition locates a version in the history of its key.
type versionPosition struct {
	key   string
	index int
}

// checker holds a history and its indexes.
type checker struct {
	*history.History
	result Result

	documents       []*document
	documentsByName map[string]*document
	writes          map[payload.WriteID]*history.Operation
	// renames maps the root of each tree to its renames.
	renames map[string][]*history.Operation
	objects map[string]payload.Content
	// finalPaths lists the paths that hold each write at the end, on either side.
	finalPaths map[payload.WriteID][]string
	positions  map[payload.WriteID][]versionPosition
	// retainedKeys lists the retained copies that hold each write.
	retainedKeys map[payload.WriteID][]string
	// timeouts has the failed operations that can rightly have timed out.
	timeouts []*history.Operation
	// timedOutCalls has the system calls that have rightly failed by their own timeout, or by that of an earlier call.
	timedOutCalls []*history.Operation
	// starvedLeases has the periods of one lease in which the machine has hardly let a process run.
	starvedLeases []history.Interval
}

func newChecker(record *history.History) *checker {
	record = new(*record)
	record.Faults = slices.DeleteFunc(slices.Clone(record.Faults), func(fault history.Fault) bool {
		return fault.Name == history.Takeover || fault.Name == history.SurvivedTakeoverKill ||
			fault.Name == history.Finalization
	})
	c := &checker{
		History:         record,
		result:          Result{CheckCounts: map[Promise]int{}},
		documentsByName: map[string]*document{},
		writes:          map[payload.WriteID]*history.Operation{},
		renames:         map[string][]*history.Operation{},
		objects:         record.Final.GetObjects(),
		finalPaths:      map[payload.WriteID][]string{},
		positions:       map[payload.WriteID][]versionPosition{},
		retainedKeys:    map[payload.WriteID][]string{},
	}
	for _, operation := range record.Operations {
		c.indexOperation(operation)
	}
	c.indexFailures()
	c.settleLostEdits()
	indexFiles(c.retainedKeys, record.Final.Retained)
	indexFiles(c.finalPaths, c.objects)
	for _, files := range record.Final.Mounts {
		indexFiles(c.finalPaths, files)
	}
	for key, versions := range record.Final.Versions {
		for index, version := range versions {
			for _, id := range version.Content.Writes {
				c.positions[id] = append(c.positions[id], versionPosition{key, index})
			}
		}
	}
	return c
}

func (c *checker) indexOperation(operation *history.Operation) {
	target := c.documentsByName[operation.Document]
	if target == nil {
		target = &document{name: operation.Document, workload: history.GetWorkload(operation.Path)}
		c.documentsByName[target.name] = target
		c.documents = append(c.documents, target)
	}
	switch operation.Kind {
	case history.Read:
		target.readAttempts = append(target.readAttempts, operation)
		if operation.IsAcknowledged() {
			target.reads = append(target.reads, operation)
		}
	case history.Write:
		c.writes[operation.Value] = operation
		target.mutations = append(target.mutations, operation)
	case history.Delete:
		target.mutations = append(target.mutations, operation)
	case history.Lock:
		target.locks = append(target.locks, operation)
	case history.Rename:
		root := getTreeRoot(operation.Path)
		c.renames[root] = append(c.renames[root], operation)
	}
}

func indexFiles(pathsByWrite map[payload.WriteID][]string, files map[string]payload.Content) {
	for filePath, content := range files {
		for _, id := range content.Writes {
			if !slices.Contains(pathsByWrite[id], filePath) {
				pathsByWrite[id] = append(pathsByWrite[id], filePath)
			}
		}
	}
}

func (c *checker) countCheck(promise Promise) { c.result.CheckCounts[promise]++ }

func (c *checker) reportViolation(promise Promise, evidence []*history.Operation, format string, arguments ...any) {
	evidence = slices.Compact(slices.SortedFunc(slices.Values(evidence), history.CompareCalls))
	c.result.Violations = append(c.result.Violations, Violation{
		Promise: promise, Message: fmt.Sprintf(format, arguments...), Operations: evidence,
	})
}

func listOperations(operations ...*history.Operation) []*history.Operation { return operations }

func filterOperations(operations []*history.Operation, isIncluded func(*history.Operation) bool) []*history.Operation {
	var included []*history.Operation
	for _, operation := range operations {
		if isIncluded(operation) {
			included = append(included, operation)
		}
	}
	return included
}

const conflictInfix = ".conflict-"

// IsConflictCopy reports whether filePath has the name of a conflict copy.
func IsConflictCopy(filePath string) bool {
	return strings.Contains(path.Base(filePath), conflictInfix)
}

func isConflictCopyOf(copyPath, originalPath string) bool {
	extension := path.Ext(originalPath)
	suffix, hasStem := strings.CutPrefix(copyPath, strings.TrimSuffix(originalPath, extension)+conflictInfix)
	return hasStem && path.Ext(suffix) == extension
}

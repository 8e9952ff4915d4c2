package check

import (
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

const (
	// ConvergenceLimit is the time bound of P3.
	ConvergenceLimit = 60 * time.Second
	// outageLimit is the documented time after which a shard without the bucket refuses saves and locks.
	outageLimit = 5 * time.Second
	// evidenceLimit bounds the operations that are reported as the context of a final state.
	evidenceLimit = 6
)

// checkConvergence checks P3 on the final state: every mount has exactly the bucket's files.
func (c *checker) checkConvergence() {
	reported := map[string]bool{}
	reportDifference := func(path, host string, fileContent, objectContent any) {
		if !reported[path] {
			reported[path] = true
			c.reportViolation(Convergence, c.getLastMutations(path), "%s did not converge: %s has %v, the bucket has %v",
				path, host, fileContent, objectContent)
			c.result.Violations[len(c.result.Violations)-1].Path = path
		}
	}
	for host, files := range c.Final.Mounts {
		for path, content := range files {
			c.countCheck(Convergence)
			if object, exists := c.objects[path]; !exists {
				reportDifference(path, host, content.Writes, "no object")
			} else if !content.Equal(object) {
				reportDifference(path, host, content.Writes, object.Writes)
			}
		}
		for key, object := range c.objects {
			if _, exists := files[key]; !exists {
				reportDifference(key, host, "no file", object.Writes)
			}
		}
	}
}

func (c *checker) getLastMutations(path string) []*history.Operation {
	document := c.documentsByName[path]
	if document == nil {
		return nil
	}
	return document.mutations[max(0, len(document.mutations)-evidenceLimit):]
}

// checkStaleness checks that no read misses a write of the other side that is older than
// ConvergenceLimit. Without faults that is P3. A mount must also keep the bound during faults, by
// failing the read if necessary, which is P7.
func (c *checker) checkStaleness(document *document) {
	for _, read := range document.reads {
		promise := Convergence
		if c.hasFaultBetween(read.Call-ConvergenceLimit, read.Return) {
			promise = PartitionSafety
		}
		write := c.writes[read.Value]
		if write == nil || write.Side == read.Side || document.workload == history.Tree ||
			(read.Side == history.Object && (promise == PartitionSafety || document.workload.HasObjectWriters())) {
			continue
		}
		c.countCheck(promise)
		start, _ := slices.BinarySearchFunc(document.mutations, write, history.CompareCalls)
		for _, newer := range document.mutations[start:] {
			if newer.Call > read.Call-ConvergenceLimit {
				break
			}
			if isBeforeOnSameSide(write, newer) && newer.GetCompletion() < read.Call-ConvergenceLimit {
				c.reportViolation(promise, listOperations(write, newer, read),
					"%s: write %d was read more than %s after the other side replaced it", read.Path, write.Value, ConvergenceLimit)
				return
			}
		}
	}
}

func (c *checker) hasFaultBetween(start, end time.Duration) bool {
	return slices.ContainsFunc(c.Faults, func(fault history.Fault) bool { return fault.Overlaps(start, end) })
}

// checkBucketOutages checks P7: gateways that cannot reach the bucket stop accepting saves and locks.
func (c *checker) checkBucketOutages() {
	for _, fault := range c.Faults {
		if fault.Name != history.BucketOutage {
			continue
		}
		c.countCheck(PartitionSafety)
		for _, operation := range c.Operations {
			request, isAccepted := getAcceptedRequest(operation)
			if isAccepted && request.Start > fault.Start+outageLimit && request.End < fault.End {
				c.reportViolation(PartitionSafety, listOperations(operation),
					"a %s was accepted %s after all gateways lost the bucket", operation.Kind,
					(request.Start - fault.Start).Round(time.Millisecond))
				break
			}
		}
	}
}

// getAcceptedRequest returns the interval in which a gateway has granted a lock or published a save.
func getAcceptedRequest(operation *history.Operation) (request history.Interval, isAccepted bool) {
	switch {
	case operation.Kind == history.Lock:
		return history.Interval{Start: operation.Call, End: operation.Acquired}, operation.Acquired != 0
	case operation.Method == history.AppendRecord: // An append is published without a call.
		request.Start = operation.Call
	default:
		request.Start = max(operation.Call, operation.SaveCall)
	}
	request.End = operation.Return
	return request, operation.Kind == history.Write && operation.Side == history.File && operation.IsAcknowledged()
}

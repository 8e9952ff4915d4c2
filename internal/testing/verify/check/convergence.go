package check

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

const (
	// ConvergenceLimit is the time bound of P3.
	ConvergenceLimit = 60 * time.Second
	// outageLimit is the documented 5 s after which a shard without the bucket refuses saves, plus
	// a tolerance for requests that were in flight when the outage began.
	outageLimit = 8 * time.Second
	// leaseDuration is the documented default. A fault can fence a host this long after it, and can
	// interrupt the asynchronous work that follows a call.
	leaseDuration = 10 * time.Second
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

// canFaultFail reports whether a fault can explain a failure of operation. Any fault that blocks calls
// can make one reach the mount's timeout. An earlier failure needs the end of the mount or of a lock's
// lease, or a full disk.
func (c *checker) canFaultFail(operation *history.Operation) bool {
	hasReachedTimeout := operation.Return-operation.Call >= c.MountTimeout
	start := cmp.Or(operation.OpenCall, operation.Call) - leaseDuration
	if operation.HasOldHandles && !operation.IsHostLockless {
		start = 0
	}
	return slices.ContainsFunc(c.Faults, func(fault history.Fault) bool {
		switch {
		case operation.IsDisconnected && fault.KillsMount(operation.GetHost()) && !c.hasAttachedSince(operation, fault.End):
			return fault.Start < operation.Return // A client keeps its descriptor of the root until a call fails.
		case !fault.CanBlockCalls(), fault.Name == history.LocklessPause && operation.IsHostLockless,
			!fault.Overlaps(start, operation.Return+leaseDuration):
			return false
		case hasReachedTimeout, fault.Name == "gateway-full-disk", fault.KillsMount(operation.GetHost()):
			return true
		case fault.SparesHost(operation.GetHost()), operation.IsHostLockless:
			return false
		default:
			return strings.HasPrefix(fault.Name, "host-") || fault.CanFailGateway()
		}
	})
}

// hasAttachedSince reports whether the client of operation had already used a mount that served after start.
func (c *checker) hasAttachedSince(operation *history.Operation, start time.Duration) bool {
	return !operation.HasOldHandles && slices.ContainsFunc(c.Operations, func(other *history.Operation) bool {
		return other.Client == operation.Client && other.IsAcknowledged() && other.Call > start &&
			other.Return < operation.Call
	})
}

// checkBucketOutages checks P7: gateways that cannot reach the bucket stop accepting saves.
func (c *checker) checkBucketOutages() {
	for _, fault := range c.Faults {
		if fault.Name != history.BucketOutage {
			continue
		}
		c.countCheck(PartitionSafety)
		for _, write := range c.Operations {
			if write.Kind == history.Write && write.Side == history.File &&
				max(write.Call, write.SaveCall) > fault.Start+outageLimit && write.GetCompletion() < fault.End {
				c.reportViolation(PartitionSafety, listOperations(write),
					"a save was accepted %s after all gateways lost the bucket",
					(max(write.Call, write.SaveCall) - fault.Start).Round(time.Millisecond))
				break
			}
		}
	}
}

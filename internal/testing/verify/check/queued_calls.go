package check

import (
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

// A call waits up to one timeout, and the kernel does not tell a mount how long it has queued a call behind another.
// So while an outage lasts, a call that directly follows a timeout on its mount can fail sooner.

// queuedCallWindow is the documented time after a timeout in which a call gets no timeout of its own.
const queuedCallWindow = time.Second

// hasTimedOutCall reports whether one of timedOutCalls belongs to operation.
func (c *checker) hasTimedOutCall(operation *history.Operation) bool {
	return slices.ContainsFunc(c.timedOutCalls, func(call *history.Operation) bool {
		return call.Client == operation.Client && call.Return > operation.Call && call.Return <= operation.Return &&
			c.isUnhealthyBefore(call.Return, operation)
	})
}

// listTimedOutCalls returns the system calls that have failed in a series that begins with a timeout on their host.
func (c *checker) listTimedOutCalls() []*history.Operation {
	failures := filterOperations(c.SystemCalls, func(call *history.Operation) bool {
		return call.IsIOError && c.isUnhealthyBefore(call.Return, call)
	})
	isInSeries := map[*history.Operation]bool{}
	// The first call can have succeeded, because the kernel repeats a failed lookup.
	for _, first := range filterOperations(c.SystemCalls, c.canTimeOut) {
		isInSeries[first] = first.IsIOError
		start, end := first.Call+c.MountTimeout, first.Return+queuedCallWindow
		for _, call := range failures {
			if call.Call < end && call.Return >= start && call.GetHost() == first.GetHost() {
				isInSeries[call], end = true, max(end, call.Return+queuedCallWindow)
			}
		}
	}
	return filterOperations(c.SystemCalls, func(call *history.Operation) bool { return isInSeries[call] })
}

// isUnhealthyBefore reports whether the cluster had no time to answer operation in the queuedCallWindow before end.
func (c *checker) isUnhealthyBefore(end time.Duration, operation *history.Operation) bool {
	return !c.hasHealthyPeriod(c.listBlockingFaults(operation), end-queuedCallWindow, end, queuedCallWindow/2)
}

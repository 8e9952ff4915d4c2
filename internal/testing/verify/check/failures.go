package check

import (
	"cmp"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

// This file has the cases in which the contract lets a file operation fail.

const (
	// leaseDuration is the documented default. A fault can block calls and fence a host this long after its end.
	leaseDuration = 10 * time.Second
	// maxServiceTime is the time in which a healthy cluster must answer a call, or half of a shorter timeout.
	maxServiceTime = 10 * time.Second
	// healthStep is the resolution at which the health of the cluster is examined.
	healthStep = 50 * time.Millisecond
)

// CanFaultFail reports whether the faults and the starvation in record explain the error of a file operation.
func CanFaultFail(record *history.History, operation *history.Operation) bool {
	return newChecker(record).canFaultFail(operation)
}

// HasOnlyExplainedTimeouts reports whether a system call of record has rightly timed out, and no system call or
// operation has failed for another cause.
func HasOnlyExplainedTimeouts(record *history.History) bool {
	c := newChecker(record)
	isUnexplained := func(operation *history.Operation) bool {
		hasFailed := operation.IsIOError || !operation.IsAcknowledged()
		return hasFailed && (operation.IsErrorDefinite || !c.canFaultFail(operation))
	}
	return len(c.timedOutCalls) > 0 && !slices.ContainsFunc(slices.Concat(c.SystemCalls, c.Operations), isUnexplained)
}

// canFaultFail reports whether operation can have timed out, or can have used a handle that had rightly failed before.
func (c *checker) canFaultFail(operation *history.Operation) bool {
	start := cmp.Or(operation.OpenCall, operation.Call)
	if operation.HasOldHandles && !operation.IsHostLockless {
		start = 0
	}
	return c.canTimeOut(operation) || c.hasTimedOutCall(operation) || c.canLoseConnection(operation, start) ||
		!operation.IsHostLockless && c.canFailHandles(operation, start)
}

// canTimeOut reports whether operation has a period as long as its timeout in which the cluster never had the time to
// answer: no fault was absent for so long, or the machine was starved.
func (c *checker) canTimeOut(operation *history.Operation) bool {
	timeout := cmp.Or(operation.Timeout, c.MountTimeout)
	serviceTime := min(timeout/2, maxServiceTime)
	faults := c.listBlockingFaults(operation)
	for end := operation.Return; timeout > 0 && end-timeout >= operation.Call; end -= healthStep {
		if !c.hasHealthyPeriod(faults, end-timeout, end, serviceTime) {
			return true
		}
	}
	return false
}

func (c *checker) listBlockingFaults(operation *history.Operation) []history.Fault {
	return slices.DeleteFunc(slices.Clone(c.Faults), func(fault history.Fault) bool {
		return !fault.CanBlockCalls() || fault.Name == history.LocklessPause && operation.IsHostLockless
	})
}

// hasHealthyPeriod reports whether the processes could run for duration between start and end, with none of faults.
func (c *checker) hasHealthyPeriod(faults []history.Fault, start, end, duration time.Duration) bool {
	var healthyTime time.Duration
	for now := start; now < end && healthyTime < duration; now += healthStep {
		isBlocking := func(fault history.Fault) bool { return fault.Overlaps(now-leaseDuration, now+healthStep) }
		if slices.ContainsFunc(faults, isBlocking) {
			healthyTime = 0
		} else {
			healthyTime += time.Duration(float64(healthStep) * (1 - c.GetStarvation(now)))
		}
	}
	return healthyTime >= duration
}

// canLoseConnection reports whether the mount or the NFS session that operation has used since start can have ended.
func (c *checker) canLoseConnection(operation *history.Operation, start time.Duration) bool {
	return slices.ContainsFunc(c.Faults, func(fault history.Fault) bool {
		switch {
		case fault.Start >= operation.Return:
			return false
		case operation.IsSessionLost:
			return fault.CanFailGateway() && !c.hasSucceededSince(operation, fault.End+leaseDuration)
		case !fault.KillsMount(operation.GetHost()):
			return false
		case operation.IsDisconnected && !c.hasSucceededSince(operation, fault.End):
			return true // A client keeps its descriptor of the root until a call fails.
		}
		return fault.End > start-leaseDuration
	})
}

// hasSucceededSince reports whether the client of operation had already completed another that began after start.
func (c *checker) hasSucceededSince(operation *history.Operation, start time.Duration) bool {
	return slices.ContainsFunc(c.Operations, func(other *history.Operation) bool {
		return other.Client == operation.Client && other.IsAcknowledged() && other.Call > start &&
			other.Return < operation.Call
	})
}

// canFailHandles reports whether a handle or a lock that the process of operation has had since start can have failed
// by its return: because the lease of its host has expired, or because a call of that process has timed out.
func (c *checker) canFailHandles(operation *history.Operation, start time.Duration) bool {
	start -= leaseDuration
	canExpireLease := func(fault history.Fault) bool {
		isLong := fault.End-fault.Start > leaseDuration/2
		return fault.Overlaps(start, operation.Return) && (fault.KillsMount(operation.GetHost()) ||
			fault.Name == history.External || isLong && fault.IsolatesHost(operation.GetHost()))
	}
	hasTimedOut := func(failure *history.Operation) bool {
		return failure.Client == operation.Client && failure.Return > start && failure.Call < operation.Return
	}
	isStarved := func(period history.Interval) bool { return period.End > start && period.Start < operation.Return }
	return slices.ContainsFunc(c.Faults, canExpireLease) || slices.ContainsFunc(c.timeouts, hasTimedOut) ||
		slices.ContainsFunc(c.timedOutCalls, hasTimedOut) || slices.ContainsFunc(c.starvedLeases, isStarved)
}

// indexFailures sets timeouts, timedOutCalls and starvedLeases.
func (c *checker) indexFailures() {
	c.timedOutCalls = c.listTimedOutCalls()
	c.timeouts = filterOperations(c.Operations, func(operation *history.Operation) bool {
		return operation.Side == history.File && (!operation.IsAcknowledged() || operation.HasMappingFailed) &&
			c.canTimeOut(operation)
	})
	for _, sample := range c.Starvation {
		period := history.Interval{Start: sample.End - leaseDuration, End: sample.End}
		if !c.hasHealthyPeriod(nil, period.Start, period.End, leaseDuration/10) {
			c.starvedLeases = append(c.starvedLeases, period)
		}
	}
}

// canFaultDiscard reports whether a fault can have interrupted the work that follows the end of a killed writer.
func (c *checker) canFaultDiscard(write *history.Operation) bool {
	aftermath := *write
	aftermath.Return += leaseDuration
	return c.canFaultFail(&aftermath) || slices.ContainsFunc(c.Faults, func(fault history.Fault) bool {
		return fault.CanFailGateway() && fault.Overlaps(write.Call-leaseDuration, aftermath.Return)
	})
}

package check

import (
	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

// checkInspections checks P4 for names and attributes: each answer reflects every change that had returned.
func (c *checker) checkInspections() {
	for _, inspection := range c.Operations {
		if inspection.Kind != history.Inspect || !inspection.IsAcknowledged() {
			continue
		}
		if c.countCheck(MonotonicReads); inspection.Actual != inspection.Expected {
			c.reportViolation(MonotonicReads, listOperations(inspection), "%s of %s: %s, expected %s", inspection.Method,
				inspection.Path, inspection.Actual, inspection.Expected)
		}
	}
}

// checkErrors checks that a fault explains each file operation that fails. An errno that describes the namespace,
// such as ENOENT for a file that nobody removed, is a wrong answer under any fault.
func (c *checker) checkErrors() {
	for _, operation := range c.Operations {
		switch {
		case operation.Side != history.File || operation.IsAcknowledged() && !operation.HasMappingFailed ||
			operation.IsKilled || operation.IsHostLockless:
		case operation.IsErrorDefinite:
			c.reportViolation(MonotonicReads, listOperations(operation),
				"a call on %s returned an errno that no client's change explains", operation.Path)
		case !c.canFaultFail(operation) && !c.canBeLostEdit(operation):
			c.reportViolation(Availability, listOperations(operation), "a call on %s failed without a fault that explains it",
				operation.Path)
		}
	}
}

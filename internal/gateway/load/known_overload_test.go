package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The test fails once a Gate refuses the calls that it cannot start in time. See journal/bugs/open-cluster-limits.md.
func TestKnownBugCallsBeyondTheCapacityWaitUntilTheirTimeout(t *testing.T) {
	const callTimeout, callCost = time.Minute, minBudget
	const passCount = int(callTimeout / (lateDelay + passInterval))
	g := newExhaustedGate()
	calls := queueWaiters(t, g, ClassHost, "h1", callCost, 4*passCount)
	finishPasses(g, lateDelay, passCount)
	require.Less(t, countAdmitted(calls), len(calls), "the known bug did not show")
}

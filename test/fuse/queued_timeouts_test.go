package fuse

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// The kernel runs the creates one after another. With a whole timeout of 2 s for each, they would need over 120 s.
func TestTimeoutsOfCallsInOneDirectoryDoNotAddUp(t *testing.T) { requireQueuedCallsFail(t, nil) }

func TestTimeoutsOfCallsInOneDirectoryDoNotAddUpUnderAValidLease(t *testing.T) {
	requireQueuedCallsFail(t, []string{"--lease=5m"})
}

func requireQueuedCallsFail(t *testing.T, gatewayArgs []string) {
	f, setPartitioned := e2e.StartClusterWithShortTimeout(t, gatewayArgs)
	program := f.StartSuspendedPython(`
suspend_program()
run_threads(*[lambda index=index: require_equal(get_errno(os.open, str(index), os.O_CREAT), errno.EIO)
    for index in range(60)])`)
	f.WaitUntil(func() error { return f.Hosts[0].WriteFile("before", nil) })
	setPartitioned(true)
	require.NoError(t, program.FinishScript())
	setPartitioned(false)
	f.WaitUntil(func() error { return f.Hosts[0].WriteFile("after", nil) })
}

func TestKnownBugTimeoutsInOneDirectoryAddUpWithoutTheBucket(t *testing.T) {
	f, _ := e2e.StartClusterWithShortTimeout(t, e2e.LongLease)
	program := f.StartSuspendedPython(`
suspend_program()
start_time = time.monotonic()
run_threads(*[lambda index=index: get_errno(os.mkdir, str(index)) for index in range(8)])
assert time.monotonic() - start_time < 12, "the timeouts add up"`)
	f.ApplyToGateways(control.Rule{Action: control.Disconnect})
	f.WaitForClusterProblem("has no contact")
	violation := program.FinishScript()
	if f.SetStoreFaults(control.Faults{}); violation != nil {
		require.ErrorContains(t, violation, "the timeouts add up")
	}
	devclustertest.LogViolation(t, "outages/12", violation)
}

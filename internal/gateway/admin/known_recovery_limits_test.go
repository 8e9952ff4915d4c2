package admin_test

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestKnownBugThrottledKeyBlocksARecovery(t *testing.T) {
	t.Parallel()
	f := startFixture(t, threeGateways)
	f.setStoreFaults(control.Faults{Rules: []control.Rule{{Action: control.Throttle, Operations: []string{"PutObject"}, KeySuffix: "throttled"}}})
	f.runScript(0, "echo save >throttled")
	f.loseMajority()
	_, violation := f.runCommand("recover", "--lost", "2,3", "--timeout", "35s")
	devclustertest.ExpectViolation(t, "runbook/11", violation)
}

package admin_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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

func TestKnownBugExtendedAttributeIsAbsentUntilARecoveryEnds(t *testing.T) {
	t.Parallel()
	f := startFixture(t, threeGateways)
	file := filepath.Join(f.Hosts[0].MountPath, "doc")
	f.runScript(0, "echo body >doc")
	require.NoError(t, unix.Setxattr(file, "user.kept", []byte("value"), 0))
	f.interruptRecoveryBeforeAnnotations()
	require.Eventually(t, func() bool { return unix.Access(file, unix.F_OK) == nil }, conditionTimeout, 10*time.Millisecond)
	var violation error
	if _, err := unix.Getxattr(file, "user.kept", nil); err != nil {
		violation = fmt.Errorf("getxattr of user.kept: %w", err)
	}
	devclustertest.LogViolation(t, "runbook/14", violation) // A request of the interrupted command can still apply it.
}

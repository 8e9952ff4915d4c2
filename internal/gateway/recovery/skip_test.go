package recovery_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
)

func TestRecoverySkipsAThrottledKeyAndKeepsItsSave(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, threeGateways)
	rule := control.Rule{Action: control.Throttle, Operations: []string{"PutObject"}, KeySuffix: "throttled"}
	f.SetStoreFaults(control.Faults{Rules: []control.Rule{rule}})
	f.RunScript(0, "echo save >throttled")
	loseMajority(f)
	report := runRecovery(f, "--lost", "2,3", "--skip", "throttled")
	require.Len(t, report.Exceptions, 1)
	require.Contains(t, report.Exceptions[0].RefusalCause, "--skip")
	require.Equal(t, "save", f.RunScript(0, `cat "$1"`, report.Exceptions[0].ConflictKey))
}

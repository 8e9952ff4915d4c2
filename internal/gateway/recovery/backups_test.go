package recovery_test

import (
	"os/exec"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestRecoveryThatIsInterruptedDuringItsDeletesLeavesNoBackup(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.RunScript(0, `mkdir -p t/deep; for path in t t/deep; do echo left >$path/a; echo right >$path/b; done`)
	f.RequireCommand("sync", "/")
	f.DenyExports("t/")
	f.RunScript(0, `for path in t t/deep; do (cd $path; mv a c; mv b a; mv c b); done`)
	loseMajority(f)

	// The deepest keys go first, so the interruption leaves only the backups in t/.
	deletes := []string{"DeleteObject", "DeleteObjects"}
	f.SetStoreFaults(control.Faults{Rules: []control.Rule{
		{Action: control.Hold, Operations: deletes, KeyPrefix: "t/a."},
		{Action: control.Hold, Operations: deletes, KeyPrefix: "t/b."},
	}})
	command := exec.CommandContext(t.Context(), f.Config.Binary, "recover", "--lost", "2,3", "--cluster", f.InfoPath())
	require.NoError(t, command.Start())
	f.WaitForText("true", func() string {
		statistics, err := f.StoreAdmin().GetStatistics(t.Context())
		return strconv.FormatBool(err == nil && statistics.HeldRequests > 0)
	})
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
	f.SetStoreFaults(control.Faults{})

	require.Empty(t, runRecovery(f, "--lost", "2,3").Exceptions)
	expected := map[string]string{"t/a": "right", "t/b": "left", "t/deep/a": "right", "t/deep/b": "left"}
	require.Equal(t, expected, readObjects(f, "t/"))
}

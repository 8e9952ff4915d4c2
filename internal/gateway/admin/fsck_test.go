package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
)

func TestContentCheckContinuesPastRefusedObjects(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	f.RunScript(0, "for name in refused1 refused2 other; do echo content >$name; done")
	f.RequireCommand("sync", "/")
	f.SetStoreFaults(control.Faults{
		Rules: []control.Rule{{Action: control.Deny, Operations: []string{"GetObject"}, KeyPrefix: "refused"}},
	})
	report, err := f.RunCommand("fsck", "--content", "--settle", "1s")
	require.Error(t, err)
	require.Contains(t, report, "refused1", err)
	require.Contains(t, report, "refused2")
	require.NotContains(t, report, "other")
}

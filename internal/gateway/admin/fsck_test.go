package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

func TestContentCheckContinuesPastRefusedObjects(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallCluster)
	f.runScript(0, "for name in refused1 refused2 other; do echo content >$name; done")
	f.requireCommand("sync", "/")
	f.setStoreFaults(control.Faults{Rules: []control.Rule{{Action: control.Deny, Operations: []string{"GetObject"}, KeyPrefix: "refused"}}})
	report, err := f.runCommand("fsck", "--content", "--settle", "1s")
	require.Error(t, err)
	require.Contains(t, report, "refused1", err)
	require.Contains(t, report, "refused2")
	require.NotContains(t, report, "other")
}

package admin_test

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestKnownBugMissingRenameLeavesAFileOnlyInTheHistory(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.runScript(0, "mkdir a b; echo first >a/doc")
	f.requireCommand("sync", "/")
	f.requireCommand("node", "wait")
	f.Gateways[0].Stop()
	f.denyExports("b/")
	f.runScript(0, "mv a/doc b/doc; echo second >a/doc")
	f.requireCommand("sync", "a/doc")
	f.Gateways[1].Kill()
	f.Gateways[2].Kill()
	f.setStoreFaults(control.Faults{})
	require.NoError(t, f.Gateways[0].Restart(t.Context()))
	f.requireCommand("recover", "--lost", "2,3")

	var violation error
	if !slices.Contains(slices.Collect(maps.Values(f.readObjects(""))), "first") {
		violation = errors.New("the renamed file is only a noncurrent version of a/doc")
	}
	devclustertest.ExpectViolation(t, "missing-rename", violation)
}

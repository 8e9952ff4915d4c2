package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func waitForPointerCount(f *admintest.Fixture, expected int) {
	f.T.Helper()
	require.Eventually(f.T, func() bool {
		page, err := f.Bucket.List(f.T.Context(), bucket.ListRequest{Prefix: bucket.PointerPrefix})
		return err == nil && len(page.Versions) == expected
	}, admintest.ConditionTimeout, 10*time.Millisecond)
}

func TestRecoveryKeepsAReplacedFileWhoseRenameIsMissing(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.RunScript(0, "mkdir a b; for name in known missing returned unlinked; do echo $name >a/$name; done")
	f.RequireCommand("sync", "/")
	f.DenyExports("b/")
	f.RunScript(0, "mv a/known b/known; echo second >a/known")
	f.RequireCommand("sync", "a/known")
	f.RequireCommand("node", "wait")
	f.Gateways[0].Stop()
	f.RunScript(0, "for name in missing returned unlinked; do mv a/$name b/$name; echo second >a/$name; done")
	for _, path := range []string{"a/missing", "a/returned", "a/unlinked"} {
		f.RequireCommand("sync", path)
	}
	waitForPointerCount(f, 4)
	f.RunScript(0, "rm b/unlinked; mv b/returned a/returned")
	waitForPointerCount(f, 2)
	f.Gateways[1].Kill()
	f.Gateways[2].Kill()
	f.SetStoreFaults(control.Faults{})
	require.NoError(t, f.Gateways[0].Restart(t.Context()))

	report := runRecovery(f, "--lost", "2,3")
	require.Len(t, report.Exceptions, 1)
	require.Equal(t, "a/missing", report.Exceptions[0].Key)
	require.Equal(t, map[string]string{
		"a/known": "second", "b/known": "known", "a/missing": "second", report.Exceptions[0].ConflictKey: "missing",
		"a/returned": "returned", "a/unlinked": "second",
	}, readObjects(f, ""))
	waitForPointerCount(f, 0)
}

func TestRecoveryKeepsAFileWhoseReplacementIsMissing(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.RunScript(0,
		"mkdir a b c; for name in a/{known,renamed,twice,overwritten,unlinked} c/moved; do echo $name >$name; done")
	f.RequireCommand("sync", "/")
	f.DenyExports("b/")
	const replace = `replace() { echo second >b/tmp; mv b/tmp "$1"; }; `
	f.RunScript(0, replace+"mv a/known b/known; replace b/known")
	f.RequireCommand("sync", "a/known")
	f.RequireCommand("node", "wait")
	f.Gateways[0].Stop()
	f.RunScript(0, replace+`for name in renamed twice overwritten unlinked; do mv a/$name b/$name; replace b/$name; done
		mv b/twice b/again; replace b/again; echo other >a/overwritten; rm b/unlinked
		mv c b/c; replace b/c/moved; mv b/c/moved b/moved`)
	for _, path := range []string{"a", "c/moved"} {
		f.RequireCommand("sync", path)
	}
	require.Equal(t, map[string]string{"a/overwritten": "other"}, readObjects(f, ""))
	waitForPointerCount(f, 5)
	f.Gateways[1].Kill()
	f.Gateways[2].Kill()
	f.SetStoreFaults(control.Faults{})
	require.NoError(t, f.Gateways[0].Restart(t.Context()))

	report := runRecovery(f, "--lost", "2,3")
	expected := map[string]string{"a/overwritten": "other", "b/known": "second"}
	var keys []string
	for _, exception := range report.Exceptions {
		expected[exception.ConflictKey], keys = exception.Key, append(keys, exception.Key)
	}
	require.ElementsMatch(t, []string{"a/renamed", "a/twice", "a/overwritten", "c/moved"}, keys)
	require.Equal(t, expected, readObjects(f, ""))
	waitForPointerCount(f, 0)
}

func TestPointerEndsWithTheExportOfTheReplacement(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1})
	f.RunScript(0, "mkdir a b; echo first >a/doc")
	f.RequireCommand("sync", "/")
	f.DenyExports("b/")
	f.RunScript(0, "mv a/doc b/doc; echo second >b/tmp; mv b/tmp b/doc; mv b/doc b/final")
	f.RequireCommand("sync", "a/doc")
	waitForPointerCount(f, 1)
	f.SetStoreFaults(control.Faults{})
	waitForPointerCount(f, 0)
	require.Equal(t, map[string]string{"b/final": "second"}, readObjects(f, ""))
}

func TestPointerEndsWithTheExportOfTheRenameUnderAnotherLeader(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1})
	f.RunScript(0, "mkdir a b; echo first >a/doc")
	f.RequireCommand("sync", "/")
	f.DenyExports("b/")
	f.RunScript(0, "mv a/doc b/doc; echo second >a/doc")
	f.RequireCommand("sync", "a/doc")
	f.RunScript(0, "rm a/doc")
	f.RequireCommand("sync", "a/doc")
	waitForPointerCount(f, 1)
	f.Gateways[0].Stop()
	f.SetStoreFaults(control.Faults{})
	require.NoError(t, f.Gateways[0].Restart(t.Context()))
	waitForPointerCount(f, 0)
	require.Equal(t, map[string]string{"b/doc": "first"}, readObjects(f, ""))
}

func TestRefusedPointerBlocksNoExport(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1})
	f.RunScript(0, "echo left >a; echo right >b")
	f.RequireCommand("sync", "/")
	f.DenyExports(bucket.PointerPrefix)
	f.RunScript(0, "mv a swap; mv b a; mv swap b")
	f.RequireCommand("sync", "/")
	require.Equal(t, map[string]string{"a": "right", "b": "left"}, readObjects(f, ""))
}

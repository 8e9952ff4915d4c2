package admin_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/recovery"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func (f *fixture) waitForPointerCount(expected int) {
	f.t.Helper()
	require.Eventually(f.t, func() bool {
		page, err := f.bucket.List(f.t.Context(), bucket.ListRequest{Prefix: bucket.PointerPrefix})
		return err == nil && len(page.Versions) == expected
	}, conditionTimeout, 10*time.Millisecond)
}

func TestRecoveryKeepsAReplacedFileWhoseRenameIsMissing(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.runScript(0, "mkdir a b; for name in known missing returned unlinked; do echo $name >a/$name; done")
	f.requireCommand("sync", "/")
	f.denyExports("b/")
	f.runScript(0, "mv a/known b/known; echo second >a/known")
	f.requireCommand("sync", "a/known")
	f.requireCommand("node", "wait")
	f.Gateways[0].Stop()
	f.runScript(0, "for name in missing returned unlinked; do mv a/$name b/$name; echo second >a/$name; done")
	for _, path := range []string{"a/missing", "a/returned", "a/unlinked"} {
		f.requireCommand("sync", path)
	}
	f.waitForPointerCount(4)
	f.runScript(0, "rm b/unlinked; mv b/returned a/returned")
	f.waitForPointerCount(2)
	f.Gateways[1].Kill()
	f.Gateways[2].Kill()
	f.setStoreFaults(control.Faults{})
	require.NoError(t, f.Gateways[0].Restart(t.Context()))

	report := getReport[recovery.Report](f, "recover", "--lost", "2,3")
	require.Len(t, report.Exceptions, 1)
	require.Equal(t, "a/missing", report.Exceptions[0].Key)
	require.Equal(t, map[string]string{
		"a/known": "second", "b/known": "known", "a/missing": "second", report.Exceptions[0].ConflictKey: "missing",
		"a/returned": "returned", "a/unlinked": "second",
	}, f.readObjects(""))
	f.waitForPointerCount(0)
}

func TestRecoveryKeepsAFileWhoseReplacementIsMissing(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.runScript(0, "mkdir a b c; for name in a/{known,renamed,twice,overwritten,unlinked} c/moved; do echo $name >$name; done")
	f.requireCommand("sync", "/")
	f.denyExports("b/")
	const replace = `replace() { echo second >b/tmp; mv b/tmp "$1"; }; `
	f.runScript(0, replace+"mv a/known b/known; replace b/known")
	f.requireCommand("sync", "a/known")
	f.requireCommand("node", "wait")
	f.Gateways[0].Stop()
	f.runScript(0, replace+`for name in renamed twice overwritten unlinked; do mv a/$name b/$name; replace b/$name; done
		mv b/twice b/again; replace b/again; echo other >a/overwritten; rm b/unlinked
		mv c b/c; replace b/c/moved; mv b/c/moved b/moved`)
	for _, path := range []string{"a", "c/moved"} {
		f.requireCommand("sync", path)
	}
	require.Equal(t, map[string]string{"a/overwritten": "other"}, f.readObjects(""))
	f.waitForPointerCount(5)
	f.Gateways[1].Kill()
	f.Gateways[2].Kill()
	f.setStoreFaults(control.Faults{})
	require.NoError(t, f.Gateways[0].Restart(t.Context()))

	report := getReport[recovery.Report](f, "recover", "--lost", "2,3")
	expected := map[string]string{"a/overwritten": "other", "b/known": "second"}
	var keys []string
	for _, exception := range report.Exceptions {
		expected[exception.ConflictKey], keys = exception.Key, append(keys, exception.Key)
	}
	require.ElementsMatch(t, []string{"a/renamed", "a/twice", "a/overwritten", "c/moved"}, keys)
	require.Equal(t, expected, f.readObjects(""))
	f.waitForPointerCount(0)
}

func TestPointerEndsWithTheExportOfTheReplacement(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1})
	f.runScript(0, "mkdir a b; echo first >a/doc")
	f.requireCommand("sync", "/")
	f.denyExports("b/")
	f.runScript(0, "mv a/doc b/doc; echo second >b/tmp; mv b/tmp b/doc; mv b/doc b/final")
	f.requireCommand("sync", "a/doc")
	f.waitForPointerCount(1)
	f.setStoreFaults(control.Faults{})
	f.waitForPointerCount(0)
	require.Equal(t, map[string]string{"b/final": "second"}, f.readObjects(""))
}

func TestPointerEndsWithTheExportOfTheRenameUnderAnotherLeader(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1})
	f.runScript(0, "mkdir a b; echo first >a/doc")
	f.requireCommand("sync", "/")
	f.denyExports("b/")
	f.runScript(0, "mv a/doc b/doc; echo second >a/doc")
	f.requireCommand("sync", "a/doc")
	f.runScript(0, "rm a/doc")
	f.requireCommand("sync", "a/doc")
	f.waitForPointerCount(1)
	f.Gateways[0].Stop()
	f.setStoreFaults(control.Faults{})
	require.NoError(t, f.Gateways[0].Restart(t.Context()))
	f.waitForPointerCount(0)
	require.Equal(t, map[string]string{"b/doc": "first"}, f.readObjects(""))
}

func TestRefusedPointerBlocksNoExport(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1})
	f.runScript(0, "echo left >a; echo right >b")
	f.requireCommand("sync", "/")
	f.denyExports(bucket.PointerPrefix)
	f.runScript(0, "mv a swap; mv b a; mv swap b")
	f.requireCommand("sync", "/")
	require.Equal(t, map[string]string{"a": "right", "b": "left"}, f.readObjects(""))
}

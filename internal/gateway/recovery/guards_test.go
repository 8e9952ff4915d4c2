package recovery_test

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/recovery"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

var threeGateways = devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1}

// recoverWithoutFaults loses the majority, ends the faults of the store, and recovers.
func recoverWithoutFaults(f *admintest.Fixture) recovery.Report {
	loseMajority(f)
	f.SetStoreFaults(control.Faults{})
	return runRecovery(f, "--lost", "2,3")
}

func listBodies(f *admintest.Fixture, prefix string) []string {
	return slices.Collect(maps.Values(readObjects(f, prefix)))
}

func TestRecoveryKeepsAnExportOfItsOwnThatAPutReplaces(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, threeGateways)
	f.PutObject("t/unlinked", "unlinked")
	f.RequireCommand("sync", "/")
	f.DenyExports("t/")
	f.RunScript(0, "echo save >t/doc; rm t/unlinked")
	loseMajority(f)
	// The delete follows the export, and keeps the recovery from ending before the PUT.
	f.SetStoreFaults(control.Faults{
		Rules: []control.Rule{{Action: control.Throttle, Operations: []string{"DeleteObject"}, KeyPrefix: "t/"}},
	})
	var group errgroup.Group
	group.Go(func() error { _, err := f.RunCommand("recover", "--lost", "2,3"); return err })
	require.Eventually(t, func() bool {
		_, err := f.Bucket.Head(t.Context(), "t/doc", "")
		return err == nil
	}, admintest.ConditionTimeout, 10*time.Millisecond)
	f.PutObject("t/doc", "object")
	f.SetStoreFaults(control.Faults{})
	require.NoError(t, group.Wait())
	f.RequireCommand("drain")
	require.Equal(t, []string{"object"}, listBodies(f, "t/"))
	require.Equal(t, []string{"save"}, listBodies(f, keymap.RetainedPrefix+"t/"))
}

func TestRecoveryKeepsAPutThatADirectorySwapReplaces(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, threeGateways)
	f.PutObject("t/live/seen", "seen")
	f.RequireCommand("sync", "/")
	f.RunScript(0, "mkdir t/stage; echo staged >t/stage/doc; echo former >t/live/former; echo next >t/stage/former")
	f.RequireCommand("sync", "/")
	f.PutObject("t/live/doc", "object")
	f.RequireCommand("sync", "/")
	f.SetStoreFaults(control.Faults{
		Rules: []control.Rule{
			{
				Action: control.Throttle, Operations: []string{
					"HeadObject", "DeleteObject", "DeleteObjects", "CopyObject", "PutObject",
				}, KeyPrefix: "t/live/doc",
			},
		},
	})
	f.RunScript(0, "rm -r t/live; mv t/stage t/live")
	recoverWithoutFaults(f)
	require.Equal(t, "staged", readObjects(f, "t/")["t/live/doc"])
	require.ElementsMatch(t, []string{"staged", "next", "object"}, listBodies(f, "t/"))
}

func TestUploadsThatSpanTheWritesOfARecoveryAreKept(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, threeGateways)
	keys := []string{"t/created", "t/edited", "t/unlinked", "t/private/untouched"}
	f.RunScript(0, "mkdir t; mkdir -m 700 t/private")
	f.RequireCommand("sync", "/")
	for _, key := range keys[1:] {
		f.PutObject(key, "first")
	}
	f.RequireCommand("sync", "/")
	f.RequirePermissions(map[string]string{"t/private/untouched": "0 600"})
	f.DenyExports("t/")
	f.RunScript(0, "echo save >t/created; echo save >t/edited; rm t/unlinked; chmod 755 t/private")
	var completions []func()
	for _, key := range keys {
		completions = append(completions, startUpload(f, key))
	}
	recoverWithoutFaults(f)
	f.RequireCommand("sync", "/")
	for _, completeUpload := range completions {
		completeUpload()
	}
	admintest.WaitForReport(f, func([]admin.Conflict) bool {
		return strings.Count(strings.Join(listBodies(f, "t/"), " "), "object:") == len(keys)
	}, "conflicts", "list")
}

func TestRecoveryMovesThePermissionsOfOlderVersions(t *testing.T) {
	config := threeGateways
	config.BaseLayer = simdata.Layer{Count: 1, SizeDivisor: 1}
	f, unlisted := admintest.StartFixtureAsRoot(t, config), path.Dir(config.BaseLayer.GetKey(0))
	metadata := &bucket.Metadata{}
	metadata.SetAttributes(model.KindFile, model.Attributes{Mode: 0o600, UID: 1001, GID: 1001})
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	_, err := f.Bucket.Put(t.Context(), unlisted+"/open/doc", metadata, bucket.Condition{Unconditional: true},
		[]byte("first"))
	require.NoError(t, err)
	f.PutObject(unlisted+"/open/doc", "private")
	f.DenyExports(unlisted)
	f.RequireCommand("import", "/")
	f.RunScript(0, `mv "$1/open" "$1/closed"`, unlisted)
	recoverWithoutFaults(f)
	f.RequirePermissions(map[string]string{unlisted + "/closed/doc": "1001 600"})
}

func TestRecoveryMovesNoObjectThatWasDeletedBeforeTheRename(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, threeGateways)
	var group errgroup.Group
	group.SetLimit(16)
	for index := range 1010 { // The rename checks at most 1,000 keys itself.
		group.Go(func() error {
			_, err := f.Bucket.Put(t.Context(), fmt.Sprint("t/open/", index), nil, bucket.Condition{Unconditional: true})
			return err
		})
	}
	require.NoError(t, group.Wait())
	f.PutObject("t/open/deleted", "deleted")
	f.RequireCommand("sync", "/")
	lostFeed := control.FeedFaults{LossRate: 1}
	f.SetStoreFaults(control.Faults{Feed: lostFeed})
	_, err := f.Bucket.Delete(t.Context(), "t/open/deleted", bucket.Condition{Unconditional: true})
	require.NoError(t, err)
	f.SetStoreFaults(control.Faults{
		Feed: lostFeed, Rules: []control.Rule{{Action: control.Throttle, KeySuffix: "/deleted"}},
	})
	f.RunScript(0, "mv t/open t/closed")
	recoverWithoutFaults(f)
	require.NotContains(t, readObjects(f, "t/closed/deleted"), "t/closed/deleted")
}

func TestRecoveryKeepsAnUnexportedModeOfTheRoot(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, threeGateways)
	f.RunScript(0, "chmod 750 .")
	f.DenyExports(".duplexfs/root")
	f.RunScript(0, "chmod 700 .")
	require.Len(t, recoverWithoutFaults(f).Exceptions, 1)
	f.RequirePermissions(map[string]string{".": "0 700"})
}

func TestReplacementThatSpansARecoveryKeepsAPut(t *testing.T) {
	t.Parallel()
	// Each case has its commands before the PUT of d/doc, after that PUT, and after the recovery.
	cases := map[string][3]string{
		"moved":    {"echo file >d/doc.tmp", "mv d e", "mv e/doc.tmp e/doc"},
		"swapped":  {"mkdir stage; echo file >stage/doc", "mv d old", "mv stage d; rm -r old"},
		"unlinked": {"echo file >d/doc.tmp", "rm d/doc", "mv d/doc.tmp d/doc"},
	}
	f := admintest.StartFixture(t, threeGateways)
	runPhase := func(index int) {
		for name, commands := range cases {
			f.RunScript(0, `cd "$1"; `+commands[index], name)
		}
		f.RequireCommand("sync", "/")
	}
	f.RunScript(0, "mkdir -p {moved,swapped,unlinked}/d")
	runPhase(0)
	for name := range cases {
		f.PutObject(name+"/d/doc", "object")
	}
	f.RequireCommand("sync", "/")
	runPhase(1)
	recoverWithoutFaults(f)
	runPhase(2)
	for name := range cases {
		require.Equal(t, []string{"file"}, listBodies(f, name+"/"), name)
		require.Equal(t, []string{"object"}, listBodies(f, keymap.RetainedPrefix+name+"/"), name)
	}
}

func TestServerErrorsOfOneKeyDoNotBlockARecovery(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, threeGateways)
	f.SetStoreFaults(control.Faults{
		Rules: []control.Rule{{Action: control.Fail, Operations: []string{"PutObject"}, KeySuffix: "damaged"}},
	})
	f.RunScript(0, "echo save >damaged")
	loseMajority(f)
	report := runRecovery(f, "--lost", "2,3")
	require.Len(t, report.Exceptions, 1)
	require.Equal(t, map[string]string{report.Exceptions[0].ConflictKey: "save"}, readObjects(f, ""))
}

func TestRecoveryKeepsLaterPermissionsThatTheSurvivorHasMissed(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, threeGateways)
	replaceDocument := func(script, expected string) {
		f.RunScript(0, script)
		f.RequireCommand("sync", "/")
		f.PutObject("doc", expected)
		f.RequireCommand("sync", "/")
		f.RequirePermissions(map[string]string{"doc": expected})
	}
	replaceDocument(": >doc; chown 1001:1001 doc; chmod 660 doc", "1001 660")
	f.RequireCommand("node", "wait")
	f.Gateways[0].Stop()
	replaceDocument("chown 1002:1002 doc; chmod 600 doc", "1002 600")
	f.Gateways[1].Kill()
	f.Gateways[2].Kill()
	require.NoError(t, f.Gateways[0].Restart(t.Context()))
	runRecovery(f, "--lost", "2,3")
	f.RequirePermissions(map[string]string{"doc": "1002 600"})
}

// interruptRecoveryBeforeAnnotations leaves a cluster whose shards have resumed, and lack their extended attributes.
func interruptRecoveryBeforeAnnotations(f *admintest.Fixture) {
	f.RequireCommand("sync", "/")
	loseMajority(f)
	// No annotation is applied before the root exists again, which needs this key.
	f.SetStoreFaults(control.Faults{Rules: []control.Rule{{Action: control.Throttle, KeyPrefix: ".duplexfs/root"}}})
	interruptRecovery(f, "restoring extended attributes")
	f.SetStoreFaults(control.Faults{})
}

func TestUploadThatSpansARestoreIsKept(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1})
	first := f.PutObject("doc", "first")
	f.PutObject("doc", "second")
	f.RequireCommand("sync", "/")
	completeUpload := startUpload(f, "doc")
	f.RequireCommand("restore", "doc", "--version", string(first.Version))
	completeUpload()
	admintest.WaitForReport(f, func(conflicts []admin.Conflict) bool { return len(conflicts) > 0 }, "conflicts", "list")
	require.ElementsMatch(t, []string{"first", "object:doc"},
		strings.Fields(f.RunScript(0, "for name in doc*; do cat $name; echo; done")))
}

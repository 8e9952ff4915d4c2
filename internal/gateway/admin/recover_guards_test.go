package admin_test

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
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// The writes of a recovery need the same protection as ordinary exports.

var threeGateways = devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1}

// recoverWithoutFaults loses the majority, ends the faults of the store, and recovers.
func (f *fixture) recoverWithoutFaults() recovery.Report {
	f.loseMajority()
	f.setStoreFaults(control.Faults{})
	return getReport[recovery.Report](f, "recover", "--lost", "2,3")
}

func (f *fixture) listBodies(prefix string) []string {
	return slices.Collect(maps.Values(f.readObjects(prefix)))
}

func TestRecoveryKeepsAnExportOfItsOwnThatAPutReplaces(t *testing.T) {
	t.Parallel()
	f := startFixture(t, threeGateways)
	f.putObject("t/unlinked", "unlinked")
	f.requireCommand("sync", "/")
	f.denyExports("t/")
	f.runScript(0, "echo save >t/doc; rm t/unlinked")
	f.loseMajority()
	// The delete follows the export, and keeps the recovery from ending before the PUT.
	f.setStoreFaults(control.Faults{Rules: []control.Rule{{Action: control.Throttle, Operations: []string{"DeleteObject"}, KeyPrefix: "t/"}}})
	var group errgroup.Group
	group.Go(func() error { _, err := f.runCommand("recover", "--lost", "2,3"); return err })
	require.Eventually(t, func() bool { _, err := f.bucket.Head(t.Context(), "t/doc", ""); return err == nil }, conditionTimeout, 10*time.Millisecond)
	f.putObject("t/doc", "object")
	f.setStoreFaults(control.Faults{})
	require.NoError(t, group.Wait())
	f.requireCommand("drain")
	require.Equal(t, []string{"object"}, f.listBodies("t/"))
	require.Equal(t, []string{"save"}, f.listBodies(keymap.RetainedPrefix+"t/"))
}

func TestRecoveryKeepsAPutThatADirectorySwapReplaces(t *testing.T) {
	t.Parallel()
	f := startFixture(t, threeGateways)
	f.putObject("t/live/seen", "seen")
	f.requireCommand("sync", "/")
	f.runScript(0, "mkdir t/stage; echo staged >t/stage/doc; echo former >t/live/former; echo next >t/stage/former")
	f.requireCommand("sync", "/")
	f.putObject("t/live/doc", "object")
	f.requireCommand("sync", "/")
	f.setStoreFaults(control.Faults{Rules: []control.Rule{{Action: control.Throttle, Operations: []string{"HeadObject", "DeleteObject", "DeleteObjects", "CopyObject", "PutObject"}, KeyPrefix: "t/live/doc"}}})
	f.runScript(0, "rm -r t/live; mv t/stage t/live")
	f.recoverWithoutFaults()
	require.Equal(t, "staged", f.readObjects("t/")["t/live/doc"])
	require.ElementsMatch(t, []string{"staged", "next", "object"}, f.listBodies("t/"))
}

func TestUploadsThatSpanTheWritesOfARecoveryAreKept(t *testing.T) {
	f := startFixtureAsRoot(t, threeGateways)
	keys := []string{"t/created", "t/edited", "t/unlinked", "t/private/untouched"}
	f.runScript(0, "mkdir t; mkdir -m 700 t/private")
	f.requireCommand("sync", "/")
	for _, key := range keys[1:] {
		f.putObject(key, "first")
	}
	f.requireCommand("sync", "/")
	f.requirePermissions(map[string]string{"t/private/untouched": "0 600"})
	f.denyExports("t/")
	f.runScript(0, "echo save >t/created; echo save >t/edited; rm t/unlinked; chmod 755 t/private")
	var completions []func()
	for _, key := range keys {
		completions = append(completions, f.startUpload(key))
	}
	f.recoverWithoutFaults()
	f.requireCommand("sync", "/")
	for _, completeUpload := range completions {
		completeUpload()
	}
	waitForReport(f, func([]admin.Conflict) bool {
		return strings.Count(strings.Join(f.listBodies("t/"), " "), "object:") == len(keys)
	}, "conflicts", "list")
}

func TestRecoveryMovesThePermissionsOfOlderVersions(t *testing.T) {
	config := threeGateways
	config.BaseLayer = simdata.Layer{Count: 1, SizeDivisor: 1}
	f, unlisted := startFixtureAsRoot(t, config), path.Dir(config.BaseLayer.GetKey(0))
	metadata := &bucket.Metadata{}
	metadata.SetAttributes(model.KindFile, model.Attributes{Mode: 0o600, UID: 1001, GID: 1001})
	f.setStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	_, err := f.bucket.Put(t.Context(), unlisted+"/open/doc", metadata, bucket.Condition{Unconditional: true}, []byte("first"))
	require.NoError(t, err)
	f.putObject(unlisted+"/open/doc", "private")
	f.denyExports(unlisted)
	f.requireCommand("import", "/")
	f.runScript(0, `mv "$1/open" "$1/closed"`, unlisted)
	f.recoverWithoutFaults()
	f.requirePermissions(map[string]string{unlisted + "/closed/doc": "1001 600"})
}

func TestRecoveryMovesNoObjectThatWasDeletedBeforeTheRename(t *testing.T) {
	t.Parallel()
	f := startFixture(t, threeGateways)
	var group errgroup.Group
	group.SetLimit(16)
	for index := range 1010 { // The rename checks at most 1,000 keys itself.
		group.Go(func() error {
			_, err := f.bucket.Put(t.Context(), fmt.Sprint("t/open/", index), nil, bucket.Condition{Unconditional: true})
			return err
		})
	}
	require.NoError(t, group.Wait())
	f.putObject("t/open/deleted", "deleted")
	f.requireCommand("sync", "/")
	lostFeed := control.FeedFaults{LossRate: 1}
	f.setStoreFaults(control.Faults{Feed: lostFeed})
	_, err := f.bucket.Delete(t.Context(), "t/open/deleted", bucket.Condition{Unconditional: true})
	require.NoError(t, err)
	f.setStoreFaults(control.Faults{Feed: lostFeed, Rules: []control.Rule{{Action: control.Throttle, KeySuffix: "/deleted"}}})
	f.runScript(0, "mv t/open t/closed")
	f.recoverWithoutFaults()
	require.NotContains(t, f.readObjects("t/closed/deleted"), "t/closed/deleted")
}

func TestRecoveryKeepsAnUnexportedModeOfTheRoot(t *testing.T) {
	f := startFixtureAsRoot(t, threeGateways)
	f.runScript(0, "chmod 750 .")
	f.denyExports(".duplexfs/root")
	f.runScript(0, "chmod 700 .")
	require.Len(t, f.recoverWithoutFaults().Exceptions, 1)
	f.requirePermissions(map[string]string{".": "0 700"})
}

func TestReplacementThatSpansARecoveryKeepsAPut(t *testing.T) {
	t.Parallel()
	// Each case has its commands before the PUT of d/doc, after that PUT, and after the recovery.
	cases := map[string][3]string{
		"moved":    {"echo file >d/doc.tmp", "mv d e", "mv e/doc.tmp e/doc"},
		"swapped":  {"mkdir stage; echo file >stage/doc", "mv d old", "mv stage d; rm -r old"},
		"unlinked": {"echo file >d/doc.tmp", "rm d/doc", "mv d/doc.tmp d/doc"},
	}
	f := startFixture(t, threeGateways)
	runPhase := func(index int) {
		for name, commands := range cases {
			f.runScript(0, `cd "$1"; `+commands[index], name)
		}
		f.requireCommand("sync", "/")
	}
	f.runScript(0, "mkdir -p {moved,swapped,unlinked}/d")
	runPhase(0)
	for name := range cases {
		f.putObject(name+"/d/doc", "object")
	}
	f.requireCommand("sync", "/")
	runPhase(1)
	f.recoverWithoutFaults()
	runPhase(2)
	for name := range cases {
		require.Equal(t, []string{"file"}, f.listBodies(name+"/"), name)
		require.Equal(t, []string{"object"}, f.listBodies(keymap.RetainedPrefix+name+"/"), name)
	}
}

func TestServerErrorsOfOneKeyDoNotBlockARecovery(t *testing.T) {
	t.Parallel()
	f := startFixture(t, threeGateways)
	f.setStoreFaults(control.Faults{Rules: []control.Rule{{Action: control.Fail, Operations: []string{"PutObject"}, KeySuffix: "damaged"}}})
	f.runScript(0, "echo save >damaged")
	f.loseMajority()
	report := getReport[recovery.Report](f, "recover", "--lost", "2,3")
	require.Len(t, report.Exceptions, 1)
	require.Equal(t, map[string]string{report.Exceptions[0].ConflictKey: "save"}, f.readObjects(""))
}

func TestRecoveryKeepsLaterPermissionsThatTheSurvivorHasMissed(t *testing.T) {
	f := startFixtureAsRoot(t, threeGateways)
	replaceDocument := func(script, expected string) {
		f.runScript(0, script)
		f.requireCommand("sync", "/")
		f.putObject("doc", expected)
		f.requireCommand("sync", "/")
		f.requirePermissions(map[string]string{"doc": expected})
	}
	replaceDocument(": >doc; chown 1001:1001 doc; chmod 660 doc", "1001 660")
	f.requireCommand("node", "wait")
	f.Gateways[0].Stop()
	replaceDocument("chown 1002:1002 doc; chmod 600 doc", "1002 600")
	f.Gateways[1].Kill()
	f.Gateways[2].Kill()
	require.NoError(t, f.Gateways[0].Restart(t.Context()))
	f.requireCommand("recover", "--lost", "2,3")
	f.requirePermissions(map[string]string{"doc": "1002 600"})
}

// interruptRecoveryBeforeAnnotations leaves a cluster whose shards have resumed, and lack their extended attributes.
func (f *fixture) interruptRecoveryBeforeAnnotations() {
	f.requireCommand("sync", "/")
	f.loseMajority()
	// No annotation is applied before the root exists again, which needs this key.
	f.setStoreFaults(control.Faults{Rules: []control.Rule{{Action: control.Throttle, KeyPrefix: ".duplexfs/root"}}})
	f.interruptRecovery("restoring extended attributes")
	f.setStoreFaults(control.Faults{})
}

func TestUploadThatSpansARestoreIsKept(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1})
	first := f.putObject("doc", "first")
	f.putObject("doc", "second")
	f.requireCommand("sync", "/")
	completeUpload := f.startUpload("doc")
	f.requireCommand("restore", "doc", "--version", string(first.Version))
	completeUpload()
	waitForReport(f, func(conflicts []admin.Conflict) bool { return len(conflicts) > 0 }, "conflicts", "list")
	require.ElementsMatch(t, []string{"first", "object:doc"}, strings.Fields(f.runScript(0, "for name in doc*; do cat $name; echo; done")))
}

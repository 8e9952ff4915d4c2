package admin_test

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/recovery"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func (f *fixture) startUpload(key string) (completeUpload func()) {
	upload, err := f.bucket.CreateUpload(f.t.Context(), key, nil)
	require.NoError(f.t, err)
	part, err := upload.PutPart(f.t.Context(), 1, []byte("object:"+key+"\n"))
	require.NoError(f.t, err)
	return func() {
		_, err := upload.Complete(f.t.Context(), []bucket.Part{part}, bucket.Condition{Unconditional: true})
		require.NoError(f.t, err)
	}
}

func TestRecoveryKeepsTheLosersOfPendingRaces(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1, GatewayArgs: []string{"--race-window", "5m"}})
	completeEarly, completeLate := f.startUpload("b/early"), f.startUpload("c/late")
	f.runScript(0, "mkdir a b c; for path in a/put b/early c/late; do echo save:$path >$path; done")
	f.requireCommand("sync", "/")
	f.loseMajority()
	f.putObject("a/put", "object:a/put\n")
	completeEarly()

	report := getReport[recovery.Report](f, "recover", "--lost", "2,3")
	require.Empty(t, report.Exceptions)
	completeLate()
	waitForReport(f, func(conflicts []admin.Conflict) bool { return len(conflicts) >= 2 }, "conflicts", "list")
	require.ElementsMatch(t, []string{"object:a/put", "object:b/early", "object:c/late", "save:b/early", "save:c/late"},
		strings.Fields(f.runScript(0, "cat */*")))
	f.requireCommand("drain")
	require.Equal(t, []string{"save:a/put"}, f.listBodies(keymap.RetainedPrefix))
}

func TestRecoveryDoesNotRepeatAnExportThatWasDeletedSince(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.denyExports("job")
	f.runScript(0, "for name in job-unlinked job-renamed; do echo $name >$name; done")
	f.requireCommand("node", "wait")
	f.Gateways[0].Stop()
	f.setStoreFaults(control.Faults{})
	f.requireCommand("sync", "/")
	f.runScript(0, "rm job-unlinked; mv job-renamed done")
	f.requireCommand("sync", "/")
	f.Gateways[1].Kill()
	f.Gateways[2].Kill()
	require.NoError(t, f.Gateways[0].Restart(t.Context()))

	report := getReport[recovery.Report](f, "recover", "--lost", "2,3")
	require.Len(t, report.Exceptions, 2)
	require.ElementsMatch(t, []string{"done", report.Exceptions[0].ConflictKey, report.Exceptions[1].ConflictKey}, slices.Collect(maps.Keys(f.readObjects(""))))
}

func TestRecoveryCopyInAnAncestorCannotReplaceAnUnrelatedFile(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.runScript(0, "mkdir -p tree/case; echo unrelated >tree/index")
	f.requireCommand("sync", "/")
	f.denyExports("tree/case/")
	f.runScript(0, "echo refused >tree/case/index")
	f.loseMajority()
	report := getReport[recovery.Report](f, "recover", "--lost", "2,3")
	require.Len(t, report.Exceptions, 1)
	_, err := f.runCommand("conflicts", "resolve", report.Exceptions[0].ConflictKey, "--keep", "copy")
	require.ErrorContains(t, err, "is from another directory")
	require.Equal(t, "unrelated", f.runScript(0, "cat tree/index"))
}

func TestStaleReaderKeepsAPutAfterRecoveryFromAShorterLog(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.requireCommand("node", "wait")
	f.Gateways[0].Stop()
	f.runScript(0, "for index in {1..200}; do echo $index >counter; done; rm counter")
	f.putObject("state", "read")
	f.requireCommand("sync", "/")
	path := filepath.Join(f.Hosts[0].MountPath, "state") // The root is the one directory that keeps its inode number.
	_, err := os.ReadFile(path)
	require.NoError(t, err)
	f.Gateways[1].Kill()
	f.Gateways[2].Kill()
	require.NoError(t, f.Gateways[0].Restart(t.Context()))
	f.requireCommand("recover", "--lost", "2,3")

	f.putObject("state", "unread")
	f.requireCommand("sync", "/")
	require.NoError(t, os.WriteFile(path, []byte("stale"), 0o644))
	f.requireCommand("sync", "/")
	require.ElementsMatch(t, []string{"stale", "unread"}, slices.Collect(maps.Values(f.readObjects(""))))
}

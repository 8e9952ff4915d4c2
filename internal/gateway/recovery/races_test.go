package recovery_test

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
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func startUpload(f *admintest.Fixture, key string) (completeUpload func()) {
	upload, err := f.Bucket.CreateUpload(f.T.Context(), key, nil)
	require.NoError(f.T, err)
	part, err := upload.PutPart(f.T.Context(), 1, []byte("object:"+key+"\n"))
	require.NoError(f.T, err)
	return func() {
		_, err := upload.Complete(f.T.Context(), []bucket.Part{part}, bucket.Condition{Unconditional: true})
		require.NoError(f.T, err)
	}
}

func TestRecoveryKeepsTheLosersOfPendingRaces(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{
		Gateways: 3, Stores: 1, Hosts: 1, GatewayArgs: []string{"--race-window", "5m"},
	})
	completeEarly, completeLate := startUpload(f, "b/early"), startUpload(f, "c/late")
	f.RunScript(0, "mkdir a b c; for path in a/put b/early c/late; do echo save:$path >$path; done")
	f.RequireCommand("sync", "/")
	loseMajority(f)
	f.PutObject("a/put", "object:a/put\n")
	completeEarly()

	report := runRecovery(f, "--lost", "2,3")
	require.Empty(t, report.Exceptions)
	completeLate()
	admintest.WaitForReport(f, func(conflicts []admin.Conflict) bool { return len(conflicts) >= 3 }, "conflicts", "list")
	require.ElementsMatch(t, []string{"object:a/put", "object:b/early", "object:c/late", "save:b/early", "save:c/late"},
		strings.Fields(f.RunScript(0, "cat */*")))
	f.RequireCommand("drain")
	require.Equal(t, []string{"save:a/put"}, listBodies(f, keymap.RetainedPrefix))
}

func TestRecoveryDoesNotRepeatAnExportThatWasDeletedSince(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.DenyExports("job")
	f.RunScript(0, "for name in job-unlinked job-renamed; do echo $name >$name; done")
	f.RequireCommand("node", "wait")
	f.Gateways[0].Stop()
	f.SetStoreFaults(control.Faults{})
	f.RequireCommand("sync", "/")
	f.RunScript(0, "rm job-unlinked; mv job-renamed done")
	f.RequireCommand("sync", "/")
	f.Gateways[1].Kill()
	f.Gateways[2].Kill()
	require.NoError(t, f.Gateways[0].Restart(t.Context()))

	report := runRecovery(f, "--lost", "2,3")
	require.Len(t, report.Exceptions, 2)
	require.ElementsMatch(t, []string{
		"done", report.Exceptions[0].ConflictKey, report.Exceptions[1].ConflictKey,
	}, slices.Collect(maps.Keys(readObjects(f, ""))))
}

func TestRecoveryCopyInAnAncestorCannotReplaceAnUnrelatedFile(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.RunScript(0, "mkdir -p tree/case; echo unrelated >tree/index")
	f.RequireCommand("sync", "/")
	f.DenyExports("tree/case/")
	f.RunScript(0, "echo refused >tree/case/index")
	loseMajority(f)
	report := runRecovery(f, "--lost", "2,3")
	require.Len(t, report.Exceptions, 1)
	_, err := f.RunCommand("conflicts", "resolve", report.Exceptions[0].ConflictKey, "--keep", "copy")
	require.ErrorContains(t, err, "is from another directory")
	require.Equal(t, "unrelated", f.RunScript(0, "cat tree/index"))
}

func TestStaleReaderKeepsAPutAfterRecoveryFromAShorterLog(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.RequireCommand("node", "wait")
	f.Gateways[0].Stop()
	for range 20 { // Each script has its own timeout.
		f.RunScript(0, "for index in {1..10}; do echo $$.$index >counter; done")
	}
	f.RunScript(0, "rm counter")
	f.PutObject("state", "read")
	f.RequireCommand("sync", "/")
	path := filepath.Join(f.Hosts[0].MountPath, "state") // The root is the one directory that keeps its inode number.
	_, err := os.ReadFile(path)
	require.NoError(t, err)
	f.Gateways[1].Kill()
	f.Gateways[2].Kill()
	require.NoError(t, f.Gateways[0].Restart(t.Context()))
	runRecovery(f, "--lost", "2,3")

	f.PutObject("state", "unread")
	f.RequireCommand("sync", "/")
	require.NoError(t, os.WriteFile(path, []byte("stale"), 0o644))
	f.RequireCommand("sync", "/")
	require.ElementsMatch(t, []string{"stale", "unread"}, slices.Collect(maps.Values(readObjects(f, ""))))
}

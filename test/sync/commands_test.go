package sync

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// commandFixture is a cluster for `duplexfs import` and `duplexfs sync`, with paths relative to its root.
type commandFixture struct {
	*devcluster.Cluster
	t       *testing.T
	objects bench.Objects
}

func startCommandFixture(t *testing.T, config devcluster.Config) commandFixture {
	e2e.RunInParallel(t)
	config.Hosts, config.Stores = 1, 1
	cluster := devclustertest.Start(t, config)
	objects, err := bench.OpenObjects(t.Context(), &cluster.Info)
	require.NoError(t, err)
	return commandFixture{cluster, t, objects}
}

func (f commandFixture) getPath(name string) string { return filepath.Join(f.Hosts[0].MountPath, name) }

func (f commandFixture) tryCommand(arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	return exec.CommandContext(ctx, f.Config.Binary,
		append(arguments, "--json", "--cluster", f.InfoPath())...).CombinedOutput()
}

func (f commandFixture) runCommand(arguments ...string) []byte {
	output, err := f.tryCommand(arguments...)
	require.NoError(f.t, err, string(output))
	return output
}

func (f commandFixture) listKeys(prefix string) []string {
	keys, err := f.objects.ListKeys(f.t.Context(), prefix)
	require.NoError(f.t, err)
	return keys
}

func (f commandFixture) importPrefix(prefix string) (keyCount int) {
	var report struct{ Keys int }
	require.NoError(f.t, json.Unmarshal(f.runCommand("import", prefix), &report))
	return report.Keys
}

func TestSyncNeedsNeitherFeedNorExportDelay(t *testing.T) {
	f := startCommandFixture(t, devcluster.Config{GatewayArgs: []string{"--export-delay=20s"}})
	require.NoError(t, os.MkdirAll(f.getPath("tree/old"), 0o755))
	for _, name := range []string{"tree/old/moved", "tree/unlinked", "tree/deleted"} {
		require.NoError(t, os.WriteFile(f.getPath(name), []byte(name), 0o644))
	}
	f.runCommand("sync", f.getPath("tree"))
	require.Subset(t, f.listKeys("tree/"), []string{"old/moved", "unlinked", "deleted"})

	require.NoError(t, f.StoreAdmin().SetFaults(t.Context(), control.Faults{Feed: control.FeedFaults{Stalled: true}}))
	require.NoError(t, os.Remove(f.getPath("tree/unlinked")))
	require.NoError(t, os.Rename(f.getPath("tree/old"), f.getPath("tree/new")))
	require.NoError(t, f.objects.DeleteObject(t.Context(), "tree/deleted"))
	require.NoError(t, f.objects.PutObjectIfAbsent(t.Context(), "tree/added/object", []byte("body")))
	f.runCommand("sync", "tree")

	keys := f.listKeys("tree/")
	require.Contains(t, keys, "new/moved")
	require.NotContains(t, keys, "old/moved")
	require.NotContains(t, keys, "unlinked")
	require.FileExists(t, f.getPath("tree/added/object"))
	require.NoFileExists(t, f.getPath("tree/deleted"))
}

func TestStuckKeyIsReportedAndKeepsItsData(t *testing.T) {
	f := startCommandFixture(t, devcluster.Config{Gateways: 1})
	denial := control.Rule{Action: control.Deny, Operations: []string{"PutObject"}, KeyPrefix: "denied"}
	require.NoError(t, f.StoreAdmin().SetFaults(t.Context(), control.Faults{Rules: []control.Rule{denial}}))
	for _, name := range []string{"denied", "other"} {
		require.NoError(t, os.WriteFile(f.getPath(name), []byte(name), 0o644))
	}
	f.runCommand("sync", "other")
	output, err := f.tryCommand("sync", "denied")
	require.Error(t, err)
	require.Contains(t, string(output), "AccessDenied")
	require.Eventually(t, func() bool {
		output, _ := f.tryCommand("status")
		return bytes.Contains(output, []byte("AccessDenied"))
	}, time.Minute, 100*time.Millisecond)

	require.NoError(t, f.StoreAdmin().ResetFaults(t.Context()))
	f.runCommand("sync", "denied")
	body, err := f.objects.GetObject(t.Context(), "denied")
	require.NoError(t, err)
	require.Equal(t, "denied", string(body))
}

func TestBucketOfTwoBillionObjectsIsUsableWithoutImport(t *testing.T) {
	layer := simdata.Layer{Count: 2_000_000_000, SizeDivisor: 64}
	f := startCommandFixture(t, devcluster.Config{BaseLayer: layer})
	const index = 1_234_567_891
	content, err := os.ReadFile(f.getPath(layer.GetKey(index)))
	require.NoError(t, err)
	require.Equal(t, layer.GetDocument(index), content)

	claim := path.Dir(layer.GetKey(index))
	require.NoError(t, os.Rename(f.getPath(claim), f.getPath("closed")))
	require.NoDirExists(t, f.getPath(claim))
	f.runCommand("sync", "closed")
	f.runCommand("sync", claim)
	require.Len(t, f.listKeys("closed/"), simdata.DocumentsPerClaim)
	require.Empty(t, f.listKeys(claim+"/"))
}

func TestImportListsEachKeyOnce(t *testing.T) {
	layer := simdata.Layer{Count: 20_000, SizeDivisor: 64}
	f := startCommandFixture(t, devcluster.Config{BaseLayer: layer, Gateways: 1, GatewayArgs: []string{"--scan-rate=1"}})
	require.Equal(t, layer.Count, f.importPrefix("claims/"))
	require.Zero(t, f.importPrefix("claims/"))
	output, err := f.tryCommand("import", "absent/")
	require.Error(t, err)
	require.Contains(t, string(output), `no key has the prefix "absent/"`)
}

func TestSyncReturnsAfterChmodOfDirectoryWhoseKeyHasABody(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.PutObject("folder/", "body")
	f.WaitForOutput(f.Hosts[0], "cat folder/%s3object", "body")
	f.Hosts[0].RunScript("chmod 700 folder")
	ctx, cancel := context.WithTimeout(t.Context(), e2e.ConditionTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, f.Cluster.Config.Binary, "sync", f.Directory, "--cluster",
		f.Cluster.InfoPath()).CombinedOutput()
	require.NoError(t, err, "%s", output)
	f.WaitForObject("folder/", "body")

	f.Hosts[0].RunScript("rm folder/%s3object")
	f.RunTool("sync", f.Directory)
	require.Equal(t, "0040700", f.HeadObject("folder/").Metadata["file-permissions"])
}

package operations

import (
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestRacesAreDecidedAcrossRecovery(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	for _, name := range []string{"scan.tmp", "log", "log.1", "state", "edited"} {
		f.Hosts[0].MustWriteFile(name, name)
	}
	f.WaitForObject("edited", "edited")
	f.Hosts[0].RequireContent("state", "state")
	f.Hosts[0].RequireContent("edited", "edited")
	f.RunTool("sync", f.Directory)
	f.RunTool("node", "wait") // The survivor must have every change.
	f.Cluster.Gateways[1].Kill()
	f.Cluster.Gateways[2].Kill()
	f.PutObject("scan", "object")
	f.AppendToObject("edited", " by a client") // keeps the metadata of the export
	f.RunTool("recover", "--lost", "2,3")

	f.WaitForOutput(f.Hosts[0], "touch probe && rm probe && stat -c %s scan", "6")
	// A lookup of the last second can belong to the rename call.
	f.Hosts[0].RunScript("sleep 1.5; mv scan.tmp scan; mv log.1 log.2; mv log log.1")
	f.Hosts[0].MustWriteFile("state", "new state")
	f.Hosts[0].MustWriteFile("edited", "stale")
	require.NoError(t, f.SyncAndCompare(e2e.Tree{
		"scan": "scan.tmp", e2e.RetainedPrefix + "scan": "object", "log.1": "log", "log.2": "log.1",
		"state": "new state", "edited": "stale", "edited.conflict": "edited by a client",
	}))
}

func TestRacesOfMovedDirectoriesAreDecidedAcrossRecovery(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.Hosts[0].RunScript(
		"mkdir batch staging new current; for name in batch staging new current; do printf $name > $name/scan; done")
	f.RunTool("sync", f.Directory)
	f.RunTool("node", "wait") // The survivor must have every change.
	f.Cluster.Gateways[1].Kill()
	f.Cluster.Gateways[2].Kill()
	f.PutObject("scan", "first object")
	f.PutObject("live/scan", "second object")
	f.RunTool("recover", "--lost", "2,3")

	f.WaitForOutput(f.Hosts[0], "touch probe && rm probe && stat -c %s scan", "12")
	f.Hosts[0].RunScript("mv batch done; mv live old; mv staging live; mv current previous; mv new current")
	f.RunTool("sync", f.Directory)
	f.Hosts[0].RunScript("mv done/scan scan; rm -r done old previous")
	f.WaitForTree(e2e.Tree{
		"scan": "batch", e2e.RetainedPrefix + "scan": "first object",
		"live/scan": "staging", e2e.RetainedPrefix + "live/scan": "second object", "current/scan": "new",
	})
}

func TestRestoreReportsAFileWhoseVersionHasExpired(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("echo -n original > expired")
	f.ImportObject("intact", "original")
	f.RunTool("sync", f.Directory)
	moment := f.Hosts[0].RunScript("date -u +%FT%T.%NZ; sleep 1.5") // The store's times have whole seconds.
	f.Hosts[0].RunScript("echo -n damaged > expired; echo -n later > created")
	f.DeleteObject("absent")
	f.RunTool("sync", f.Directory)
	f.DeleteNoncurrentVersions()
	arguments := []string{"restore", f.Directory, "--at", moment, "--cluster", f.Cluster.InfoPath()}
	output, err := exec.CommandContext(t.Context(), f.Cluster.Config.Binary, arguments...).CombinedOutput()
	require.Error(t, err)
	require.Regexp(t, `failed .*/expired: `, string(output))
	require.Contains(t, string(output), "Failed: 1.")
}

func startLinkedFile(t *testing.T) (*e2e.Fixture, *e2e.StoreProxy) {
	f, proxy := e2e.StartProxiedCluster(t)
	f.ImportObject("incoming", "0123456789")
	f.Hosts[0].RunScript("ln incoming doc")
	f.RunTool("sync", f.Directory)
	return f, proxy
}

// editAndExpireIncoming saves an edit through the name incoming, and deletes the version that holds
// the other bytes before the export of doc can read them.
func editAndExpireIncoming(f *e2e.Fixture, proxy *e2e.StoreProxy) {
	versionID := *f.HeadObject("incoming").VersionId
	file := f.Hosts[0].StartWrite("incoming", os.O_WRONLY, "new")
	f.ApplyToGateways(control.Rule{
		Action: control.Throttle, Operations: []string{"HeadObject"}, KeyPrefix: f.Bucket.Prefix,
	})
	require.NoError(f.T, file.Close())
	require.NoError(f.T, f.Hosts[0].Unlink("incoming"))
	// An export sends at most 3 HEAD requests and their hedges, so by then one of an earlier revision has failed.
	proxy.WaitForRequests(f, 7, func(request *http.Request) bool {
		return request.Method == http.MethodHead && strings.HasSuffix(request.URL.Path, "/doc")
	})
	f.WaitUntil(func() error { return f.CompareBucket(e2e.Tree{"doc": "0123456789"}) })
	f.DeleteVersionPermanently("incoming", versionID)
	f.SetStoreFaults(control.Faults{})
}

func TestSalvageTakesUnchangedBytesFromTheIntactObject(t *testing.T) {
	f, proxy := startLinkedFile(t)
	editAndExpireIncoming(f, proxy)
	f.WaitForTree(e2e.Tree{"doc": "new3456789"})
}

func TestSalvageKeepsTheIntactObjectOfAnOlderRevision(t *testing.T) {
	f, proxy := startLinkedFile(t)
	// A smaller export would be cached.
	file := f.Hosts[0].StartWrite("incoming", os.O_WRONLY, e2e.GenerateContent(1, 2<<20))
	f.ApplyToGateways(control.Rule{
		Action: control.Throttle, Operations: []string{"HeadObject"}, KeyPrefix: f.Bucket.Prefix + "doc",
	})
	require.NoError(t, file.Close())
	f.RunTool("sync", f.Directory+"/incoming")
	editAndExpireIncoming(f, proxy)
	f.WaitForTree(e2e.Tree{"doc": "0123456789", "doc.conflict": "new"})
}

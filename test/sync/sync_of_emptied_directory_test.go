package sync

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestSyncExportsTheMarkerOfAnEmptiedDirectory(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("inbox/job", "body")
	require.NoError(t, f.Hosts[0].Unlink("inbox/job"))
	f.RunTool("sync", f.Directory)
	require.NoError(t, f.CompareBucket(e2e.Tree{"inbox/": ""}))
}

// The walk misses a prefix whose emptied directory is pruned during it. The proxy has that effect without the timing.
func TestSyncImportsKeyThatItsWalkHasMissed(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	f.WaitForMeasuredFeed()
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	var isWritten atomic.Bool
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		query := request.URL.Query()
		if query.Get("prefix") == f.Bucket.Prefix && !query.Has("delimiter") && query.Get("max-keys") != "1" &&
			!isWritten.Swap(true) {
			f.PutObject("spool/job", "body")
		}
		proxy.Store.ServeHTTP(writer, request)
	})
	f.RunTool("sync", f.Directory)
	f.Hosts[0].RequireContent("spool/job", "body")
}

func TestSyncRemovesTheAncestorsOfADeletedKey(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	keys := []string{"closed/2026/01/scan", "closed/2026/02/scan", "closed/2027/01/02/scan"}
	for _, key := range keys {
		f.ImportObject(key, "body")
	}
	for _, key := range keys {
		f.DeleteObject(key)
	}
	f.RunTool("sync", f.Directory)
	require.Empty(t, f.Hosts[0].RunScript("ls"))
}

func TestPrunedDirectoryIsNotFoundOnceAnotherHostHasMissedIt(t *testing.T) {
	t.Parallel()
	for name, isPresent := range map[string]string{
		"listing": `"report" in os.listdir(remote)`, "lookup": `os.path.exists(remote + "report")`,
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.ImportObject("report/part", "body")
			f.DeleteObject("report/part")
			require.NoError(t, f.FindViolation("False", `
while `+isPresent+`:
    os.path.exists(local + "report/part")
    time.sleep(0.02)
print(os.path.isdir(local + "report"))`))
		})
	}
}

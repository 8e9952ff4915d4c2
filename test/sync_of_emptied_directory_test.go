package test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

func TestSyncExportsTheMarkerOfAnEmptiedDirectory(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("inbox/job", "body")
	require.NoError(t, f.hosts[0].Unlink("inbox/job"))
	f.runTool("sync", f.directory)
	require.NoError(t, f.compareBucket(tree{"inbox/": ""}))
}

// The walk misses a prefix whose emptied directory is pruned during it. The proxy has that effect without the timing.
func TestSyncImportsKeyThatItsWalkHasMissed(t *testing.T) {
	f, proxy := startProxiedCluster(t)
	f.waitForMeasuredFeed()
	f.setStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	var isWritten atomic.Bool
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		query := request.URL.Query()
		if query.Get("prefix") == f.bucket.Prefix && !query.Has("delimiter") && query.Get("max-keys") != "1" && !isWritten.Swap(true) {
			f.putObject("spool/job", "body")
		}
		proxy.store.ServeHTTP(writer, request)
	})
	f.runTool("sync", f.directory)
	f.hosts[0].requireContent("spool/job", "body")
}

func TestSyncRemovesTheAncestorsOfADeletedKey(t *testing.T) {
	f := useSharedCluster(t)
	keys := []string{"closed/2026/01/scan", "closed/2026/02/scan", "closed/2027/01/02/scan"}
	for _, key := range keys {
		f.importObject(key, "body")
	}
	for _, key := range keys {
		f.deleteObject(key)
	}
	f.runTool("sync", f.directory)
	require.Empty(t, f.hosts[0].runScript("ls"))
}

func TestPrunedDirectoryIsNotFoundOnceAnotherHostHasMissedIt(t *testing.T) {
	t.Parallel()
	for name, isPresent := range map[string]string{"listing": `"report" in os.listdir(remote)`, "lookup": `os.path.exists(remote + "report")`} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.importObject("report/part", "body")
			f.deleteObject("report/part")
			require.NoError(t, f.findViolation("False", `
while `+isPresent+`:
    os.path.exists(local + "report/part")
    time.sleep(0.02)
print(os.path.isdir(local + "report"))`))
		})
	}
}

package sync

import (
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestStrictListingOmitsADeletedKeyWhoseEventFollowsItsComparison(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	postEvent := f.StartWebhook("--eager-import-rate=0", "--scan-rate=1")
	f.KeepDirectoryListed()
	f.ImportObject("subdirectory/key", "body")
	f.WaitForImportsFromEvents("")
	host, err := f.Cluster.AddHost(t.Context(), "--consistency=strict")
	require.NoError(t, err)
	strict := f.StartProcessOnMount(host.MountPath)
	strict.RunScript("ls")
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	f.PutObject("processed", "body")
	event := formatEvent(f, "s3:ObjectCreated:Put", "processed")
	f.DeleteObject("processed")

	// The search for emptied subdirectories follows the comparison, which lists versions.
	postOnce := sync.OnceFunc(func() { postEvent(event) })
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		query := request.URL.Query()
		if query.Has("list-type") && query.Get("delimiter") == "/" && query.Get("prefix") == f.Bucket.Prefix {
			postOnce()
		}
		proxy.Store.ServeHTTP(writer, request)
	})
	require.Equal(t, "other subdirectory", strict.RunScript("echo *"))
}

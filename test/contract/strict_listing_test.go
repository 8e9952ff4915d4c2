package contract

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// The periodic prune follows the import of the delete by over a second. If it precedes the listing, the test shows
// nothing.
func TestStrictListingShowsAPrefixThatIsPrunedDuringIt(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t, e2e.LongLease...)
	f.KeepDirectoryListed()
	f.ImportObject("prefix/first", "body")
	f.Hosts[0].RunScript("ls prefix")
	host, err := f.Cluster.AddHost(t.Context(), "--consistency=strict")
	require.NoError(t, err)
	lister := f.StartProcessOnMount(host.MountPath)
	f.WaitForMeasuredFeed()

	f.DeleteObject("prefix/first")
	f.WaitForAbsence(0, "prefix/first")
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	f.PutObject("prefix/second", "body")
	var awaitPrune sync.Once
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		query := request.URL.Query()
		isAfterComparison := query.Has("list-type") && query.Has("delimiter") && !query.Has("start-after")
		if isAfterComparison && strings.HasSuffix(query.Get("prefix"), f.Directory+"/") {
			awaitPrune.Do(func() { time.Sleep(3 * time.Second) })
		}
		proxy.Store.ServeHTTP(writer, request)
	})
	require.Equal(t, "other\nprefix", lister.RunScript("ls"))
}

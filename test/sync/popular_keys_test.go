package sync

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// makeSlowHeadRule makes each import of the key "popular" outlast the 2 s for which an event waits.
func makeSlowHeadRule(f *e2e.Fixture) control.Rule {
	return control.Rule{
		Action: control.Delay, Delay: 2500 * time.Millisecond, Operations: []string{"HeadObject"},
		AccessKeys: []string{f.Cluster.Gateways[0].AccessKey}, KeySuffix: "/popular",
	}
}

func TestEventsOfAKeyWithSlowImportsAreAcknowledged(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	f.ImportObject("popular", "first")
	f.SetStoreFaults(control.Faults{Rules: []control.Rule{makeSlowHeadRule(f)}})
	for index := range 10 {
		f.PutObject("popular", fmt.Sprint("version ", index))
	}
	f.WaitForQueuedEvents(0)
	f.Hosts[0].RequireContent("popular", "version 9")
}

func TestOpenWaitsForASlowImport(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	f.ImportObject("popular", "first")
	f.SetStoreFaults(control.Faults{Rules: []control.Rule{makeSlowHeadRule(f)}, Feed: control.FeedFaults{Stalled: true}})
	f.PutObject("popular", "second")
	e2e.RequireHandleContent(t, f.Hosts[0].OpenFile("popular", os.O_RDWR), "second")
}

// countKeyRequests counts the later HEADs of a version of the key "popular", and the listings of its history.
func countKeyRequests(proxy *e2e.StoreProxy) (headCount, listingCount *atomic.Int64) {
	headCount, listingCount = &atomic.Int64{}, &atomic.Int64{}
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if e2e.IsRequestTo(request, http.MethodHead, "popular") {
			headCount.Add(1)
		} else if strings.HasSuffix(request.URL.Query().Get("prefix"), "/popular") {
			listingCount.Add(1)
		}
		proxy.Store.ServeHTTP(writer, request)
	})
	return headCount, listingCount
}

// slowDelivery spreads a backlog of events over many batches.
var slowDelivery = control.Faults{Latency: 20 * time.Millisecond, Feed: control.FeedFaults{BatchLimit: 1}}

func TestLateEventsOfSkippedVersionsNeedNoRequest(t *testing.T) {
	const versionCount = 300
	f, proxy := e2e.StartProxiedCluster(t)
	f.Hosts[0].MustWriteFile("popular", "exported, so that its events are audited")
	f.WaitForObject("popular", "exported, so that its events are audited")
	f.WaitForQueuedEvents(0)
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	headCount, listingCount := countKeyRequests(proxy)
	for index := range versionCount {
		f.PutObject("popular", fmt.Sprint("version ", index))
	}
	e2e.RequireHandleContent(t, f.Hosts[0].OpenFile("popular", os.O_RDWR), fmt.Sprint("version ", versionCount-1))
	f.SetStoreFaults(slowDelivery)
	f.WaitForQueuedEvents(0)
	// The margin is for the check of the name, the scan, and repeated slow requests.
	require.Less(t, headCount.Load(), int64(versionCount*3/2))
	require.Less(t, listingCount.Load(), int64(15))
}

package sync

import (
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestColdReadTakesThreeRequestsInTwoSteps(t *testing.T) {
	e2e.SkipUnlessRoot(t) // Only then does the mount know that a lookup belongs to an open.
	layer := simdata.Layer{Count: 2_000_000_000, SizeDivisor: 64}
	f := e2e.StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: append([]string{"--queue-url="}, e2e.LongLease...), BaseLayer: layer,
	})
	proxy := f.StartStoreProxy()
	f.WaitForMeasuredFeed()
	readDocument := func(index int) {
		content, err := os.ReadFile(filepath.Join(f.Cluster.Hosts[0].MountPath, layer.GetKey(index)))
		require.NoError(t, err)
		require.Equal(t, layer.GetDocument(index), content)
	}
	readDocument(0) // It imports the region and the year.

	const coldIndex = 5003
	claim := filepath.Dir(layer.GetKey(coldIndex))
	var mutex sync.Mutex
	kindByRequest, requestCount := map[string]string{}, 0
	readFinished := make(chan struct{})
	defer close(readFinished)
	downloadStarted := make(chan struct{})
	recordDownload := sync.OnceFunc(func() { close(downloadStarted) })
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		kind, query := request.Method, request.URL.Query()
		if query.Has("prefix") {
			kind = "LIST"
		}
		if query.Has("delimiter") && query.Get("prefix") == claim+"/" {
			<-readFinished // The repair scan can list the new directory, but the read must not wait for that.
		} else if strings.Contains(request.URL.Path+query.Get("prefix"), claim) {
			mutex.Lock()
			kindByRequest[request.Method+request.RequestURI] = kind
			requestCount++
			mutex.Unlock()
			switch kind {
			case http.MethodGet:
				recordDownload()
			case http.MethodHead:
				select {
				case <-downloadStarted:
				case <-time.After(e2e.ConditionTimeout / 4):
					t.Error("the GET waits for the HEAD")
				}
			}
		}
		proxy.Store.ServeHTTP(writer, request)
	})
	const hedgeCounter = "duplexfs_bucket_hedged_requests_total"
	earlierHedgeCount := f.ReadCounter(hedgeCounter)
	readDocument(coldIndex)

	mutex.Lock()
	defer mutex.Unlock()
	require.ElementsMatch(t, []string{"LIST", "HEAD", "GET"}, slices.Collect(maps.Values(kindByRequest)))
	hedgeCount := f.ReadCounter(hedgeCounter) - earlierHedgeCount
	require.LessOrEqual(t, requestCount, len(kindByRequest)+hedgeCount, "only a slow request may be sent again")
}

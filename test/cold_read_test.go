package test

import (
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
)

func TestColdReadTakesThreeRequestsInTwoSteps(t *testing.T) {
	skipUnlessRoot(t) // Only then does the mount know that a lookup belongs to an open.
	layer := simdata.Layer{Count: 2_000_000_000, SizeDivisor: 64}
	f := startPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: append([]string{"--queue-url="}, longLease...), BaseLayer: layer,
	})
	proxy := f.startStoreProxy()
	f.waitForMeasuredFeed()
	readDocument := func(index int) {
		content, err := os.ReadFile(filepath.Join(f.cluster.Hosts[0].MountPath, layer.GetKey(index)))
		require.NoError(t, err)
		require.Equal(t, layer.GetDocument(index), content)
	}
	readDocument(0) // It imports the region and the year.

	const coldIndex = 5003
	claim := filepath.Dir(layer.GetKey(coldIndex))
	var mutex sync.Mutex
	var requests []string
	downloadStarted := make(chan struct{})
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		kind := request.Method
		if request.URL.Query().Has("prefix") {
			kind = "LIST"
		}
		if strings.Contains(request.URL.Path+request.URL.Query().Get("prefix"), claim) {
			mutex.Lock()
			requests = append(requests, kind)
			isFirst := slices.Index(requests, kind) == len(requests)-1
			mutex.Unlock()
			if kind == http.MethodGet && isFirst {
				close(downloadStarted)
			} else if kind == http.MethodHead {
				select {
				case <-downloadStarted:
				case <-time.After(conditionTimeout / 4):
					t.Error("the GET waits for the HEAD")
				}
			}
		}
		proxy.store.ServeHTTP(writer, request)
	})
	readDocument(coldIndex)

	mutex.Lock()
	defer mutex.Unlock()
	require.ElementsMatch(t, []string{"LIST", "HEAD", "GET"}, requests)
}

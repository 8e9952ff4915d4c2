package sync

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

const (
	largeDirectory  = "claims/r03/2019/"
	largeEntryCount = 10_000
)

// startSlowListings returns a cluster whose largeDirectory is not listed yet, and whose store takes 1.2 s for each of
// its 10 pages. listMarkers returns the key marker of each request for such a page so far.
func startSlowListings(t *testing.T) (f *e2e.Fixture, listMarkers func() []string) {
	f = e2e.StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: append([]string{"--queue-url="}, e2e.LongLease...),
		BaseLayer: simdata.Layer{Count: 1600 * largeEntryCount, SizeDivisor: 64},
	})
	var mutex sync.Mutex
	var markers []string
	proxy := f.StartStoreProxy()
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		query := request.URL.Query()
		if query.Has("versions") && query.Has("delimiter") && query.Get("prefix") == largeDirectory {
			mutex.Lock()
			markers = append(markers, query.Get("key-marker"))
			mutex.Unlock()
			time.Sleep(1200 * time.Millisecond)
		}
		proxy.Store.ServeHTTP(writer, request)
	})
	return f, func() []string {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Clone(markers)
	}
}

func TestFirstListingMayOutlastTheTimeout(t *testing.T) {
	f, _ := startSlowListings(t)
	host, err := f.Cluster.AddHost(t.Context(), "--timeout=10s")
	require.NoError(t, err)
	entries, err := os.ReadDir(filepath.Join(host.MountPath, largeDirectory))
	require.NoError(t, err)
	require.Len(t, entries, largeEntryCount)
}

func TestFirstListingContinuesAfterARestartOfItsGateway(t *testing.T) {
	f, listMarkers := startSlowListings(t)
	var entries []os.DirEntry
	finished := make(chan error, 1)
	go func() {
		var err error
		entries, err = os.ReadDir(filepath.Join(f.Cluster.Hosts[0].MountPath, largeDirectory))
		finished <- err
	}()
	listDistinctMarkers := func() []string { return slices.Compact(slices.Sorted(slices.Values(listMarkers()))) }
	require.Eventually(t, func() bool { return len(listDistinctMarkers()) >= 4 }, e2e.ConditionTimeout, e2e.PollInterval)
	secondMarker, requestCount := listDistinctMarkers()[1], len(listMarkers())
	f.RestartFirstGateway()
	require.NoError(t, <-finished)
	require.Len(t, entries, largeEntryCount)
	// A comparison with the bucket can follow, and starts at the first key.
	markers := listMarkers()[requestCount:]
	resumeIndex := slices.IndexFunc(markers, func(marker string) bool { return marker > secondMarker })
	require.NotContains(t, markers[:resumeIndex], secondMarker)
}

// A gateway that has never probed SeaweedFS cannot tell whether a prefix with many versions has a current key.
func TestListingOfManyDeletedKeysWaitsForTheFirstProbe(t *testing.T) {
	f := e2e.StartSeaweedFSCluster(t, func(f *e2e.Fixture) {
		f.PutObject("parent/doc", "body")
		for index := range 260 {
			f.PutObject(fmt.Sprint("parent/emptied/", index), "body")
			f.DeleteObject(fmt.Sprint("parent/emptied/", index))
		}
		require.NoError(t, os.Remove(filepath.Join(f.Cluster.Gateways[0].DataDirectory, "capabilities.json")))
		probePrefix := bucket.ReservedPrefix + "probe"
		f.ApplyToGateways(control.Rule{Action: control.Throttle, Operations: e2e.WriteOperations, KeyPrefix: probePrefix})
	})
	countProbes := f.StartRequestCounter("PutObject")
	listing := make(chan string, 1)
	go func() {
		output, err := f.Hosts[0].TryScript("ls . >/dev/null; ls parent")
		listing <- fmt.Sprint(output, " ", err)
	}()
	f.WaitUntil(func() error {
		if countProbes() < 10 {
			return errors.New("the gateway has not repeated its probe")
		}
		return nil
	})
	f.SetStoreFaults(control.Faults{})
	require.Equal(t, "doc <nil>", <-listing)
}

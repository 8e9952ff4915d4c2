package sync

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// startUnlistedClaims returns a cluster whose largeDirectory has claimCount claims and is not imported. beforeListing
// precedes each listing of its versions.
func startUnlistedClaims(t *testing.T, claimCount int, beforeListing func(keyMarker string)) *e2e.Fixture {
	f := e2e.StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: append([]string{"--queue-url="}, e2e.LongLease...),
		BaseLayer: simdata.Layer{Count: 1600 * claimCount, SizeDivisor: 64},
	})
	proxy := f.StartStoreProxy()
	f.WaitForMeasuredFeed()
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		query := request.URL.Query()
		if query.Has("versions") && query.Get("prefix") == largeDirectory {
			beforeListing(query.Get("key-marker"))
		}
		proxy.Store.ServeHTTP(writer, request)
	})
	return f
}

func TestLargeDirectoryIsUsableBeforeItsSecondPage(t *testing.T) {
	const claimCount = 3000
	released := make(chan struct{})
	f := startUnlistedClaims(t, claimCount, func(keyMarker string) {
		if keyMarker != "" {
			<-released
		}
	})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	path := filepath.Join(f.Cluster.Hosts[0].MountPath, largeDirectory)
	directory, err := os.Open(path)
	require.NoError(t, err)
	defer directory.Close()
	first, err := directory.Readdirnames(10)
	require.NoError(t, err)
	require.Len(t, first, 10)

	release()
	f.RestartFirstGateway()
	rest, err := directory.Readdirnames(-1)
	require.NoError(t, err)
	names := append(first, rest...)
	require.Len(t, names, claimCount)
	require.IsIncreasing(t, names)
}

func TestRemovalOfALargeDirectoryFailsAfterItsFirstPage(t *testing.T) {
	f := startUnlistedClaims(t, 3000, func(keyMarker string) {
		if keyMarker != "" {
			t.Errorf("the listing has continued after %q", keyMarker)
		}
	})
	err := syscall.Rmdir(filepath.Join(f.Cluster.Hosts[0].MountPath, largeDirectory))
	require.ErrorIs(t, err, syscall.ENOTEMPTY)
}

// The store serves one page at a time, so the import takes longer than the timeout however many ranges it has.
func TestRenameOfAnUnimportedTreeMayOutlastTheTimeout(t *testing.T) {
	const claimCount, pageDuration = 2400, 250 * time.Millisecond
	var store sync.Mutex
	f := startUnlistedClaims(t, claimCount, func(string) {
		store.Lock()
		defer store.Unlock()
		time.Sleep(pageDuration)
	})
	host, err := f.Cluster.AddHost(t.Context(), "--timeout=10s")
	require.NoError(t, err)
	source := filepath.Join(host.MountPath, largeDirectory)
	target := strings.TrimSuffix(source, "2019") + "archive"
	require.NoError(t, syscall.Rename(source, target))
	entries, err := os.ReadDir(target)
	require.NoError(t, err)
	require.Len(t, entries, claimCount)
	documents, err := os.ReadDir(filepath.Join(target, entries[claimCount-1].Name()))
	require.NoError(t, err)
	require.Len(t, documents, simdata.DocumentsPerClaim)
}

package sync

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestRepeatedPutDoesNotRevertTheNextSave(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	isApplied, isSaved := make(chan struct{}), make(chan struct{})
	done := proxy.RepeatFirstRequest(http.MethodPut, "doc", func() {
		close(isApplied)
		<-isSaved
	})
	f.Hosts[0].MustWriteFile("doc", "revision 1")
	<-isApplied
	err := f.Hosts[0].WriteFile("doc", []byte("revision 2"))
	close(isSaved)
	require.NoError(t, err)
	<-done
	f.WaitForTree(e2e.Tree{"doc": "revision 2"})
}

func TestRepeatedDeleteDoesNotRemoveTheNextFile(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	f.ImportObject("doc", "removed")
	isApplied, isSaved := make(chan struct{}), make(chan struct{})
	done := proxy.RepeatFirstRequest(http.MethodDelete, "doc", func() {
		close(isApplied)
		<-isSaved
	})
	require.NoError(t, f.Hosts[0].Unlink("doc"))
	<-isApplied
	err := f.Hosts[0].WriteFile("doc", []byte("created"))
	close(isSaved)
	require.NoError(t, err)
	<-done
	f.WaitForTree(e2e.Tree{"doc": "created"})
}

func TestEditsThatCopyTheExportIDMakeNoConflictCopy(t *testing.T) {
	f, _ := e2e.StartProxiedCluster(t)
	f.Hosts[0].MustWriteFile("doc", "file")
	f.WaitForObject("doc", "file")
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	for range 5 {
		f.AppendToObject("doc", "+")
	}
	f.SetStoreFaults(control.Faults{})
	f.WaitForQueuedEvents(0)
	f.RunTool("sync", f.Directory)
	require.NoError(t, f.CompareBothSides(e2e.Tree{"doc": "file+++++"}))
}

func TestEditThatCopiesTheIDOfALateExportIsImported(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	f.ApplyToGateways(control.Rule{
		Action: control.Hold, Operations: []string{"PutObject"}, KeyPrefix: f.Bucket.Prefix + "doc",
	})
	// The store holds the first PUT. A second one shows that the gateway has abandoned it.
	var putCount atomic.Int64
	var blocksReads atomic.Bool
	isAbandoned := make(chan struct{})
	reportAbandonment := sync.OnceFunc(func() { close(isAbandoned) })
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if e2e.IsRequestTo(request, http.MethodPut, "doc") && putCount.Add(1) > 1 {
			blocksReads.Store(true)
			reportAbandonment()
		}
		if blocksReads.Load() && strings.HasSuffix(request.URL.Path, "/doc") {
			e2e.WriteStoreError(writer, http.StatusServiceUnavailable, "SlowDown")
			return
		}
		proxy.Store.ServeHTTP(writer, request)
	})
	f.Hosts[0].MustWriteFile("doc", "file")
	<-isAbandoned
	f.SetStoreFaults(control.Faults{})
	f.WaitForObject("doc", "file")
	f.AppendToObject("doc", " and service")
	proxy.ResetHandler()
	f.WaitForTree(e2e.Tree{"doc": "file and service", "doc.conflict": "file"})
}

func TestRestoreReplacesAnEditThatCopiedItsExportID(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	versionID, err := f.Bucket.PutMultipart(t.Context(), "doc", []byte("original"), func() {})
	require.NoError(t, err)
	for _, edit := range []string{"edited 1", "edited 2"} {
		f.PutObjectWithUserMetadata("doc", edit, f.HeadObject("doc").Metadata)
		f.RunTool("restore", f.Directory+"/doc", "--version", versionID)
		body, err := f.Bucket.GetObject(t.Context(), "doc", "")
		require.NoError(t, err)
		require.Equal(t, "original", string(body))
	}
	restoredID := f.HeadObject("doc").VersionId
	f.RunTool("restore", f.Directory+"/doc", "--version", versionID)
	require.Equal(t, restoredID, f.HeadObject("doc").VersionId)
}

// Without a feed a listing checks the bucket, as it does just after a restart of all gateways. The
// timeout of the mount is shorter than the wait for an unknown outcome.
func TestListingDoesNotWaitForDeleteWithUnknownOutcome(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1,
		GatewayArgs: append([]string{"--queue-url="}, e2e.LongLease...), MountArgs: []string{"--timeout=12s"}})
	f.Hosts[0].MustWriteFile("kept", "kept")
	f.Hosts[0].MustWriteFile("removed", "removed")
	f.WaitForObject("removed", "removed")
	f.ApplyToGateways(control.Rule{Action: control.LoseReply, Operations: []string{"DeleteObject", "DeleteObjects"}})
	directory := filepath.Join(f.Cluster.Hosts[0].MountPath, f.Directory)
	require.NoError(t, os.Remove(filepath.Join(directory, "removed")))
	f.WaitUntil(func() error { return f.CompareBucket(e2e.Tree{"kept": "kept"}) })

	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

package sync

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestRefusedExportReadsOldVersionsConcurrently(t *testing.T) {
	const versionCount, storeLatency = 100, 30 * time.Millisecond
	f, proxy := e2e.StartProxiedCluster(t)
	var oldVersions sync.Map
	for index := range versionCount {
		oldVersions.Store(f.PutObject("doc", fmt.Sprintf("%04d", index)), true)
	}
	f.DeleteObject("doc")
	f.WaitForQueuedEvents(0)
	f.RunTool("sync", f.Directory)
	var activeCount, sequentialCount atomic.Int64
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if _, isOld := oldVersions.Load(request.URL.Query().Get("versionId")); isOld {
			if activeCount.Add(1) == 1 {
				sequentialCount.Add(1)
			}
			time.Sleep(storeLatency)
			activeCount.Add(-1)
		}
		proxy.Store.ServeHTTP(writer, request)
	})
	release := f.HoldExports("doc")
	f.Hosts[0].MustWriteFile("doc", "file")
	f.WaitForHeldRequests(true)
	f.PutObject("doc", "object")
	release()
	f.WaitForTree(e2e.Tree{"doc": "object", "doc.conflict": "file"})
	require.Less(t, sequentialCount.Load(), int64(versionCount), "sequential requests for old versions")
}

func TestPermanentDeleteOfOldVersionRecoversNoUpload(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	_, err := f.Bucket.PutMultipart(t.Context(), "doc", []byte("upload"), func() {})
	require.NoError(t, err)
	f.RunTool("sync", f.Directory)
	var versionIDs []string
	for index := range 7 {
		f.Hosts[0].MustWriteFile("doc", fmt.Sprint("revision ", index))
		f.WaitForObject("doc", fmt.Sprint("revision ", index))
		versionIDs = append(versionIDs, *f.HeadObject("doc").VersionId)
	}
	f.DeleteVersionPermanently("doc", versionIDs[0])
	f.RunTool("sync", f.Directory)
	require.NoError(t, f.SyncAndCompare(e2e.Tree{"doc": "revision 6"}))
}

func TestUploadThatBothSidesDeletedStaysDeleted(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	f.ImportObject("doc", "first")
	f.RunTool("sync", f.Directory)
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	_, err := f.Bucket.PutMultipart(t.Context(), "doc", []byte("second"), func() {})
	require.NoError(t, err)
	f.DeleteObject("doc")
	f.Hosts[0].RunScript("rm -f doc")
	f.WaitForClusterStatus(func(status *admin.Status) bool { return status.ExportBacklog == 0 })
	f.SetStoreFaults(control.Faults{})
	f.WaitForQueuedEvents(0)
	require.NoError(t, f.SyncAndCompare(e2e.Tree{}))
}

func TestUploadThatBeginsBetweenTwoDeliveriesOfAnExportIsKept(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	f.ImportObject("doc", "file")
	firstDelivered, uploadStarted := make(chan struct{}), make(chan struct{})
	var isRepeated atomic.Bool
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if e2e.IsRequestTo(request, http.MethodPut, "doc") && request.Header.Get("X-Amz-Copy-Source") != "" &&
			!isRepeated.Swap(true) {
			proxy.Store.ServeHTTP(httptest.NewRecorder(), request)
			close(firstDelivered)
			select {
			case <-uploadStarted:
			case <-t.Context().Done():
			}
		}
		proxy.Store.ServeHTTP(writer, request)
	})
	require.NoError(t, f.Hosts[0].Chmod("doc", 0o600))
	select {
	case <-firstDelivered:
	case <-time.After(e2e.ConditionTimeout):
		require.FailNow(t, "the gateway sent no CopyObject")
	}
	_, err := f.Bucket.PutMultipart(t.Context(), "doc", []byte("upload"), func() {
		close(uploadStarted)
		f.RunTool("sync", f.Directory)
	})
	require.NoError(t, err)
	f.WaitUntil(func() error {
		if f.CompareBothSides(e2e.Tree{"doc": "file", "doc.conflict": "upload"}) == nil {
			return nil
		}
		current, err := f.Bucket.GetObject(t.Context(), "doc", "") // It is the upload if the second delivery had expired.
		return errors.Join(err, e2e.CompareContent("upload", current))
	})
}

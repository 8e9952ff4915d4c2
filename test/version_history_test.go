package test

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
)

func TestRefusedExportReadsOldVersionsConcurrently(t *testing.T) {
	const versionCount, storeLatency = 100, 30 * time.Millisecond
	f, proxy := startProxiedCluster(t)
	var oldVersions sync.Map
	for index := range versionCount {
		oldVersions.Store(f.putObject("doc", fmt.Sprintf("%04d", index)), true)
	}
	f.deleteObject("doc")
	f.waitForQueuedEvents(0)
	f.runTool("sync", f.directory)
	var activeCount, sequentialCount atomic.Int64
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if _, isOld := oldVersions.Load(request.URL.Query().Get("versionId")); isOld {
			if activeCount.Add(1) == 1 {
				sequentialCount.Add(1)
			}
			time.Sleep(storeLatency)
			activeCount.Add(-1)
		}
		proxy.store.ServeHTTP(writer, request)
	})
	release := f.holdExports("doc")
	f.hosts[0].writeFile("doc", "file")
	f.waitForHeldRequests(true)
	f.putObject("doc", "object")
	release()
	f.waitForTree(tree{"doc": "object", "doc.conflict": "file"})
	require.Less(t, sequentialCount.Load(), int64(versionCount), "sequential requests for old versions")
}

func TestPermanentDeleteOfOldVersionRecoversNoUpload(t *testing.T) {
	f := startMinimalCluster(t)
	_, err := f.bucket.PutMultipart(t.Context(), "doc", []byte("upload"), func() {})
	require.NoError(t, err)
	f.runTool("sync", f.directory)
	var versionIDs []string
	for index := range 7 {
		f.hosts[0].writeFile("doc", fmt.Sprint("revision ", index))
		f.waitForObject("doc", fmt.Sprint("revision ", index))
		versionIDs = append(versionIDs, *f.headObject("doc").VersionId)
	}
	f.deleteVersionPermanently("doc", versionIDs[0])
	f.runTool("sync", f.directory)
	require.NoError(t, f.syncAndCompare(tree{"doc": "revision 6"}))
}

func TestUploadThatBothSidesDeletedStaysDeleted(t *testing.T) {
	f := startMinimalCluster(t)
	f.importObject("doc", "first")
	f.runTool("sync", f.directory)
	f.setStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	_, err := f.bucket.PutMultipart(t.Context(), "doc", []byte("second"), func() {})
	require.NoError(t, err)
	f.deleteObject("doc")
	f.hosts[0].runScript("rm -f doc")
	f.waitForClusterStatus(func(status *admin.Status) bool { return status.ExportBacklog == 0 })
	f.setStoreFaults(control.Faults{})
	f.waitForQueuedEvents(0)
	require.NoError(t, f.syncAndCompare(tree{}))
}

func TestUploadThatBeginsBetweenTwoDeliveriesOfAnExportIsKept(t *testing.T) {
	f, proxy := startProxiedCluster(t)
	f.importObject("doc", "file")
	firstDelivered, uploadStarted := make(chan struct{}), make(chan struct{})
	var isRepeated atomic.Bool
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if isRequestTo(request, http.MethodPut, "doc") && request.Header.Get("X-Amz-Copy-Source") != "" && !isRepeated.Swap(true) {
			proxy.store.ServeHTTP(httptest.NewRecorder(), request)
			close(firstDelivered)
			select {
			case <-uploadStarted:
			case <-t.Context().Done():
			}
		}
		proxy.store.ServeHTTP(writer, request)
	})
	require.NoError(t, f.hosts[0].Chmod("doc", 0o600))
	select {
	case <-firstDelivered:
	case <-time.After(conditionTimeout):
		require.FailNow(t, "the gateway sent no CopyObject")
	}
	_, err := f.bucket.PutMultipart(t.Context(), "doc", []byte("upload"), func() {
		close(uploadStarted)
		f.runTool("sync", f.directory)
	})
	require.NoError(t, err)
	f.waitUntil(func() error {
		if f.compareBothSides(tree{"doc": "file", "doc.conflict": "upload"}) == nil {
			return nil
		}
		current, err := f.bucket.GetObject(t.Context(), "doc", "") // It is the upload if the second delivery had expired.
		return errors.Join(err, compareContent("upload", current))
	})
}

package sync

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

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

func TestWrittenBytesSurviveTheDeletionOfTheirBase(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	base := f.PutObject("doc", "0123456789")
	f.RunTool("sync", f.Directory) // A read would leave the bytes of the base in a gateway's cache.

	file := f.Hosts[0].OpenFile("doc", os.O_WRONLY) // An open for reading too would bring the bytes of the base.
	require.NoError(t, file.WriteRange(2, []byte("new")))
	f.PutObject("doc", "replacement")
	f.DeleteVersionPermanently("doc", base)
	require.NoError(t, file.Close())

	f.WaitForTree(e2e.Tree{"doc": "replacement", "doc.conflict": "\x00\x00new"})
	conflicts := f.RunTool("conflicts", "list", f.Directory)
	require.Contains(t, conflicts, "deleted-base")
	f.RunTool("conflicts", "resolve", gjson.Get(conflicts, "@dig:path|0").String(), "--keep", "current")
	f.WaitForTree(e2e.Tree{"doc": "replacement"})
}

func TestWrittenBytesSurviveTheDeletionOfTheirBaseWithReadWriteHandle(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	base := f.PutObject("doc", "0123456789")
	f.WaitForTree(e2e.Tree{"doc": "0123456789"})
	file := f.Hosts[0].OpenFile("doc", os.O_RDWR)
	require.NoError(t, file.WriteRange(2, []byte("new")))
	f.PutObject("doc", "replacement")
	f.DeleteVersionPermanently("doc", base)
	require.NoError(t, file.Close())

	// The copy is whole if the bytes of the base are available until its export.
	f.WaitForOutput(f.Hosts[0], "ls | wc -l", "2")
	f.RunTool("sync", f.Directory)
	content := f.Hosts[0].RunScript("cat doc.conflict*")
	require.Contains(t, []string{"01new56789", "\x00\x00new"}, content)
	f.WaitForTree(e2e.Tree{"doc": "replacement", "doc.conflict": content})
}

func TestWrittenBytesSurviveTheDeletionOfTheirBaseAfterRename(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	base := f.PutObject("doc", "0123456789")
	f.WaitForTree(e2e.Tree{"doc": "0123456789"})
	release := f.HoldExports("moved")
	f.Hosts[0].RunScript("mv doc moved")
	f.WaitForHeldRequests(true)
	require.NoError(t, f.Hosts[0].StartWrite("moved", os.O_WRONLY, "new").Close())
	f.DeleteVersionPermanently("doc", base)
	release()

	f.WaitForTree(e2e.Tree{"moved.conflict": "new"})
	require.Contains(t, f.RunTool("conflicts", "list", f.Directory), "deleted-base")
}

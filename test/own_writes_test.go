package test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

// copyRequest returns a request that can be sent after request has been sent or has ended.
func copyRequest(request *http.Request) *http.Request {
	body, _ := io.ReadAll(request.Body)
	duplicate := request.Clone(context.Background())
	request.Body, duplicate.Body = io.NopCloser(bytes.NewReader(body)), io.NopCloser(bytes.NewReader(body))
	return duplicate
}

func isRequestTo(request *http.Request, method, name string) bool {
	return request.Method == method && strings.HasSuffix(request.URL.Path, "/"+name)
}

// repeatFirstRequest makes the proxy discard the response to the first request with method for name, call
// betweenRequests, and send the request again, as a load balancer does. done is closed after the second response.
func (p *storeProxy) repeatFirstRequest(method, name string, betweenRequests func()) (done <-chan struct{}) {
	var isRepeated atomic.Bool
	finished := make(chan struct{})
	p.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if isRequestTo(request, method, name) && !isRepeated.Swap(true) {
			defer close(finished)
			p.store.ServeHTTP(httptest.NewRecorder(), copyRequest(request))
			betweenRequests()
		}
		p.store.ServeHTTP(writer, request)
	})
	return finished
}

func TestRepeatedPutDoesNotRevertTheNextSave(t *testing.T) {
	f, proxy := startProxiedCluster(t)
	isApplied, isSaved := make(chan struct{}), make(chan struct{})
	done := proxy.repeatFirstRequest(http.MethodPut, "doc", func() {
		close(isApplied)
		<-isSaved
	})
	f.hosts[0].writeFile("doc", "revision 1")
	<-isApplied
	err := f.hosts[0].WriteFile("doc", []byte("revision 2"))
	close(isSaved)
	require.NoError(t, err)
	<-done
	f.waitForTree(tree{"doc": "revision 2"})
}

func TestRepeatedDeleteDoesNotRemoveTheNextFile(t *testing.T) {
	f, proxy := startProxiedCluster(t)
	f.importObject("doc", "removed")
	isApplied, isSaved := make(chan struct{}), make(chan struct{})
	done := proxy.repeatFirstRequest(http.MethodDelete, "doc", func() {
		close(isApplied)
		<-isSaved
	})
	require.NoError(t, f.hosts[0].Unlink("doc"))
	<-isApplied
	err := f.hosts[0].WriteFile("doc", []byte("created"))
	close(isSaved)
	require.NoError(t, err)
	<-done
	f.waitForTree(tree{"doc": "created"})
}

// appendToObject is the read-modify-write of a service that keeps the user metadata that it read.
func (f *fixture) appendToObject(key, suffix string) {
	f.t.Helper()
	body, err := f.bucket.GetObject(f.t.Context(), key, "")
	require.NoError(f.t, err)
	f.putObjectWithUserMetadata(key, string(body)+suffix, f.headObject(key).Metadata)
}

func TestEditsThatCopyTheExportIDMakeNoConflictCopy(t *testing.T) {
	f, _ := startProxiedCluster(t)
	f.hosts[0].writeFile("doc", "file")
	f.waitForObject("doc", "file")
	f.setStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	for range 5 {
		f.appendToObject("doc", "+")
	}
	f.setStoreFaults(control.Faults{})
	f.waitForQueuedEvents(0)
	f.runTool("sync", f.directory)
	require.NoError(t, f.compareBothSides(tree{"doc": "file+++++"}))
}

func TestEditThatCopiesTheIDOfALateExportIsImported(t *testing.T) {
	f, proxy := startProxiedCluster(t)
	f.applyToGateways(control.Rule{Action: control.Hold, Operations: []string{"PutObject"}, KeyPrefix: f.bucket.Prefix + "doc"})
	// The store holds the first PUT. A second one shows that the gateway has abandoned it.
	var putCount atomic.Int64
	var blocksReads atomic.Bool
	isAbandoned := make(chan struct{})
	reportAbandonment := sync.OnceFunc(func() { close(isAbandoned) })
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if isRequestTo(request, http.MethodPut, "doc") && putCount.Add(1) > 1 {
			blocksReads.Store(true)
			reportAbandonment()
		}
		if blocksReads.Load() && strings.HasSuffix(request.URL.Path, "/doc") {
			writeStoreError(writer, http.StatusServiceUnavailable, "SlowDown")
			return
		}
		proxy.store.ServeHTTP(writer, request)
	})
	f.hosts[0].writeFile("doc", "file")
	<-isAbandoned
	f.setStoreFaults(control.Faults{})
	f.waitForObject("doc", "file")
	f.appendToObject("doc", " and service")
	proxy.resetHandler()
	f.waitForTree(tree{"doc": "file and service", "doc.conflict": "file"})
}

func TestRestoreReplacesAnEditThatCopiedItsExportID(t *testing.T) {
	f := useSharedCluster(t)
	versionID, err := f.bucket.PutMultipart(t.Context(), "doc", []byte("original"), func() {})
	require.NoError(t, err)
	for _, edit := range []string{"edited 1", "edited 2"} {
		f.putObjectWithUserMetadata("doc", edit, f.headObject("doc").Metadata)
		f.runTool("restore", f.directory+"/doc", "--version", versionID)
		body, err := f.bucket.GetObject(t.Context(), "doc", "")
		require.NoError(t, err)
		require.Equal(t, "original", string(body))
	}
	restoredID := f.headObject("doc").VersionId
	f.runTool("restore", f.directory+"/doc", "--version", versionID)
	require.Equal(t, restoredID, f.headObject("doc").VersionId)
}

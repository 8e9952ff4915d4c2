package stores

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// serveMaintenancePage answers as a web server does that has one static file for every path.
func serveMaintenancePage(writer http.ResponseWriter, request *http.Request) {
	if request.Method != http.MethodGet && request.Method != http.MethodHead {
		writer.WriteHeader(http.StatusMethodNotAllowed)
		return
	}
	writer.Header().Set("ETag", `"65a1b2c3-56"`)
	_, _ = io.WriteString(writer, "<html>Maintenance</html>")
}

// servePageFromAnotherBucket answers as a proxy does that fetches its page from S3.
func servePageFromAnotherBucket(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("X-Amz-Request-Id", "1")
	serveMaintenancePage(writer, request)
}

func TestMaintenancePageIsNotImported(t *testing.T) {
	t.Run("static", func(t *testing.T) { appendDuringMaintenance(t, serveMaintenancePage) })
	t.Run("from another bucket", func(t *testing.T) { appendDuringMaintenance(t, servePageFromAnotherBucket) })
}

func appendDuringMaintenance(t *testing.T, servePage http.HandlerFunc) {
	const outageDuration = 3 * time.Second
	f, proxy := e2e.StartProxiedCluster(t)
	f.ImportObject("journal", "first")
	f.RunTool("sync", f.Directory)
	proxy.SetHandler(servePage)
	timer := time.AfterFunc(outageDuration, proxy.ResetHandler)
	defer timer.Stop()
	f.Hosts[0].RunScript("exec 3<>journal; cat <&3; printf ' second' >&3")
	proxy.ResetHandler()
	require.NoError(t, f.SyncAndCompare(e2e.Tree{"journal": "first second"}))
}

// The page answers only the requests for one key, so the gateway keeps its contact with the bucket.
func TestPlainTextPageFromAnotherBucketIsNotImported(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	for key, pageVersion := range map[string]string{"unversioned-page": "", "versioned-page": "2"} {
		f.ImportObject(key, "first")
		f.RunTool("sync", f.Directory)
		var requestCount atomic.Int32
		proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
			if !e2e.IsRequestTo(request, http.MethodHead, key) && !e2e.IsRequestTo(request, http.MethodGet, key) ||
				requestCount.Add(1) > 4 {
				proxy.Store.ServeHTTP(writer, request)
				return
			}
			writer.Header().Set("Content-Type", "text/plain")
			writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			if pageVersion != "" {
				writer.Header().Set("X-Amz-Version-Id", pageVersion)
			}
			servePageFromAnotherBucket(writer, request)
		})
		f.WaitUntil(func() error {
			if content, err := f.Hosts[0].TryScript("cat <> " + key); err == nil {
				// A writer starts from the bucket's current version.
				require.Equal(t, "first", content)
			}
			if count := requestCount.Load(); count <= 4 {
				return fmt.Errorf("the page has answered %d requests, expected 4", count)
			}
			return nil
		})
		f.Hosts[0].RequireContent(key, "first")
	}
}

func TestMaintenancePageRemovesNoGateway(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	f.RunTool("sync", f.Directory)
	proxy.SetHandler(servePageFromAnotherBucket)
	proxy.WaitForRequests(f, 3, e2e.IsOwnershipRequest)
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if e2e.IsOwnershipRequest(request) {
			proxy.Store.ServeHTTP(writer, request)
		} else {
			servePageFromAnotherBucket(writer, request)
		}
	})
	f.RestartFirstGateway() // A gateway looks for its removal after its first read of each version of the record.
	proxy.WaitForRequests(f, 3, func(request *http.Request) bool {
		return strings.Contains(request.URL.Path, "/removed/")
	})
	proxy.ResetHandler()
	require.True(t, f.Cluster.Gateways[0].IsRunning())
	f.Hosts[0].MustWriteFile("doc", "saved")
	f.WaitForTree(e2e.Tree{"doc": "saved"})
}

func TestHTMLObjectsAreServed(t *testing.T) {
	f, _ := e2e.StartProxiedCluster(t)
	putPage := func(key, body string) {
		_, err := f.Bucket.SDK.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: f.Bucket.Bucket, Key: f.Bucket.GetFullKey(key), Body: strings.NewReader(body), ContentType: new("text/html"),
		})
		require.NoError(t, err)
	}
	runWithoutVersioning(f, func() { putPage("unversioned", "<html>") })
	putPage("versioned", "<html>")
	require.NoError(t, f.SyncAndCompare(e2e.Tree{"unversioned": "<html>", "versioned": "<html>"}))
	f.Hosts[0].RunScript("printf '</html>' | tee -a unversioned versioned; mv versioned moved")
	require.NoError(t, f.SyncAndCompare(e2e.Tree{"unversioned": "<html></html>", "moved": "<html></html>"}))
}

package test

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
	f, proxy := startProxiedCluster(t)
	f.importObject("journal", "first")
	f.runTool("sync", f.directory)
	proxy.setHandler(servePage)
	timer := time.AfterFunc(outageDuration, proxy.resetHandler)
	defer timer.Stop()
	f.hosts[0].runScript("exec 3<>journal; cat <&3; printf ' second' >&3")
	proxy.resetHandler()
	require.NoError(t, f.syncAndCompare(tree{"journal": "first second"}))
}

// The page answers only the requests for one key, so the gateway keeps its contact with the bucket.
func TestPlainTextPageFromAnotherBucketIsNotImported(t *testing.T) {
	f, proxy := startProxiedCluster(t)
	for key, pageVersion := range map[string]string{"unversioned-page": "", "versioned-page": "2"} {
		f.importObject(key, "first")
		f.runTool("sync", f.directory)
		var requestCount atomic.Int32
		proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
			if !isRequestTo(request, http.MethodHead, key) && !isRequestTo(request, http.MethodGet, key) || requestCount.Add(1) > 4 {
				proxy.store.ServeHTTP(writer, request)
				return
			}
			writer.Header().Set("Content-Type", "text/plain")
			writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			if pageVersion != "" {
				writer.Header().Set("X-Amz-Version-Id", pageVersion)
			}
			servePageFromAnotherBucket(writer, request)
		})
		f.waitUntil(func() error {
			if content, err := f.hosts[0].tryScript("cat <> " + key); err == nil { // A writer starts from the bucket's current version.
				require.Equal(t, "first", content)
			}
			if count := requestCount.Load(); count <= 4 {
				return fmt.Errorf("the page has answered %d requests, expected 4", count)
			}
			return nil
		})
		f.hosts[0].requireContent(key, "first")
	}
}

func TestMaintenancePageRemovesNoGateway(t *testing.T) {
	f, proxy := startProxiedCluster(t)
	f.runTool("sync", f.directory)
	proxy.setHandler(servePageFromAnotherBucket)
	proxy.waitForRequests(f, 3, isOwnershipRequest)
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if isOwnershipRequest(request) {
			proxy.store.ServeHTTP(writer, request)
		} else {
			servePageFromAnotherBucket(writer, request)
		}
	})
	f.restartFirstGateway() // A gateway looks for its removal after its first read of each version of the record.
	proxy.waitForRequests(f, 3, func(request *http.Request) bool { return strings.Contains(request.URL.Path, "/removed/") })
	proxy.resetHandler()
	require.True(t, f.cluster.Gateways[0].IsRunning())
	f.hosts[0].writeFile("doc", "saved")
	f.waitForTree(tree{"doc": "saved"})
}

func TestHTMLObjectsAreServed(t *testing.T) {
	f, _ := startProxiedCluster(t)
	putPage := func(key, body string) {
		_, err := f.bucket.SDK.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: f.bucket.Bucket, Key: f.bucket.GetFullKey(key), Body: strings.NewReader(body), ContentType: new("text/html"),
		})
		require.NoError(t, err)
	}
	f.runWithoutVersioning(func() { putPage("unversioned", "<html>") })
	putPage("versioned", "<html>")
	require.NoError(t, f.syncAndCompare(tree{"unversioned": "<html>", "versioned": "<html>"}))
	f.hosts[0].runScript("printf '</html>' | tee -a unversioned versioned; mv versioned moved")
	require.NoError(t, f.syncAndCompare(tree{"unversioned": "<html></html>", "moved": "<html></html>"}))
}

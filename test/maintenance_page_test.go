package test

import (
	"io"
	"net/http"
	"strings"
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

func TestMaintenancePageRemovesNoGateway(t *testing.T) {
	f, proxy := startProxiedCluster(t)
	f.runTool("sync", f.directory)
	proxy.setHandler(servePageFromAnotherBucket)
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

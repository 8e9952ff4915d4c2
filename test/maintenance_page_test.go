package test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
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

func TestMaintenancePageIsNotImported(t *testing.T) {
	const outageDuration = 3 * time.Second
	f, proxy := startProxiedCluster(t)
	f.importObject("journal", "first")
	f.runTool("sync", f.directory)
	proxy.setHandler(serveMaintenancePage)
	timer := time.AfterFunc(outageDuration, proxy.resetHandler)
	defer timer.Stop()
	f.hosts[0].runScript("exec 3<>journal; cat <&3; printf ' second' >&3")
	proxy.resetHandler()
	require.NoError(t, f.syncAndCompare(tree{"journal": "first second"}))
}

// The page has a request id, as one does that the proxy fetches from another bucket.
func TestMaintenancePageRemovesNoGateway(t *testing.T) {
	f, proxy := startProxiedCluster(t)
	f.runTool("sync", f.directory)
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("X-Amz-Request-Id", "1")
		serveMaintenancePage(writer, request)
	})
	proxy.waitForRequests(f, 3, func(request *http.Request) bool { return strings.Contains(request.URL.Path, "/removed/") })
	proxy.resetHandler()
	require.True(t, f.cluster.Gateways[0].IsRunning())
	f.hosts[0].writeFile("doc", "saved")
	f.waitForTree(tree{"doc": "saved"})
}

func TestKnownBugMaintenancePageWithARequestIDIsImported(t *testing.T) {
	f, proxy := startProxiedCluster(t)
	f.importObject("journal", "first")
	f.runTool("sync", f.directory)
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("X-Amz-Request-Id", "1")
		serveMaintenancePage(writer, request)
	})
	timer := time.AfterFunc(3*time.Second, proxy.resetHandler)
	defer timer.Stop()
	var violation error
	if content := f.hosts[0].runScript("exec 3<>journal; cat <&3 || true"); content != "first" {
		violation = fmt.Errorf("the file has %q", content)
	}
	proxy.resetHandler()
	devclustertest.LogViolation(t, "upgrade/02", violation)
}

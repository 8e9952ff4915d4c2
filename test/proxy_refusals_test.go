package test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newRefusalPage answers as a proxy does that refuses a request by itself.
func newRefusalPage(httpStatus int) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		writer.Header().Set("Content-Type", "text/html")
		writer.WriteHeader(httpStatus)
		_, _ = io.WriteString(writer, "<html><body>"+http.StatusText(httpStatus)+"</body></html>")
	}
}

func TestRefusalPageDuringTheProbeChangesNoCapability(t *testing.T) {
	for _, httpStatus := range []int{http.StatusBadRequest, http.StatusForbidden} {
		t.Run(http.StatusText(httpStatus), func(t *testing.T) {
			f, proxy := startProxiedCluster(t)
			readCapabilities := func() string {
				content, err := os.ReadFile(filepath.Join(f.cluster.Gateways[0].DataDirectory, "capabilities.json"))
				require.NoError(t, err)
				return string(content)
			}
			expected := readCapabilities()
			var copyCount atomic.Int32
			proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
				if strings.Contains(request.Header.Get("X-Amz-Copy-Source"), "/probe/") && copyCount.Add(1) <= 2 {
					newRefusalPage(httpStatus)(writer, request)
					return
				}
				proxy.store.ServeHTTP(writer, request)
			})
			f.restartFirstGateway()
			f.waitUntil(func() error { return f.hosts[0].WriteFile("document", []byte("saved")) })
			f.waitForObject("document", "saved")
			require.Equal(t, expected, readCapabilities())
			require.Greater(t, copyCount.Load(), int32(2))
		})
	}
}

func TestRefusalPageDeniesNoRead(t *testing.T) {
	const outageDuration = 2 * time.Second
	f, proxy := startProxiedCluster(t)
	f.importObject("document", "first")
	f.runTool("sync", f.directory)
	proxy.setHandler(newRefusalPage(http.StatusForbidden))
	timer := time.AfterFunc(outageDuration, proxy.resetHandler)
	defer timer.Stop()
	f.hosts[0].requireContent("document", "first")
}

func TestRefusalPageLeavesNoExportWithAnUnknownOutcome(t *testing.T) {
	f, proxy := startProxiedCluster(t)
	var withheldCount, forwardedCount atomic.Int32
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case isRequestTo(request, http.MethodPut, "withheld") && withheldCount.Add(1) == 1:
			newRefusalPage(http.StatusForbidden)(writer, request)
		case isRequestTo(request, http.MethodPut, "forwarded") && forwardedCount.Add(1) == 1:
			proxy.store.ServeHTTP(httptest.NewRecorder(), copyRequest(request))
			newRefusalPage(http.StatusForbidden)(writer, request)
		default:
			proxy.store.ServeHTTP(writer, request)
		}
	})
	f.hosts[0].runScript("echo -n saved > withheld; echo -n saved > forwarded")
	f.runTool("sync", f.directory)
	f.waitForTree(tree{"withheld": "saved", "forwarded": "saved"})
	require.EqualValues(t, 1, forwardedCount.Load())
	require.NoError(t, checkMetric(f.cluster.Gateways[0].DebugAddress, "duplexfs_export_unknown_outcomes_total", 0))
}

package stores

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

	"duplexfs.dev/duplexfs/internal/testing/e2e"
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
			f, proxy := e2e.StartProxiedCluster(t)
			readCapabilities := func() string {
				content, err := os.ReadFile(filepath.Join(f.Cluster.Gateways[0].DataDirectory, "capabilities.json"))
				require.NoError(t, err)
				return string(content)
			}
			expected := readCapabilities()
			var copyCount atomic.Int32
			proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
				if strings.Contains(request.Header.Get("X-Amz-Copy-Source"), "/probe/") && copyCount.Add(1) <= 2 {
					newRefusalPage(httpStatus)(writer, request)
					return
				}
				proxy.Store.ServeHTTP(writer, request)
			})
			f.RestartFirstGateway()
			f.WaitUntil(func() error { return f.Hosts[0].WriteFile("document", []byte("saved")) })
			f.WaitForObject("document", "saved")
			require.Equal(t, expected, readCapabilities())
			require.Greater(t, copyCount.Load(), int32(2))
		})
	}
}

func TestRefusalPageDeniesNoRead(t *testing.T) {
	const outageDuration = 2 * time.Second
	f, proxy := e2e.StartProxiedCluster(t)
	f.ImportObject("document", "first")
	f.RunTool("sync", f.Directory)
	proxy.SetHandler(newRefusalPage(http.StatusForbidden))
	timer := time.AfterFunc(outageDuration, proxy.ResetHandler)
	defer timer.Stop()
	f.Hosts[0].RequireContent("document", "first")
}

func TestRefusalPageLeavesNoExportWithAnUnknownOutcome(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	var withheldCount, forwardedCount atomic.Int32
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case e2e.IsRequestTo(request, http.MethodPut, "withheld") && withheldCount.Add(1) == 1:
			newRefusalPage(http.StatusForbidden)(writer, request)
		case e2e.IsRequestTo(request, http.MethodPut, "forwarded") && forwardedCount.Add(1) == 1:
			proxy.Store.ServeHTTP(httptest.NewRecorder(), e2e.CopyRequest(request))
			newRefusalPage(http.StatusForbidden)(writer, request)
		default:
			proxy.Store.ServeHTTP(writer, request)
		}
	})
	f.Hosts[0].RunScript("echo -n saved > withheld; echo -n saved > forwarded")
	f.RunTool("sync", f.Directory)
	f.WaitForTree(e2e.Tree{"withheld": "saved", "forwarded": "saved"})
	require.EqualValues(t, 1, forwardedCount.Load())
	require.NoError(t, e2e.CheckMetric(f.Cluster.Gateways[0].DebugAddress, "duplexfs_export_unknown_outcomes_total", 0))
}

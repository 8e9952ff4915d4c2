package stores

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// Amazon S3 sends the header of a copy at once, and then white space until the copy has ended.
func TestRenameIsExportedWhenPartCopiesOutlastASignature(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	content := strings.Repeat("x", 65<<20)
	f.ImportObject("scan", content)
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("X-Amz-Copy-Source") == "" || !request.URL.Query().Has("uploadId") {
			proxy.Store.ServeHTTP(writer, request)
			return
		}
		response := httptest.NewRecorder()
		proxy.Store.ServeHTTP(response, request)
		writer.Header().Set("X-Amz-Request-Id", "1")
		writer.WriteHeader(response.Code)
		_ = http.NewResponseController(writer).Flush()
		time.Sleep(7 * time.Second)
		_, _ = writer.Write(response.Body.Bytes())
	})
	require.NoError(t, f.Hosts[0].Rename("scan", "renamed"))
	f.WaitForObject("renamed", content)
}

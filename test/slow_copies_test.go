package test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Amazon S3 sends the header of a copy at once, and then white space until the copy has ended.
func TestRenameIsExportedWhenPartCopiesOutlastASignature(t *testing.T) {
	f, proxy := startProxiedCluster(t)
	content := strings.Repeat("x", 65<<20)
	f.importObject("scan", content)
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("X-Amz-Copy-Source") == "" || !request.URL.Query().Has("uploadId") {
			proxy.store.ServeHTTP(writer, request)
			return
		}
		response := httptest.NewRecorder()
		proxy.store.ServeHTTP(response, request)
		writer.Header().Set("X-Amz-Request-Id", "1")
		writer.WriteHeader(response.Code)
		_ = http.NewResponseController(writer).Flush()
		time.Sleep(7 * time.Second)
		_, _ = writer.Write(response.Body.Bytes())
	})
	require.NoError(t, f.hosts[0].Rename("scan", "renamed"))
	f.waitForObject("renamed", content)
}

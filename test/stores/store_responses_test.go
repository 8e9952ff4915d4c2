package stores

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// The proxy repeats the key's control character as a character reference, which XML 1.0 forbids.
func TestLargeFileWithAControlCharacterIsExported(t *testing.T) {
	const name = "scan\x01"
	f, proxy := e2e.StartProxiedCluster(t)
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if !e2e.IsRequestTo(request, http.MethodPost, name) {
			proxy.Store.ServeHTTP(writer, request)
			return
		}
		response := httptest.NewRecorder()
		proxy.Store.ServeHTTP(response, request)
		maps.Copy(writer.Header(), response.Header())
		writer.Header().Del("Content-Length")
		writer.WriteHeader(response.Code)
		_, _ = writer.Write(bytes.Replace(response.Body.Bytes(), []byte("</Key>"), []byte("&#x1;</Key>"), 1))
	})
	body := e2e.GenerateContent(1, 9<<20)
	f.Hosts[0].MustWriteFile(name, body)
	f.WaitForObject(name, body)
}

// The proxy reports the name of a remote tier as the storage class, and refuses that name in a write.
func TestEditOfATieredObjectIsExported(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	large := e2e.GenerateContent(1, 9<<20)
	f.ImportObject("small", "body")
	f.ImportObject("large", large)
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("X-Amz-Storage-Class") != "" {
			e2e.WriteStoreError(writer, http.StatusBadRequest, "InvalidStorageClass")
			return
		}
		proxy.Store.ServeHTTP(&headerEditor{writer, func(header http.Header) {
			header.Set("X-Amz-Storage-Class", "WARM-TIER")
		}}, request)
	})
	f.Hosts[0].RunScript("printf ' edit' >> small; printf ' edit' >> large")
	f.WaitForTree(e2e.Tree{"small": "body edit", "large": large + " edit"})
}

func TestPolicyMayRequireConditionalDeletesOutsideTheReservedPrefix(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t, "--queue-url=")
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		isUnconditional := request.Method == http.MethodDelete && request.Header.Get("If-Match") == ""
		if request.URL.Query().Has("delete") {
			body, _ := io.ReadAll(request.Body)
			request.Body = io.NopCloser(bytes.NewReader(body))
			isUnconditional = bytes.Count(body, []byte("<ETag>")) < bytes.Count(body, []byte("<Key>"))
		}
		if isUnconditional && !strings.Contains(request.URL.Path, bucket.ReservedPrefix) {
			e2e.WriteStoreError(writer, http.StatusForbidden, "AccessDenied")
			return
		}
		proxy.Store.ServeHTTP(writer, request)
	})
	f.RestartFirstGateway()
	f.ImportObject("removed", "body")
	f.ImportObject("old/doc", "body")
	f.Hosts[0].RunScript("rm removed; mv old new")
	require.NoError(t, f.SyncAndCompare(e2e.Tree{"new/doc": "body"}))
}

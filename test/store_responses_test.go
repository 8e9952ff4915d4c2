package test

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
)

// The proxy repeats the key's control character as a character reference, which XML 1.0 forbids.
func TestLargeFileWithAControlCharacterIsExported(t *testing.T) {
	const name = "scan\x01"
	f, proxy := startProxiedCluster(t)
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if !isRequestTo(request, http.MethodPost, name) {
			proxy.store.ServeHTTP(writer, request)
			return
		}
		response := httptest.NewRecorder()
		proxy.store.ServeHTTP(response, request)
		maps.Copy(writer.Header(), response.Header())
		writer.Header().Del("Content-Length")
		writer.WriteHeader(response.Code)
		_, _ = writer.Write(bytes.Replace(response.Body.Bytes(), []byte("</Key>"), []byte("&#x1;</Key>"), 1))
	})
	body := generateContent(1, 9<<20)
	f.hosts[0].writeFile(name, body)
	f.waitForObject(name, body)
}

// The proxy reports the name of a remote tier as the storage class, and refuses that name in a write.
func TestEditOfATieredObjectIsExported(t *testing.T) {
	f, proxy := startProxiedCluster(t)
	large := generateContent(1, 9<<20)
	f.importObject("small", "body")
	f.importObject("large", large)
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("X-Amz-Storage-Class") != "" {
			writeStoreError(writer, http.StatusBadRequest, "InvalidStorageClass")
			return
		}
		proxy.store.ServeHTTP(&headerEditor{writer, func(header http.Header) { header.Set("X-Amz-Storage-Class", "WARM-TIER") }}, request)
	})
	f.hosts[0].runScript("printf ' edit' >> small; printf ' edit' >> large")
	f.waitForTree(tree{"small": "body edit", "large": large + " edit"})
}

func TestPolicyMayRequireConditionalDeletesOutsideTheReservedPrefix(t *testing.T) {
	f, proxy := startProxiedCluster(t, "--queue-url=")
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		isUnconditional := request.Method == http.MethodDelete && request.Header.Get("If-Match") == ""
		if request.URL.Query().Has("delete") {
			body, _ := io.ReadAll(request.Body)
			request.Body = io.NopCloser(bytes.NewReader(body))
			isUnconditional = bytes.Count(body, []byte("<ETag>")) < bytes.Count(body, []byte("<Key>"))
		}
		if isUnconditional && !strings.Contains(request.URL.Path, bucket.ReservedPrefix) {
			writeStoreError(writer, http.StatusForbidden, "AccessDenied")
			return
		}
		proxy.store.ServeHTTP(writer, request)
	})
	f.restartFirstGateway()
	f.importObject("removed", "body")
	f.importObject("old/doc", "body")
	f.hosts[0].runScript("rm removed; mv old new")
	require.NoError(t, f.syncAndCompare(tree{"new/doc": "body"}))
}

package test

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

func TestUnreadableObjectsAreDeleted(t *testing.T) {
	f, proxy := startProxiedCluster(t)
	for _, key := range []string{"sealed-1", "sealed-2", "sealed-3"} {
		f.importObject(key, "secret")
	}
	f.applyToGateways(control.Rule{Action: control.Deny, Operations: []string{"HeadObject", "GetObject"}, KeyPrefix: f.bucket.Prefix + "sealed"})
	// On Amazon S3 a delete with a condition also needs s3:GetObject.
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(copyRequest(request).Body)
		if request.Method == http.MethodDelete && request.Header.Get("If-Match") != "" && strings.Contains(request.URL.Path, "/sealed") {
			writeStoreError(writer, http.StatusForbidden, "AccessDenied")
		} else if request.URL.Query().Has("delete") && strings.Contains(string(body), "<ETag>") {
			results := strings.NewReplacer("<Object>", "<Error><Code>AccessDenied</Code>", "</Object>", "</Error>").Replace(string(body))
			_, _ = io.WriteString(writer, results)
		} else {
			proxy.store.ServeHTTP(writer, request)
		}
	})
	f.hosts[0].runScript("rm sealed-1")
	f.waitUntil(func() error { return f.compareBucket(tree{"sealed-2": "secret", "sealed-3": "secret"}) })
	f.hosts[0].runScript("rm sealed-2 sealed-3")
	f.waitForTree(tree{})
}

func TestNewFileTakesTheNameOfADeletedUnreadableObject(t *testing.T) {
	f, proxy := startProxiedCluster(t)
	versionID := f.putObject("doc", "encrypted with a customer's key")
	f.waitForOutput(f.hosts[0], "ls", "doc")
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodHead && request.URL.Query().Get("versionId") == versionID {
			writeStoreError(writer, http.StatusBadRequest, "InvalidRequest")
		} else {
			proxy.store.ServeHTTP(writer, request)
		}
	})
	require.NoError(t, f.hosts[0].Unlink("doc"))
	f.waitForTree(tree{})
	f.hosts[0].writeFile("doc", "file")
	f.waitForTree(tree{"doc": "file"})
}

func TestRedirectDuringTheProbeDisablesNothing(t *testing.T) {
	f, proxy := startProxiedCluster(t, "--queue-url=")
	var isPutRedirected, isCompletionRedirected atomic.Bool
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		isCompletion := request.Method == http.MethodPost && request.URL.Query().Has("uploadId")
		if isCompletion && !isCompletionRedirected.Swap(true) || request.Method == http.MethodPut && !isPutRedirected.Swap(true) {
			writeStoreError(writer, http.StatusTemporaryRedirect, "TemporaryRedirect")
		} else {
			proxy.store.ServeHTTP(writer, request)
		}
	})
	f.restartFirstGateway()
	large := generateContent(1, 9<<20)
	f.hosts[0].writeFile("large", large)
	f.waitForTree(tree{"large": large})
	require.True(t, isPutRedirected.Load() && isCompletionRedirected.Load())
}

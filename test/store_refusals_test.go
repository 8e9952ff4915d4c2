package test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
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
			results := strings.NewReplacer("<Object>", "<Error><Code>AccessDenied</Code>", "</Object>", "</Error>",
				"<Delete ", "<DeleteResult ", "</Delete>", "</DeleteResult>").Replace(string(body))
			writer.Header().Set("X-Amz-Request-Id", "1")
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

func TestBucketThatExcludesServedKeysFromVersioningIsRefused(t *testing.T) {
	f, proxy := startProxiedCluster(t, "--queue-url=")
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("versioning") {
			_, _ = io.WriteString(writer, "<VersioningConfiguration><Status>Enabled</Status><ExcludedPrefixes><Prefix>work/*</Prefix></ExcludedPrefixes></VersioningConfiguration>")
		} else {
			proxy.store.ServeHTTP(writer, request)
		}
	})
	gateway := f.cluster.Gateways[0]
	gateway.Kill()
	_ = gateway.Restart(t.Context()) // it can exit before or after it reports that it has started
	f.waitUntil(func() error {
		if log := gateway.ReadLogTail(20); gateway.IsRunning() || !strings.Contains(log, `excludes "work/*" from versioning`) {
			return fmt.Errorf("the gateway has not exited with the cause: %s", log)
		}
		return nil
	})
	proxy.resetHandler()
	require.NoError(t, gateway.Restart(t.Context()))
}

// The proxy behaves as MinIO does: it takes any POST of this type for a form upload.
func TestLargeObjectWithTheTypeOfAFormIsExported(t *testing.T) {
	f, proxy := startProxiedCluster(t)
	const contentType = "multipart/form-data; boundary=x"
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost && strings.Contains(strings.ToLower(request.Header.Get("Content-Type")), "multipart/form-data") {
			writeStoreError(writer, http.StatusBadRequest, "BadRequest")
		} else {
			proxy.store.ServeHTTP(writer, request)
		}
	})
	_, err := f.bucket.SDK.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: f.bucket.Bucket, Key: f.bucket.GetFullKey("form"), Body: strings.NewReader("old"), ContentType: new(contentType),
	})
	require.NoError(t, err)
	f.waitForTree(tree{"form": "old"})
	large := generateContent(1, 9<<20)
	f.hosts[0].writeFile("form", large)
	f.waitForTree(tree{"form": large})
	require.Equal(t, "application/octet-stream", *f.headObject("form").ContentType)
}

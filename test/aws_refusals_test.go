package test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
)

func TestEditIsExportedWhenThePolicyDeniesItsInheritedSSES3Header(t *testing.T) {
	f, proxy := startProxiedCluster(t)
	_, err := f.bucket.SDK.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: f.bucket.Bucket, Key: f.bucket.GetFullKey("scan"), Body: strings.NewReader("old"),
		ServerSideEncryption: types.ServerSideEncryptionAes256,
	})
	require.NoError(t, err)
	f.runTool("sync", f.directory)
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("X-Amz-Server-Side-Encryption") == "AES256" {
			writeStoreError(writer, http.StatusForbidden, "AccessDenied")
		} else {
			proxy.store.ServeHTTP(writer, request)
		}
	})
	f.hosts[0].writeFile("scan", "edited")
	f.waitForTree(tree{"scan": "edited"})
}

func TestKMSErrorsAreNoInvalidArguments(t *testing.T) {
	f, proxy := startProxiedCluster(t)
	f.importObject("disabled", "body")
	f.importObject("throttled", "body")
	var throttledCount atomic.Int64
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		switch isRead := request.Method == http.MethodGet; {
		case isRead && strings.HasSuffix(request.URL.Path, "/disabled"):
			writeStoreError(writer, http.StatusBadRequest, "KMS.DisabledException")
		case isRead && strings.HasSuffix(request.URL.Path, "/throttled") && throttledCount.Add(1) <= 8:
			writeStoreError(writer, http.StatusBadRequest, "ThrottlingException")
		default:
			proxy.store.ServeHTTP(writer, request)
		}
	})
	_, err := f.hosts[0].ReadFile("disabled")
	require.ErrorIs(t, err, syscall.EACCES)
	f.hosts[0].requireContent("throttled", "body")
}

func TestStatusReportsCanariesThatCannotBeRemoved(t *testing.T) {
	f, proxy := startProxiedCluster(t)
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodDelete && request.URL.Query().Has("versionId") {
			writeStoreError(writer, http.StatusForbidden, "AccessDenied")
		} else {
			proxy.store.ServeHTTP(writer, request)
		}
	})
	f.waitForClusterStatus(func(report *admin.Status) bool {
		return report.IsHealthy && strings.Contains(strings.Join(report.Actions, " "), "Delete markers accumulate")
	})
}

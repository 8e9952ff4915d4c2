package stores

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
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestEditIsExportedWhenThePolicyDeniesItsInheritedSSES3Header(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	_, err := f.Bucket.SDK.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: f.Bucket.Bucket, Key: f.Bucket.GetFullKey("scan"), Body: strings.NewReader("old"),
		ServerSideEncryption: types.ServerSideEncryptionAes256,
	})
	require.NoError(t, err)
	f.RunTool("sync", f.Directory)
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("X-Amz-Server-Side-Encryption") == "AES256" {
			e2e.WriteStoreError(writer, http.StatusForbidden, "AccessDenied")
		} else {
			proxy.Store.ServeHTTP(writer, request)
		}
	})
	f.Hosts[0].MustWriteFile("scan", "edited")
	f.WaitForTree(e2e.Tree{"scan": "edited"})
}

func TestKMSErrorsAreNoInvalidArguments(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	f.ImportObject("disabled", "body")
	f.ImportObject("throttled", "body")
	var throttledCount atomic.Int64
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		switch isRead := request.Method == http.MethodGet; {
		case isRead && strings.HasSuffix(request.URL.Path, "/disabled"):
			e2e.WriteStoreError(writer, http.StatusBadRequest, "KMS.DisabledException")
		case isRead && strings.HasSuffix(request.URL.Path, "/throttled") && throttledCount.Add(1) <= 8:
			e2e.WriteStoreError(writer, http.StatusBadRequest, "ThrottlingException")
		default:
			proxy.Store.ServeHTTP(writer, request)
		}
	})
	_, err := f.Hosts[0].ReadFile("disabled")
	require.ErrorIs(t, err, syscall.EACCES)
	f.Hosts[0].RequireContent("throttled", "body")
}

func TestStatusReportsCanariesThatCannotBeRemoved(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodDelete && request.URL.Query().Has("versionId") {
			e2e.WriteStoreError(writer, http.StatusForbidden, "AccessDenied")
		} else {
			proxy.Store.ServeHTTP(writer, request)
		}
	})
	f.WaitForClusterStatus(func(report *admin.Status) bool {
		return report.IsHealthy && strings.Contains(strings.Join(report.Actions, " "), "Delete markers accumulate")
	})
}

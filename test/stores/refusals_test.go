package stores

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestUnreadableObjectsAreDeleted(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	for _, key := range []string{"sealed-1", "sealed-2", "sealed-3"} {
		f.ImportObject(key, "secret")
	}
	f.ApplyToGateways(control.Rule{
		Action: control.Deny, Operations: []string{"HeadObject", "GetObject"}, KeyPrefix: f.Bucket.Prefix + "sealed",
	})
	// On Amazon S3 a delete with a condition also needs s3:GetObject.
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(e2e.CopyRequest(request).Body)
		if request.Method == http.MethodDelete && request.Header.Get("If-Match") != "" &&
			strings.Contains(request.URL.Path, "/sealed") {
			e2e.WriteStoreError(writer, http.StatusForbidden, "AccessDenied")
		} else if request.URL.Query().Has("delete") && strings.Contains(string(body), "<ETag>") {
			results := strings.NewReplacer("<Object>", "<Error><Code>AccessDenied</Code>", "</Object>", "</Error>",
				"<Delete ", "<DeleteResult ", "</Delete>", "</DeleteResult>").Replace(string(body))
			writer.Header().Set("X-Amz-Request-Id", "1")
			_, _ = io.WriteString(writer, results)
		} else {
			proxy.Store.ServeHTTP(writer, request)
		}
	})
	f.Hosts[0].RunScript("rm sealed-1")
	f.WaitUntil(func() error { return f.CompareBucket(e2e.Tree{"sealed-2": "secret", "sealed-3": "secret"}) })
	f.Hosts[0].RunScript("rm sealed-2 sealed-3")
	f.WaitForTree(e2e.Tree{})
}

func TestNewFileTakesTheNameOfADeletedUnreadableObject(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	versionID := f.PutObject("doc", "encrypted with a customer's key")
	f.WaitForOutput(f.Hosts[0], "ls", "doc")
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodHead && request.URL.Query().Get("versionId") == versionID {
			e2e.WriteStoreError(writer, http.StatusBadRequest, "InvalidRequest")
		} else {
			proxy.Store.ServeHTTP(writer, request)
		}
	})
	require.NoError(t, f.Hosts[0].Unlink("doc"))
	f.WaitForTree(e2e.Tree{})
	f.Hosts[0].MustWriteFile("doc", "file")
	f.WaitForTree(e2e.Tree{"doc": "file"})
}

func TestRedirectDuringTheProbeDisablesNothing(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t, "--queue-url=")
	var isPutRedirected, isCompletionRedirected atomic.Bool
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		isCompletion := request.Method == http.MethodPost && request.URL.Query().Has("uploadId")
		if isCompletion && !isCompletionRedirected.Swap(true) ||
			request.Method == http.MethodPut && !isPutRedirected.Swap(true) {
			e2e.WriteStoreError(writer, http.StatusTemporaryRedirect, "TemporaryRedirect")
		} else {
			proxy.Store.ServeHTTP(writer, request)
		}
	})
	f.RestartFirstGateway()
	large := e2e.GenerateContent(1, 9<<20)
	f.Hosts[0].MustWriteFile("large", large)
	f.WaitForTree(e2e.Tree{"large": large})
	require.True(t, isPutRedirected.Load() && isCompletionRedirected.Load())
}

func TestBucketThatExcludesServedKeysFromVersioningIsRefused(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t, "--queue-url=")
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("versioning") {
			_, _ = io.WriteString(writer,
				"<VersioningConfiguration><Status>Enabled</Status>"+
					"<ExcludedPrefixes><Prefix>work/*</Prefix></ExcludedPrefixes></VersioningConfiguration>")
		} else {
			proxy.Store.ServeHTTP(writer, request)
		}
	})
	gateway := f.Cluster.Gateways[0]
	gateway.Kill()
	_ = gateway.Restart(t.Context()) // it can exit before or after it reports that it has started
	f.WaitUntil(func() error {
		if log := gateway.ReadLogTail(20); gateway.IsRunning() ||
			!strings.Contains(log, `excludes "work/*" from versioning`) {
			return fmt.Errorf("the gateway has not exited with the cause: %s", log)
		}
		return nil
	})
	proxy.ResetHandler()
	require.NoError(t, gateway.Restart(t.Context()))
}

// The proxy behaves as MinIO does: it takes any POST of this type for a form upload.
func TestLargeObjectWithTheTypeOfAFormIsExported(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	const contentType = "multipart/form-data; boundary=x"
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost &&
			strings.Contains(strings.ToLower(request.Header.Get("Content-Type")), "multipart/form-data") {
			e2e.WriteStoreError(writer, http.StatusBadRequest, "BadRequest")
		} else {
			proxy.Store.ServeHTTP(writer, request)
		}
	})
	_, err := f.Bucket.SDK.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: f.Bucket.Bucket, Key: f.Bucket.GetFullKey("form"), Body: strings.NewReader("old"),
		ContentType: new(contentType),
	})
	require.NoError(t, err)
	f.WaitForTree(e2e.Tree{"form": "old"})
	large := e2e.GenerateContent(1, 9<<20)
	f.Hosts[0].MustWriteFile("form", large)
	f.WaitForTree(e2e.Tree{"form": large})
	require.Equal(t, "application/octet-stream", *f.HeadObject("form").ContentType)
}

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

func TestRecoveryReportsAKeyWhoseConditionAlwaysFails(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	proxy := f.StartStoreProxy()
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, "/inbox/") {
			e2e.WriteStoreError(writer, http.StatusPreconditionFailed, "PreconditionFailed")
		} else {
			proxy.Store.ServeHTTP(writer, request)
		}
	})
	f.ApplyToGateways(control.Rule{
		Action: control.Deny, KeyPrefix: f.Bucket.Prefix + "inbox/", Operations: []string{"PutObject"},
	})
	require.NoError(t, f.Hosts[0].Mkdir("inbox"))
	f.RunTool("node", "wait")
	f.Cluster.Gateways[1].Kill()
	f.Cluster.Gateways[2].Kill()
	report, err := f.TryTool("recover", "--lost", "2,3")
	require.ErrorContains(t, err, "exit status 1")
	require.Contains(t, report, "the store refuses a condition")
	require.Contains(t, report, "the cluster serves again")
}

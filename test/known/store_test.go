package known

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestKnownBugEditLosesTheBytesOfADeletedBase(t *testing.T) {
	f, _ := e2e.StartProxiedCluster(t)
	f.ImportObject("doc", "0123456789")
	file := f.Hosts[0].StartWrite("doc", os.O_WRONLY, "new")
	versionID := *f.HeadObject("doc").VersionId
	f.ApplyToGateways(control.Rule{Action: control.Throttle, Operations: []string{"GetObject"}})
	require.NoError(t, file.Close())
	f.DeleteVersionPermanently("doc", versionID)
	f.SetStoreFaults(control.Faults{})

	f.WaitForOutput(f.Hosts[0], "ls | grep -c conflict", "1")
	f.RunTool("sync", f.Directory)
	devclustertest.ExpectViolation(t, "K2", f.CompareBucket(e2e.Tree{"doc.conflict": "new3456789"}))
	f.WaitForTree(e2e.Tree{"doc.conflict": "new"})
}

func TestEditKeepsTheCachedBytesOfADeletedBase(t *testing.T) {
	f := e2e.StartMinimalCluster(t, "--export-delay=20s")
	base := e2e.GenerateContent(1, 100_000)
	f.ImportObject("doc", base)
	f.Hosts[0].RequireContent("doc", base)
	require.NoError(t, f.Hosts[0].StartWrite("doc", os.O_WRONLY, "new").Close())
	f.DeleteVersionPermanently("doc", *f.HeadObject("doc").VersionId)
	f.WaitForOutput(f.Hosts[0], "ls | grep -c conflict", "1")
	require.NoError(t, f.SyncAndCompare(e2e.Tree{"doc.conflict": "new" + base[3:]}))
}

func TestEditKeepsTheUnreadBytesOfASmallDeletedBase(t *testing.T) {
	f := e2e.StartMinimalCluster(t, "--export-delay=20s")
	base := e2e.GenerateContent(1, 100_000)
	f.ImportObject("doc", base)
	require.NoError(t, f.Hosts[0].StartWrite("doc", os.O_WRONLY, "new").Close())
	f.WaitUntil(func() error { // A slow download outlasts the close.
		return e2e.CheckMetric(f.Cluster.Info.Gateways[0].DebugAddress, "duplexfs_content_cached_bases_total", 1)
	})
	f.DeleteVersionPermanently("doc", *f.HeadObject("doc").VersionId)
	f.WaitForOutput(f.Hosts[0], "ls | grep -c conflict", "1")
	require.NoError(t, f.SyncAndCompare(e2e.Tree{"doc.conflict": "new" + base[3:]}))
}

func TestKnownBugLateExportShowsAnOlderWrite(t *testing.T) {
	f, _ := e2e.StartProxiedCluster(t)
	f.ApplyToGateways(control.Rule{
		Action: control.Hold, Operations: []string{"PutObject"}, KeyPrefix: f.Bucket.Prefix + "doc",
	})
	f.Hosts[0].MustWriteFile("doc", "first")
	f.WaitForHeldRequests(true)
	second := e2e.GenerateContent(1, 9<<20) // It is a multipart upload, which the store does not hold.
	f.Hosts[0].MustWriteFile("doc", second)
	f.WaitForObject("doc", second)
	require.NoError(t, f.Hosts[0].Unlink("doc"))
	f.WaitForTree(e2e.Tree{})
	f.SetStoreFaults(control.Faults{})
	f.WaitForHeldRequests(false)

	var violation error
	for start := time.Now(); violation == nil && time.Since(start) < e2e.ConditionTimeout; time.Sleep(e2e.PollInterval) {
		if bodies := f.ReadAllVersions()["doc"]; bodies[len(bodies)-1] != second {
			violation = fmt.Errorf("the version %q became current after a later save and its delete",
				e2e.AbbreviateContent(bodies[len(bodies)-1]))
		}
	}
	devclustertest.ExpectViolation(t, "K8", violation)
	f.WaitForTree(e2e.Tree{})
}

// The proxy applies MinIO's rule: while the object out exists, no listing has a key below out/.
func TestKnownBugObjectHidesItsPrefixOnMinIO(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t, "--queue-url=")
	hiddenPattern := regexp.MustCompile(
		`<(Contents|Version|CommonPrefixes)><(Key|Prefix)>[^<]*out(/|%2F).*?</(Contents|Version|CommonPrefixes)>`)
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if !request.URL.Query().Has("prefix") {
			proxy.Store.ServeHTTP(writer, request)
			return
		}
		listing := httptest.NewRecorder()
		proxy.Store.ServeHTTP(listing, request)
		writer.WriteHeader(listing.Code)
		_, _ = io.WriteString(writer, hiddenPattern.ReplaceAllString(listing.Body.String(), ""))
	})
	f.PutObject("out", "object")
	f.PutObject("out/x", "hidden")
	f.RunTool("sync", f.Directory)
	var violation error
	if f.Hosts[0].RunScript("find . -name x") == "" {
		violation = errors.New("the mount does not list out/x")
	}
	devclustertest.ExpectViolation(t, "K22", violation)
}

// The proxy applies MinIO's rule: If-Match passes on a deleted key.
func TestSaveThatOverridesADeleteOnMinIOBecomesAConflictCopy(t *testing.T) {
	overrideDeleteOnMinIO(t, false)
}

func TestCheckForAnOverriddenDeleteSurvivesTheCrashOfItsGateway(t *testing.T) {
	overrideDeleteOnMinIO(t, true)
}

// overrideDeleteOnMinIO deletes "doc" just before its export. With crashesGateway, the listing that follows the
// export fails, and the gateway then crashes.
func overrideDeleteOnMinIO(t *testing.T, crashesGateway bool) {
	f, proxy := e2e.StartProxiedCluster(t, "--queue-url=")
	var isDeleted, isRestarted atomic.Bool
	failedListings := make(chan struct{}, 1)
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		isListing := request.URL.Query().Get("prefix") == f.Bucket.Prefix+"doc"
		if isListing && crashesGateway && isDeleted.Load() && !isRestarted.Load() {
			e2e.WriteStoreError(writer, http.StatusInternalServerError, "InternalError")
			select {
			case failedListings <- struct{}{}:
			default:
			}
			return
		}
		isPut := request.Method == http.MethodPut && request.Header.Get("If-Match") != "" &&
			request.Header.Get("X-Amz-Copy-Source") == ""
		if isPut && e2e.IsRequestTo(request, http.MethodPut, "doc") && !isDeleted.Swap(true) {
			_, _ = f.Bucket.DeleteObject(t.Context(), "doc")
		}
		key := strings.TrimPrefix(request.URL.Path, "/"+*f.Bucket.Bucket+"/")
		if _, err := f.Bucket.SDK.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: f.Bucket.Bucket, Key: &key}); !isPut ||
			err == nil {
			proxy.Store.ServeHTTP(writer, request)
			return
		}
		body, _ := io.ReadAll(request.Body)
		input := &s3.PutObjectInput{Bucket: f.Bucket.Bucket, Key: &key, Body: bytes.NewReader(body)}
		input.Metadata = map[string]string{"duplexfs-export": request.Header.Get("X-Amz-Meta-Duplexfs-Export")}
		output, err := f.Bucket.SDK.PutObject(t.Context(), input)
		if err == nil {
			writer.Header().Set("ETag", *output.ETag)
			writer.Header().Set("X-Amz-Version-Id", *output.VersionId)
		}
	})
	f.RestartFirstGateway()
	f.ImportObject("doc", "object")
	f.Hosts[0].MustWriteFile("doc", "file")
	if crashesGateway {
		<-failedListings
		f.RestartFirstGateway()
		isRestarted.Store(true)
	}
	f.WaitForTree(e2e.Tree{"doc.conflict": "file"})
	require.True(t, isDeleted.Load())
}

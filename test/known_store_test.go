package test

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
)

func TestKnownBugEditLosesTheBytesOfADeletedBase(t *testing.T) {
	f, _ := startProxiedCluster(t)
	f.importObject("doc", "0123456789")
	file := f.hosts[0].startWrite("doc", os.O_WRONLY, "new")
	versionID := *f.headObject("doc").VersionId
	f.applyToGateways(control.Rule{Action: control.Throttle, Operations: []string{"GetObject"}})
	require.NoError(t, file.Close())
	f.deleteVersionPermanently("doc", versionID)
	f.setStoreFaults(control.Faults{})

	f.waitForOutput(f.hosts[0], "ls | grep -c conflict", "1")
	f.runTool("sync", f.directory)
	devclustertest.ExpectViolation(t, "K2", f.compareBucket(tree{"doc.conflict": "new3456789"}))
	f.waitForTree(tree{"doc.conflict": "new"})
}

func TestEditKeepsTheCachedBytesOfADeletedBase(t *testing.T) {
	f := startMinimalCluster(t, "--export-delay=20s")
	base := generateContent(1, 100_000)
	f.importObject("doc", base)
	f.hosts[0].requireContent("doc", base)
	require.NoError(t, f.hosts[0].startWrite("doc", os.O_WRONLY, "new").Close())
	f.deleteVersionPermanently("doc", *f.headObject("doc").VersionId)
	f.waitForOutput(f.hosts[0], "ls | grep -c conflict", "1")
	require.NoError(t, f.syncAndCompare(tree{"doc.conflict": "new" + base[3:]}))
}

func TestEditKeepsTheUnreadBytesOfASmallDeletedBase(t *testing.T) {
	f := startMinimalCluster(t, "--export-delay=20s")
	base := generateContent(1, 100_000)
	f.importObject("doc", base)
	require.NoError(t, f.hosts[0].startWrite("doc", os.O_WRONLY, "new").Close())
	f.waitUntil(func() error { // A slow download outlasts the close.
		return checkMetric(f.cluster.Info.Gateways[0].DebugAddress, "duplexfs_content_cached_bases_total", 1)
	})
	f.deleteVersionPermanently("doc", *f.headObject("doc").VersionId)
	f.waitForOutput(f.hosts[0], "ls | grep -c conflict", "1")
	require.NoError(t, f.syncAndCompare(tree{"doc.conflict": "new" + base[3:]}))
}

func TestKnownBugLateExportShowsAnOlderWrite(t *testing.T) {
	f, _ := startProxiedCluster(t)
	f.applyToGateways(control.Rule{Action: control.Hold, Operations: []string{"PutObject"}, KeyPrefix: f.bucket.Prefix + "doc"})
	f.hosts[0].writeFile("doc", "first")
	f.waitForHeldRequests(true)
	second := generateContent(1, 9<<20) // It is a multipart upload, which the store does not hold.
	f.hosts[0].writeFile("doc", second)
	f.waitForObject("doc", second)
	require.NoError(t, f.hosts[0].Unlink("doc"))
	f.waitForTree(tree{})
	f.setStoreFaults(control.Faults{})
	f.waitForHeldRequests(false)

	var violation error
	for start := time.Now(); violation == nil && time.Since(start) < conditionTimeout; time.Sleep(pollInterval) {
		if bodies := f.readAllVersions()["doc"]; bodies[len(bodies)-1] != second {
			violation = fmt.Errorf("the version %q became current after a later save and its delete", abbreviateContent(bodies[len(bodies)-1]))
		}
	}
	devclustertest.ExpectViolation(t, "K8", violation)
	f.waitForTree(tree{})
}

// The proxy applies MinIO's rule: while the object out exists, no listing has a key below out/.
func TestKnownBugObjectHidesItsPrefixOnMinIO(t *testing.T) {
	f, proxy := startProxiedCluster(t, "--queue-url=")
	hiddenPattern := regexp.MustCompile(`<(Contents|Version|CommonPrefixes)><(Key|Prefix)>[^<]*out(/|%2F).*?</(Contents|Version|CommonPrefixes)>`)
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if !request.URL.Query().Has("prefix") {
			proxy.store.ServeHTTP(writer, request)
			return
		}
		listing := httptest.NewRecorder()
		proxy.store.ServeHTTP(listing, request)
		writer.WriteHeader(listing.Code)
		_, _ = io.WriteString(writer, hiddenPattern.ReplaceAllString(listing.Body.String(), ""))
	})
	f.putObject("out", "object")
	f.putObject("out/x", "hidden")
	f.runTool("sync", f.directory)
	var violation error
	if f.hosts[0].runScript("find . -name x") == "" {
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
	f, proxy := startProxiedCluster(t, "--queue-url=")
	var isDeleted, isRestarted atomic.Bool
	failedListings := make(chan struct{}, 1)
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		isListing := request.URL.Query().Get("prefix") == f.bucket.Prefix+"doc"
		if isListing && crashesGateway && isDeleted.Load() && !isRestarted.Load() {
			writeStoreError(writer, http.StatusInternalServerError, "InternalError")
			select {
			case failedListings <- struct{}{}:
			default:
			}
			return
		}
		isPut := request.Method == http.MethodPut && request.Header.Get("If-Match") != "" && request.Header.Get("X-Amz-Copy-Source") == ""
		if isPut && isRequestTo(request, http.MethodPut, "doc") && !isDeleted.Swap(true) {
			_, _ = f.bucket.DeleteObject(t.Context(), "doc")
		}
		key := strings.TrimPrefix(request.URL.Path, "/"+*f.bucket.Bucket+"/")
		if _, err := f.bucket.SDK.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: f.bucket.Bucket, Key: &key}); !isPut || err == nil {
			proxy.store.ServeHTTP(writer, request)
			return
		}
		body, _ := io.ReadAll(request.Body)
		input := &s3.PutObjectInput{Bucket: f.bucket.Bucket, Key: &key, Body: bytes.NewReader(body)}
		input.Metadata = map[string]string{"duplexfs-export": request.Header.Get("X-Amz-Meta-Duplexfs-Export")}
		output, err := f.bucket.SDK.PutObject(t.Context(), input)
		if err == nil {
			writer.Header().Set("ETag", *output.ETag)
			writer.Header().Set("X-Amz-Version-Id", *output.VersionId)
		}
	})
	f.restartFirstGateway()
	f.importObject("doc", "object")
	f.hosts[0].writeFile("doc", "file")
	if crashesGateway {
		<-failedListings
		f.restartFirstGateway()
		isRestarted.Store(true)
	}
	f.waitForTree(tree{"doc.conflict": "file"})
	require.True(t, isDeleted.Load())
}

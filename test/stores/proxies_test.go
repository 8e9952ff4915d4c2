package stores

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// serveMaintenancePage answers as a web server does that has one static file for every path.
func serveMaintenancePage(writer http.ResponseWriter, request *http.Request) {
	if request.Method != http.MethodGet && request.Method != http.MethodHead {
		writer.WriteHeader(http.StatusMethodNotAllowed)
		return
	}
	writer.Header().Set("ETag", `"65a1b2c3-56"`)
	_, _ = io.WriteString(writer, "<html>Maintenance</html>")
}

// servePageFromAnotherBucket answers as a proxy does that fetches its page from S3.
func servePageFromAnotherBucket(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("X-Amz-Request-Id", "1")
	serveMaintenancePage(writer, request)
}

func TestMaintenancePageIsNotImported(t *testing.T) {
	t.Run("static", func(t *testing.T) { appendDuringMaintenance(t, serveMaintenancePage) })
	t.Run("from another bucket", func(t *testing.T) { appendDuringMaintenance(t, servePageFromAnotherBucket) })
}

func appendDuringMaintenance(t *testing.T, servePage http.HandlerFunc) {
	const outageDuration = 3 * time.Second
	f, proxy := e2e.StartProxiedCluster(t)
	f.ImportObject("journal", "first")
	f.RunTool("sync", f.Directory)
	proxy.SetHandler(servePage)
	timer := time.AfterFunc(outageDuration, proxy.ResetHandler)
	defer timer.Stop()
	f.Hosts[0].RunScript("exec 3<>journal; cat <&3; printf ' second' >&3")
	proxy.ResetHandler()
	require.NoError(t, f.SyncAndCompare(e2e.Tree{"journal": "first second"}))
}

// The page answers only the requests for one key, so the gateway keeps its contact with the bucket.
func TestPlainTextPageFromAnotherBucketIsNotImported(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	for key, pageVersion := range map[string]string{"unversioned-page": "", "versioned-page": "2"} {
		f.ImportObject(key, "first")
		f.RunTool("sync", f.Directory)
		var requestCount atomic.Int32
		proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
			if !e2e.IsRequestTo(request, http.MethodHead, key) && !e2e.IsRequestTo(request, http.MethodGet, key) ||
				requestCount.Add(1) > 4 {
				proxy.Store.ServeHTTP(writer, request)
				return
			}
			writer.Header().Set("Content-Type", "text/plain")
			writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			if pageVersion != "" {
				writer.Header().Set("X-Amz-Version-Id", pageVersion)
			}
			servePageFromAnotherBucket(writer, request)
		})
		f.WaitUntil(func() error {
			if content, err := f.Hosts[0].TryScript("cat <> " + key); err == nil {
				// A writer starts from the bucket's current version.
				require.Equal(t, "first", content)
			}
			if count := requestCount.Load(); count <= 4 {
				return fmt.Errorf("the page has answered %d requests, expected 4", count)
			}
			return nil
		})
		f.Hosts[0].RequireContent(key, "first")
	}
}

func TestMaintenancePageRemovesNoGateway(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	f.RunTool("sync", f.Directory)
	proxy.SetHandler(servePageFromAnotherBucket)
	proxy.WaitForRequests(f, 3, e2e.IsOwnershipRequest)
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if e2e.IsOwnershipRequest(request) {
			proxy.Store.ServeHTTP(writer, request)
		} else {
			servePageFromAnotherBucket(writer, request)
		}
	})
	f.RestartFirstGateway() // A gateway looks for its removal after its first read of each version of the record.
	proxy.WaitForRequests(f, 3, func(request *http.Request) bool {
		return strings.Contains(request.URL.Path, "/removed/")
	})
	proxy.ResetHandler()
	require.True(t, f.Cluster.Gateways[0].IsRunning())
	f.Hosts[0].MustWriteFile("doc", "saved")
	f.WaitForTree(e2e.Tree{"doc": "saved"})
}

func TestHTMLObjectsAreServed(t *testing.T) {
	f, _ := e2e.StartProxiedCluster(t)
	putPage := func(key, body string) {
		_, err := f.Bucket.SDK.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: f.Bucket.Bucket, Key: f.Bucket.GetFullKey(key), Body: strings.NewReader(body), ContentType: new("text/html"),
		})
		require.NoError(t, err)
	}
	runWithoutVersioning(f, func() { putPage("unversioned", "<html>") })
	putPage("versioned", "<html>")
	require.NoError(t, f.SyncAndCompare(e2e.Tree{"unversioned": "<html>", "versioned": "<html>"}))
	f.Hosts[0].RunScript("printf '</html>' | tee -a unversioned versioned; mv versioned moved")
	require.NoError(t, f.SyncAndCompare(e2e.Tree{"unversioned": "<html></html>", "moved": "<html></html>"}))
}

// newRefusalPage answers as a proxy does that refuses a request by itself.
func newRefusalPage(httpStatus int) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		writer.Header().Set("Content-Type", "text/html")
		writer.WriteHeader(httpStatus)
		_, _ = io.WriteString(writer, "<html><body>"+http.StatusText(httpStatus)+"</body></html>")
	}
}

func TestRefusalPageDuringTheProbeChangesNoCapability(t *testing.T) {
	for _, httpStatus := range []int{http.StatusBadRequest, http.StatusForbidden} {
		t.Run(http.StatusText(httpStatus), func(t *testing.T) {
			f, proxy := e2e.StartProxiedCluster(t)
			readCapabilities := func() string {
				content, err := os.ReadFile(filepath.Join(f.Cluster.Gateways[0].DataDirectory, "capabilities.json"))
				require.NoError(t, err)
				return string(content)
			}
			expected := readCapabilities()
			var copyCount atomic.Int32
			proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
				if strings.Contains(request.Header.Get("X-Amz-Copy-Source"), "/probe/") && copyCount.Add(1) <= 2 {
					newRefusalPage(httpStatus)(writer, request)
					return
				}
				proxy.Store.ServeHTTP(writer, request)
			})
			f.RestartFirstGateway()
			f.WaitUntil(func() error { return f.Hosts[0].WriteFile("document", []byte("saved")) })
			f.WaitForObject("document", "saved")
			require.Equal(t, expected, readCapabilities())
			require.Greater(t, copyCount.Load(), int32(2))
		})
	}
}

func TestRefusalPageDeniesNoRead(t *testing.T) {
	const outageDuration = 2 * time.Second
	f, proxy := e2e.StartProxiedCluster(t)
	f.ImportObject("document", "first")
	f.RunTool("sync", f.Directory)
	proxy.SetHandler(newRefusalPage(http.StatusForbidden))
	timer := time.AfterFunc(outageDuration, proxy.ResetHandler)
	defer timer.Stop()
	f.Hosts[0].RequireContent("document", "first")
}

func TestRefusalPageLeavesNoExportWithAnUnknownOutcome(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	var withheldCount, forwardedCount atomic.Int32
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case e2e.IsRequestTo(request, http.MethodPut, "withheld") && withheldCount.Add(1) == 1:
			newRefusalPage(http.StatusForbidden)(writer, request)
		case e2e.IsRequestTo(request, http.MethodPut, "forwarded") && forwardedCount.Add(1) == 1:
			proxy.Store.ServeHTTP(httptest.NewRecorder(), e2e.CopyRequest(request))
			newRefusalPage(http.StatusForbidden)(writer, request)
		default:
			proxy.Store.ServeHTTP(writer, request)
		}
	})
	f.Hosts[0].RunScript("echo -n saved > withheld; echo -n saved > forwarded")
	f.RunTool("sync", f.Directory)
	f.WaitForTree(e2e.Tree{"withheld": "saved", "forwarded": "saved"})
	require.EqualValues(t, 1, forwardedCount.Load())
	require.NoError(t, e2e.CheckMetric(f.Cluster.Gateways[0].DebugAddress, "duplexfs_export_unknown_outcomes_total", 0))
}

func TestFalseNotFoundDeletesNothing(t *testing.T) {
	for name, answer := range map[string]func(http.ResponseWriter, *http.Request){
		"error page of a proxy": http.NotFound,
		"store without the bucket": func(writer http.ResponseWriter, _ *http.Request) {
			e2e.WriteStoreError(writer, http.StatusNotFound, "NoSuchBucket")
		},
		"absent key in all but listings": func(writer http.ResponseWriter, _ *http.Request) {
			e2e.WriteStoreError(writer, http.StatusNotFound, "NoSuchKey")
		},
	} {
		t.Run(strings.ReplaceAll(name, " ", "_"), func(t *testing.T) {
			const outageDuration = 3 * time.Second
			f, proxy := e2e.StartProxiedCluster(t)
			for _, key := range []string{"edited", "rewritten", "moving"} {
				f.ImportObject(key, "0123456789")
			}
			edited := f.Hosts[0].StartWrite("edited", os.O_WRONLY, "new")
			rewritten := f.Hosts[0].StartWrite("rewritten", os.O_WRONLY|os.O_TRUNC, "new")
			f.ApplyToGateways(control.Rule{
				Action: control.Throttle, Operations: []string{"GetObject", "PutObject", "CopyObject"},
			})
			require.NoError(t, edited.Close())
			require.NoError(t, rewritten.Close())
			require.NoError(t, f.Hosts[0].Rename("moving", "moved"))

			proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Query().Has("versions") && strings.HasSuffix(name, "listings") {
					proxy.Store.ServeHTTP(writer, request)
				} else {
					answer(writer, request)
				}
			})
			f.SetStoreFaults(control.Faults{})
			time.Sleep(outageDuration)
			proxy.ResetHandler()
			f.WaitForTree(e2e.Tree{"edited": "new3456789", "rewritten": "new", "moved": "0123456789"})
		})
	}
}

func TestStoreWithoutRequestIDsIsServed(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		proxy.Store.ServeHTTP(&headerEditor{writer, func(header http.Header) { header.Del("X-Amz-Request-Id") }}, request)
	})
	f.RestartFirstGateway()
	f.ImportObject("deleted", "object")
	f.Hosts[0].MustWriteFile("saved", "file")
	f.DeleteObject("deleted")
	f.WaitForTree(e2e.Tree{"saved": "file"})
}

// headerEditor changes the header of a response before it is sent.
type headerEditor struct {
	http.ResponseWriter
	editHeader func(http.Header)
}

func (e *headerEditor) WriteHeader(httpStatus int) {
	e.editHeader(e.Header())
	e.ResponseWriter.WriteHeader(httpStatus)
}

package stores

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

// startClusterWithoutHeadHeaders removes the headers in namesByKey from each response to a HEAD of their key.
func startClusterWithoutHeadHeaders(t *testing.T, namesByKey map[string][]string) (*e2e.Fixture, *e2e.StoreProxy) {
	f, proxy := e2e.StartProxiedCluster(t)
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		proxy.Store.ServeHTTP(&headerEditor{writer, func(header http.Header) {
			for key, names := range namesByKey {
				for _, name := range names {
					if e2e.IsRequestTo(request, http.MethodHead, key) {
						header.Del(name)
					}
				}
			}
		}}, request)
	})
	return f, proxy
}

func TestHeadResponseWithoutAHeaderIsCompletedFromAListing(t *testing.T) {
	namesByKey := map[string][]string{"length": {"Content-Length"}, "etag": {"Etag"}, "time": {"Last-Modified"}}
	f, _ := startClusterWithoutHeadHeaders(t, namesByKey)
	expected := e2e.Tree{}
	for key := range namesByKey {
		f.ImportObject(key, "document")
		f.Hosts[0].RunScript("printf +note >> " + key)
		expected[key] = "document+note"
	}
	f.WaitForTree(expected)
}

// importByEvent calls write, and holds the scan until path exists, so that no listing supplies its size. It then runs
// sync.
func importByEvent(f *e2e.Fixture, proxy *e2e.StoreProxy, path string, write func()) {
	f.WaitForMeasuredFeed() // Until then, lookups send listings.
	holdContext, releaseScan := context.WithCancel(f.T.Context())
	defer releaseScan()
	previous := *proxy.Handler.Load()
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Get("prefix") == f.Bucket.Prefix {
			<-holdContext.Done()
		}
		previous(writer, request)
	})
	write()
	f.WaitUntil(func() error {
		_, err := f.Hosts[0].Stat(path)
		return err
	})
	releaseScan()
	f.RunTool("sync", f.Directory)
}

func TestHeadResponseWithoutLengthOfAnUnversionedObjectIsCompleted(t *testing.T) {
	f, proxy := startClusterWithoutHeadHeaders(t, map[string][]string{"doc": {"Content-Length", "X-Amz-Version-Id"}})
	importByEvent(f, proxy, "doc", func() { runWithoutVersioning(f, func() { f.PutObject("doc", "document") }) })
	f.Hosts[0].RequireContent("doc", "document")
}

func TestHeadResponseWithoutLengthOfAMarkerIsCompleted(t *testing.T) {
	f, proxy := startClusterWithoutHeadHeaders(t, map[string][]string{"directory/": {"Content-Length"}})
	importByEvent(f, proxy, "directory", func() { f.PutObject("directory/", "body") })
	require.Equal(t, "body", f.Hosts[0].RunScript("find directory -type f -exec cat {} +"))
}

// SeaweedFS lists a PUT by its start. The proxy lists the PUT after the export below it, and has no conditional batch
// delete.
func TestSaveIsKeptIfThePutThatReplacedItIsListedBelowIt(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t, "--queue-url=")
	var slowVersion atomic.Pointer[string]
	versionPattern := regexp.MustCompile(`(?s)<Version>.*?</Version>`)
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("delete") {
			e2e.WriteStoreError(writer, http.StatusNotImplemented, "NotImplemented")
			return
		}
		if !request.URL.Query().Has("versions") {
			proxy.Store.ServeHTTP(writer, request)
			return
		}
		listing := httptest.NewRecorder()
		proxy.Store.ServeHTTP(listing, request)
		body := listing.Body.String()
		versions := versionPattern.FindAllString(body, -1)
		for index := 1; index < len(versions) && slowVersion.Load() != nil; index++ {
			if slow, export := versions[index-1], versions[index]; strings.Contains(slow, *slowVersion.Load()) {
				body = strings.Replace(body, slow+export, export+slow, 1)
			}
		}
		maps.Copy(writer.Header(), listing.Header())
		writer.WriteHeader(listing.Code)
		_, _ = writer.Write([]byte(body))
	})
	f.RestartFirstGateway()
	f.Hosts[0].MustWriteFile("doc", "file")
	f.WaitForObject("doc", "file")
	f.ApplyToGateways(control.Rule{
		Action: control.Hold, Operations: []string{"HeadObject"}, KeyPrefix: f.Bucket.Prefix + "doc",
	})
	slowVersion.Store(new(f.PutObject("doc", "slow")))
	f.DeleteObject("doc")
	f.SetStoreFaults(control.Faults{})
	f.WaitUntil(func() error {
		_, err := f.Hosts[0].TryScript("grep -x file doc.conflict-*")
		return err
	})
}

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

func TestRootListsWhenItsMarkerHasManyVersions(t *testing.T) {
	e2e.SkipOnExternalStore(t)
	e2e.RunInParallel(t)
	cluster := devclustertest.Start(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: []string{"--prefix=claims/", "--queue-url="},
	})
	f := &e2e.Fixture{T: t, Cluster: cluster, Bucket: s3client.New(&cluster.Info, "claims/")}
	var writers errgroup.Group
	writers.SetLimit(32)
	for range 1100 {
		writers.Go(func() error {
			_, err := f.Bucket.PutObject(t.Context(), "", nil)
			return err
		})
	}
	require.NoError(t, writers.Wait())
	f.PutObject("scan.pdf", "body")
	require.Equal(t, "scan.pdf", f.StartProcess(0).RunScript("ls"))
}

func TestEventBridgeKeyWithPlusCreatesOneName(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	postEvent := f.StartWebhook("--eager-import-rate=0", "--scan-rate=1")
	f.KeepDirectoryListed()
	f.WaitForImportsFromEvents("")
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	versionID := f.PutObject("a+b.pdf", "body")
	f.SetStoreFaults(control.Faults{})

	postEvent(
		fmt.Sprintf(`{"source":"aws.s3","detail-type":"Object `+
			`Created","time":%q,"detail":{"bucket":{"name":%q},"object":{"key":%q,"size":4,"etag":%s,"version-id":%q}}}`,
			f.HeadObject("a+b.pdf").LastModified.Format("2006-01-02T15:04:05Z"), *f.Bucket.Bucket, f.Bucket.Prefix+
				"a+b.pdf", *f.HeadObject("a+b.pdf").ETag, versionID))
	require.Equal(t, "a+b.pdf\nother", f.Hosts[0].RunScript("ls"))
}

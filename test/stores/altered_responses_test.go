package stores

import (
	"context"
	"maps"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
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

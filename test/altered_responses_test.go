package test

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
)

// startClusterWithoutHeadHeaders removes the headers in namesByKey from each response to a HEAD of their key.
func startClusterWithoutHeadHeaders(t *testing.T, namesByKey map[string][]string) (*fixture, *storeProxy) {
	f, proxy := startProxiedCluster(t)
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		proxy.store.ServeHTTP(&headerEditor{writer, func(header http.Header) {
			for key, names := range namesByKey {
				for _, name := range names {
					if isRequestTo(request, http.MethodHead, key) {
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
	expected := tree{}
	for key := range namesByKey {
		f.importObject(key, "document")
		f.hosts[0].runScript("printf +note >> " + key)
		expected[key] = "document+note"
	}
	f.waitForTree(expected)
}

// importByEvent calls write, and holds the scan until path exists, so that no listing supplies its size. It then runs sync.
func (f *fixture) importByEvent(proxy *storeProxy, path string, write func()) {
	f.waitForMeasuredFeed() // Until then, lookups send listings.
	holdContext, releaseScan := context.WithCancel(f.t.Context())
	defer releaseScan()
	previous := *proxy.handler.Load()
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Get("prefix") == f.bucket.Prefix {
			<-holdContext.Done()
		}
		previous(writer, request)
	})
	write()
	f.waitUntil(func() error {
		_, err := f.hosts[0].Stat(path)
		return err
	})
	releaseScan()
	f.runTool("sync", f.directory)
}

func TestHeadResponseWithoutLengthOfAnUnversionedObjectIsCompleted(t *testing.T) {
	f, proxy := startClusterWithoutHeadHeaders(t, map[string][]string{"doc": {"Content-Length", "X-Amz-Version-Id"}})
	f.importByEvent(proxy, "doc", func() { f.runWithoutVersioning(func() { f.putObject("doc", "document") }) })
	f.hosts[0].requireContent("doc", "document")
}

func TestHeadResponseWithoutLengthOfAMarkerIsCompleted(t *testing.T) {
	f, proxy := startClusterWithoutHeadHeaders(t, map[string][]string{"directory/": {"Content-Length"}})
	f.importByEvent(proxy, "directory", func() { f.putObject("directory/", "body") })
	require.Equal(t, "body", f.hosts[0].runScript("find directory -type f -exec cat {} +"))
}

// SeaweedFS lists a PUT by its start. The proxy lists the PUT after the export below it, and has no conditional batch delete.
func TestSaveIsKeptIfThePutThatReplacedItIsListedBelowIt(t *testing.T) {
	f, proxy := startProxiedCluster(t, "--queue-url=")
	var slowVersion atomic.Pointer[string]
	versionPattern := regexp.MustCompile(`(?s)<Version>.*?</Version>`)
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("delete") {
			writeStoreError(writer, http.StatusNotImplemented, "NotImplemented")
			return
		}
		if !request.URL.Query().Has("versions") {
			proxy.store.ServeHTTP(writer, request)
			return
		}
		listing := httptest.NewRecorder()
		proxy.store.ServeHTTP(listing, request)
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
	f.restartFirstGateway()
	f.hosts[0].writeFile("doc", "file")
	f.waitForObject("doc", "file")
	f.applyToGateways(control.Rule{Action: control.Hold, Operations: []string{"HeadObject"}, KeyPrefix: f.bucket.Prefix + "doc"})
	slowVersion.Store(new(f.putObject("doc", "slow")))
	f.deleteObject("doc")
	f.setStoreFaults(control.Faults{})
	f.waitUntil(func() error {
		_, err := f.hosts[0].tryScript("grep -x file doc.conflict-*")
		return err
	})
}

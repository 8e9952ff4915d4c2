package test

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The proxy lists the PUT of "final" below the PUT of "draft" that it has overwritten, as SeaweedFS does if it began first.
func TestOverwrittenPutDoesNotReturnOnSeaweedFS(t *testing.T) {
	var pairs [][2]string
	names := []string{"removed", "renamed", "edited"}
	f, proxy := startProxiedSeaweedFSCluster(t, func(f *fixture) {
		for _, name := range names {
			pairs = append(pairs, [2]string{f.putObject(name, "draft"), f.putObject(name, "final")})
		}
	})
	seaweedFS, versionPattern := *proxy.handler.Load(), regexp.MustCompile(`<Version>.*?</Version>`)
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if !request.URL.Query().Has("versions") {
			seaweedFS(writer, request)
			return
		}
		listing := httptest.NewRecorder()
		seaweedFS(listing, request)
		body := listing.Body.String()
		versions := versionPattern.FindAllString(body, -1)
		for _, pair := range pairs {
			for index := 1; index < len(versions); index++ {
				if final, draft := versions[index-1], versions[index]; strings.Contains(draft, pair[0]) && strings.Contains(final, pair[1]) {
					body = strings.Replace(body, final+draft, draft+final, 1)
				}
			}
		}
		maps.Copy(writer.Header(), listing.Header())
		_, _ = io.WriteString(writer, body)
	})
	f.runTool("sync", f.directory)
	f.hosts[0].runScript("rm removed; mv renamed done; cat edited; printf edit > edited")
	f.runTool("sync", f.directory)
	f.restartFirstGateway() // It forgets which versions it has audited.
	f.runTool("sync", f.directory)
	require.Equal(t, "done\nedited", f.hosts[0].runScript("ls"))
}

// The proxy delays the probe beyond the event of the upload, and lists all versions of the key with one time.
func TestAuditBeforeTheProbeKeepsAShadowedUpload(t *testing.T) {
	f, proxy := startProxiedCluster(t)
	f.importObject("doc", "placeholder")
	_, err := f.bucket.PutMultipart(t.Context(), "doc", []byte("upload"), func() {
		f.hosts[0].writeFile("doc", "file")
		f.runTool("sync", f.directory)
		f.cluster.Hosts[0].Stop() // Its lookups would repeat the audit.
		f.cluster.Gateways[0].Stop()
	})
	require.NoError(t, err)
	var listingCount atomic.Int32
	var isProbeFailing atomic.Bool
	isProbeFailing.Store(true)
	timePattern := regexp.MustCompile(`<LastModified>[^<]*`)
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case isProbeFailing.Load() && request.Method == http.MethodPut && strings.Contains(request.URL.Path, "/probe/"),
			request.URL.Query().Get("prefix") == f.bucket.Prefix: // The scan would repeat the audit.
			writeStoreError(writer, http.StatusServiceUnavailable, "SlowDown")
		case request.URL.Query().Get("prefix") == f.bucket.Prefix+"doc":
			listingCount.Add(1)
			listing := httptest.NewRecorder()
			proxy.store.ServeHTTP(listing, request)
			_, _ = io.WriteString(writer, timePattern.ReplaceAllString(listing.Body.String(), "<LastModified>2027-01-07T18:49:27.000Z"))
		default:
			proxy.store.ServeHTTP(writer, request)
		}
	})
	require.NoError(t, f.cluster.Gateways[0].Restart(t.Context()))
	f.waitUntil(func() error {
		if count := listingCount.Load(); count < 3 {
			return fmt.Errorf("the gateway has listed the key %d times, expected 3", count)
		}
		return nil
	})
	time.Sleep(time.Second) // An audit that does not wait for the probe ends meanwhile.
	isProbeFailing.Store(false)
	f.waitUntil(func() error { return f.compareBucket(tree{"doc": "file", "doc.conflict": "upload"}) })
}

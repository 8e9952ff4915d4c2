package sync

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

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// The proxy lists the PUT of "final" below the PUT of "draft" that it has overwritten, as SeaweedFS does if it began
// first.
func TestOverwrittenPutDoesNotReturnOnSeaweedFS(t *testing.T) {
	var pairs [][2]string
	names := []string{"removed", "renamed", "edited"}
	f, proxy := e2e.StartProxiedSeaweedFSCluster(t, func(f *e2e.Fixture) {
		for _, name := range names {
			pairs = append(pairs, [2]string{f.PutObject(name, "draft"), f.PutObject(name, "final")})
		}
	})
	seaweedFS, versionPattern := *proxy.Handler.Load(), regexp.MustCompile(`<Version>.*?</Version>`)
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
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
				if final, draft := versions[index-1], versions[index]; strings.Contains(draft, pair[0]) &&
					strings.Contains(final, pair[1]) {
					body = strings.Replace(body, final+draft, draft+final, 1)
				}
			}
		}
		maps.Copy(writer.Header(), listing.Header())
		_, _ = io.WriteString(writer, body)
	})
	f.RunTool("sync", f.Directory)
	f.Hosts[0].RunScript("rm removed; mv renamed done; cat edited; printf edit > edited")
	f.RunTool("sync", f.Directory)
	f.RestartFirstGateway() // It forgets which versions it has audited.
	f.RunTool("sync", f.Directory)
	require.Equal(t, "done\nedited", f.Hosts[0].RunScript("ls"))
}

// The proxy delays the probe beyond the event of the upload, and lists all versions of the key with one time.
func TestAuditBeforeTheProbeKeepsAShadowedUpload(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	f.ImportObject("doc", "placeholder")
	_, err := f.Bucket.PutMultipart(t.Context(), "doc", []byte("upload"), func() {
		f.Hosts[0].MustWriteFile("doc", "file")
		f.RunTool("sync", f.Directory)
		f.Cluster.Hosts[0].Stop() // Its lookups would repeat the audit.
		f.Cluster.Gateways[0].Stop()
	})
	require.NoError(t, err)
	var listingCount atomic.Int32
	var isProbeFailing atomic.Bool
	isProbeFailing.Store(true)
	timePattern := regexp.MustCompile(`<LastModified>[^<]*`)
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case isProbeFailing.Load() && request.Method == http.MethodPut && strings.Contains(request.URL.Path, "/probe/"),
			request.URL.Query().Get("prefix") == f.Bucket.Prefix: // The scan would repeat the audit.
			e2e.WriteStoreError(writer, http.StatusServiceUnavailable, "SlowDown")
		case request.URL.Query().Get("prefix") == f.Bucket.Prefix+"doc":
			listingCount.Add(1)
			listing := httptest.NewRecorder()
			proxy.Store.ServeHTTP(listing, request)
			_, _ = io.WriteString(writer,
				timePattern.ReplaceAllString(listing.Body.String(), "<LastModified>2027-01-07T18:49:27.000Z"))
		default:
			proxy.Store.ServeHTTP(writer, request)
		}
	})
	require.NoError(t, f.Cluster.Gateways[0].Restart(t.Context()))
	f.WaitUntil(func() error {
		if count := listingCount.Load(); count < 3 {
			return fmt.Errorf("the gateway has listed the key %d times, expected 3", count)
		}
		return nil
	})
	time.Sleep(time.Second) // An audit that does not wait for the probe ends meanwhile.
	isProbeFailing.Store(false)
	f.WaitUntil(func() error { return f.CompareBucket(e2e.Tree{"doc": "file", "doc.conflict": "upload"}) })
}

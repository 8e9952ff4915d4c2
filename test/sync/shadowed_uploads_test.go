package sync

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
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

func TestUploadThatSpansManyDeletesIsKept(t *testing.T) {
	f, _ := e2e.StartProxiedCluster(t)
	f.ImportObject("job", "base")
	_, err := f.Bucket.PutMultipart(t.Context(), "job", []byte("upload"), func() {
		for cycle := range 40 {
			require.NoError(t, f.Hosts[0].Unlink("job"))
			f.RunTool("sync", f.Directory+"/job")
			f.Hosts[0].MustWriteFile("job", fmt.Sprint(cycle))
			f.RunTool("sync", f.Directory+"/job")
		}
	})
	require.NoError(t, err)
	f.WaitForTree(e2e.Tree{"job": "39", "job.conflict": "upload"})
}

func TestUnansweredDeleteRestoresNoEarlierUpload(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	f.Hosts[0].MustWriteFile("other", "keeps the directory")
	const batchCount = 8
	for batch := range batchCount {
		body := fmt.Sprint("batch ", batch%3) // Some have the ETag of the last.
		_, err := f.Bucket.PutMultipart(t.Context(), "batch", []byte(body), func() {})
		require.NoError(t, err)
		f.WaitForOutput(f.Hosts[0], "cat batch", body)
		if batch == batchCount-1 {
			f.ApplyToGateways(control.Rule{
				Action: control.LoseReply, Operations: []string{"DeleteObject"}, KeyPrefix: f.Bucket.Prefix,
			})
		}
		if batch < 2 {
			f.DeleteObject("batch")
		} else {
			f.Hosts[0].RunScript("rm batch") // The host's own process can have read an earlier batch, and would keep this one.
		}
		f.WaitForTree(e2e.Tree{"other": "keeps the directory"})
	}
	f.RunTool("drain")
	f.RestartFirstGateway()
	// The second pass of the scan follows the audits of the first.
	proxy.WaitForRequests(f, 2, func(request *http.Request) bool {
		query := request.URL.Query()
		return query.Has("versions") && query.Get("prefix") == f.Bucket.Prefix && query.Get("delimiter") != ""
	})
	f.RunTool("sync", f.Directory)
	require.NoError(t, f.CompareBothSides(e2e.Tree{"other": "keeps the directory"}))
}

func TestUploadThatCompletesDuringARefusalIsKept(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	_, err := f.Bucket.PutMultipart(t.Context(), "doc", []byte("upload"), func() {
		f.Hosts[0].MustWriteFile("doc", "file")
		f.RunTool("sync", f.Directory)
		f.ApplyToGateways(control.Rule{Action: control.Deny, Operations: []string{"HeadObject"}, KeyPrefix: f.Bucket.Prefix})
	})
	require.NoError(t, err)
	// An audit sends two HEAD requests for each version that it examines.
	proxy.WaitForRequests(f, 2, func(request *http.Request) bool {
		return e2e.IsRequestTo(request, http.MethodHead, "doc") && request.URL.Query().Has("versionId")
	})
	f.SetStoreFaults(control.Faults{})
	f.WaitForTree(e2e.Tree{"doc": "file", "doc.conflict": "upload"})
}

func TestPermanentDeleteOfTheLastVersionGivesNoOlderOneItsName(t *testing.T) {
	f, _ := e2e.StartProxiedCluster(t)
	f.Hosts[0].MustWriteFile("other", "keeps the directory")
	_, err := f.Bucket.PutMultipart(t.Context(), "scan", []byte("first"), func() {})
	require.NoError(t, err)
	f.ImportObject("scan", "second")
	versionID := *f.HeadObject("scan").VersionId
	require.NoError(t, f.Hosts[0].Unlink("scan"))
	f.WaitForTree(e2e.Tree{"other": "keeps the directory"})
	f.DeleteVersionPermanently("scan", versionID)
	f.RestartFirstGateway()
	// Nothing shows any more whether the upload completed before or after the delete.
	f.WaitForTree(e2e.Tree{"other": "keeps the directory", "scan.conflict": "first"})
}

// The condition of an export passes over a PUT of equal bytes, and only an audit finds that version.
func TestListingRecoversAShadowedVersionWithoutTheScan(t *testing.T) {
	const directoryCount = 30
	f := e2e.StartMinimalCluster(t, "--scan-rate=1")
	for index := range directoryCount {
		require.NoError(t, f.Hosts[0].Mkdir(fmt.Sprint(index)))
		f.ImportObject(fmt.Sprint(index, "/doc"), "base")
	}
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	for index := range directoryCount {
		key := fmt.Sprint(index, "/doc")
		file := f.Hosts[0].StartWrite(key, os.O_WRONLY, "file")
		f.PutObject(key, "base")
		require.NoError(t, file.Close())
	}
	f.SetStoreFaults(control.Faults{})
	f.WaitUntil(func() (failure error) {
		for index := range directoryCount {
			entries, err := f.Hosts[0].ReadDirectory(fmt.Sprint(index))
			if require.NoError(t, err); len(entries) != 2 {
				failure = fmt.Errorf("directory %d has the entries %v, expected a file and its conflict copy", index, entries)
			}
		}
		return failure
	})
}

func TestNewClusterCopiesAShadowedUploadOnlyIfTheFormerOneHasNot(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	saveFile := func(name string) {
		f.Hosts[0].MustWriteFile(name, "file")
		f.WaitForObject(name, "file")
	}
	_, err := f.Bucket.PutMultipart(t.Context(), "resolved", []byte("object"), func() { saveFile("resolved") })
	require.NoError(t, err)
	f.WaitForTree(e2e.Tree{"resolved": "file", "resolved.conflict": "object"})
	f.Hosts[0].RunScript("rm resolved.conflict-*")
	_, err = f.Bucket.PutMultipart(t.Context(), "missed", []byte("object"), func() {
		saveFile("missed")
		f.RunTool("drain")
		f.Cluster.Gateways[0].Kill()
	})
	require.NoError(t, err)
	f.Cluster = f.StartSuccessorCluster()
	f.Hosts[0].RunScript("echo -n more | tee -a resolved >> missed")
	for range 2 { // The first exports the files, whose keys the second then audits.
		f.RunTool("sync", f.Directory)
	}
	require.NoError(t,
		f.CompareMounts(e2e.Tree{"resolved": "filemore", "missed": "filemore", "missed.conflict": "object"}))
}

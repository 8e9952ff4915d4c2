package sync

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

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

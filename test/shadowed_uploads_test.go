package test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

func TestUploadThatSpansManyDeletesIsKept(t *testing.T) {
	f, _ := startProxiedCluster(t)
	f.importObject("job", "base")
	_, err := f.bucket.PutMultipart(t.Context(), "job", []byte("upload"), func() {
		for cycle := range 40 {
			require.NoError(t, f.hosts[0].Unlink("job"))
			f.runTool("sync", f.directory+"/job")
			f.hosts[0].writeFile("job", fmt.Sprint(cycle))
			f.runTool("sync", f.directory+"/job")
		}
	})
	require.NoError(t, err)
	f.waitForTree(tree{"job": "39", "job.conflict": "upload"})
}

func TestUnansweredDeleteRestoresNoEarlierUpload(t *testing.T) {
	f, proxy := startProxiedCluster(t)
	f.hosts[0].writeFile("other", "keeps the directory")
	const batchCount = 8
	for batch := range batchCount {
		body := fmt.Sprint("batch ", batch%3) // Some have the ETag of the last.
		_, err := f.bucket.PutMultipart(t.Context(), "batch", []byte(body), func() {})
		require.NoError(t, err)
		f.waitForOutput(f.hosts[0], "cat batch", body)
		if batch == batchCount-1 {
			f.applyToGateways(control.Rule{Action: control.LoseReply, Operations: []string{"DeleteObject"}, KeyPrefix: f.bucket.Prefix})
		}
		if batch < 2 {
			f.deleteObject("batch")
		} else {
			f.hosts[0].runScript("rm batch") // The host's own process can have read an earlier batch, and would keep this one.
		}
		f.waitForTree(tree{"other": "keeps the directory"})
	}
	f.runTool("drain")
	f.restartFirstGateway()
	// The second pass of the scan follows the audits of the first.
	proxy.waitForRequests(f, 2, func(request *http.Request) bool {
		query := request.URL.Query()
		return query.Has("versions") && query.Get("prefix") == f.bucket.Prefix && query.Get("delimiter") != ""
	})
	f.runTool("sync", f.directory)
	require.NoError(t, f.compareBothSides(tree{"other": "keeps the directory"}))
}

func TestUploadThatCompletesDuringARefusalIsKept(t *testing.T) {
	f, proxy := startProxiedCluster(t)
	_, err := f.bucket.PutMultipart(t.Context(), "doc", []byte("upload"), func() {
		f.hosts[0].writeFile("doc", "file")
		f.runTool("sync", f.directory)
		f.applyToGateways(control.Rule{Action: control.Deny, Operations: []string{"HeadObject"}, KeyPrefix: f.bucket.Prefix})
	})
	require.NoError(t, err)
	// An audit sends two HEAD requests for each version that it examines.
	proxy.waitForRequests(f, 2, func(request *http.Request) bool {
		return isRequestTo(request, http.MethodHead, "doc") && request.URL.Query().Has("versionId")
	})
	f.setStoreFaults(control.Faults{})
	f.waitForTree(tree{"doc": "file", "doc.conflict": "upload"})
}

func TestPermanentDeleteOfTheLastVersionGivesNoOlderOneItsName(t *testing.T) {
	f, _ := startProxiedCluster(t)
	f.hosts[0].writeFile("other", "keeps the directory")
	_, err := f.bucket.PutMultipart(t.Context(), "scan", []byte("first"), func() {})
	require.NoError(t, err)
	f.importObject("scan", "second")
	versionID := *f.headObject("scan").VersionId
	require.NoError(t, f.hosts[0].Unlink("scan"))
	f.waitForTree(tree{"other": "keeps the directory"})
	f.deleteVersionPermanently("scan", versionID)
	f.restartFirstGateway()
	// Nothing shows any more whether the upload completed before or after the delete.
	f.waitForTree(tree{"other": "keeps the directory", "scan.conflict": "first"})
}

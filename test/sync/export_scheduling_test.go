package sync

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func waitForFirstRequest(f *e2e.Fixture, countRequests func() int) {
	f.T.Helper()
	f.WaitUntil(func() error {
		if countRequests() == 0 {
			return errors.New("the gateway has not sent the request")
		}
		return nil
	})
}

func TestBacklogOfLargeFilesSlowsOnlyTheirWriters(t *testing.T) {
	f := e2e.FillLargeFileBacklog(t, 1)
	f.Hosts[0].MustWriteFile("small", "content")
	f.WaitForObject("small", "content")
}

func TestUploadOfRemovedContentIsAborted(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	f.ApplyToGateways(control.Rule{
		Action: control.Delay, Delay: 8 * time.Second, Operations: []string{"UploadPart"}, KeyPrefix: f.Bucket.Prefix,
	})
	for _, step := range []struct {
		script   string
		expected e2e.Tree
	}{
		{"rm huge", e2e.Tree{}},
		{"printf truncated >huge", e2e.Tree{"huge": "truncated"}},
		{"printf replaced >new; mv new huge", e2e.Tree{"huge": "replaced"}},
	} {
		countUploads := f.StartRequestCounter("CreateMultipartUpload")
		countAborts := f.StartRequestCounter("AbortMultipartUpload")
		f.Hosts[0].RunScript("truncate -s 64G huge")
		waitForFirstRequest(f, countUploads)
		f.Hosts[0].RunScript(step.script)
		waitForFirstRequest(f, countAborts)
		f.WaitForTree(step.expected)
	}
}

func TestBusyLargeFileAddsFewVersions(t *testing.T) {
	const fileSize, exportInterval = 8 << 20, 8 * time.Second
	f := e2e.UseSharedCluster(t)
	startTime, expected := time.Now(), strings.Repeat("x", fileSize)
	f.Hosts[0].MustWriteFile("log", expected)
	f.Hosts[0].RunScript("for line in {1..60}; do echo >>log; sleep 0.1; done")
	f.WaitForObject("log", expected+strings.Repeat("\n", 60))
	versions, err := f.Bucket.ListVersions(t.Context())
	require.NoError(t, err)
	require.LessOrEqual(t, len(versions["log"]), 2+int(time.Since(startTime)/exportInterval))
}

func TestMoveSlowsDownWhenItsPrefixIsThrottled(t *testing.T) {
	const fileCount = 3000
	f := e2e.StartMinimalCluster(t)
	var uploads errgroup.Group
	uploads.SetLimit(32)
	for index := range fileCount {
		uploads.Go(func() error {
			_, err := f.Bucket.PutObject(t.Context(), fmt.Sprint("old/", index), nil)
			return err
		})
	}
	require.NoError(t, uploads.Wait())
	f.RunTool("sync", f.Directory)

	f.SetStoreFaults(control.Faults{PrefixWriteRate: 500})
	countCopies := f.StartRequestCounter("CopyObject")
	countPuts := f.StartRequestCounter("PutObject")
	require.NoError(t, f.Hosts[0].Rename("old", "new"))
	f.RunTool("drain")
	requestCount := countCopies() + countPuts()
	t.Logf("%d write requests copied %d files", requestCount, fileCount)
	require.GreaterOrEqual(t, requestCount, fileCount)
	require.Less(t, requestCount, fileCount*3/2)
}

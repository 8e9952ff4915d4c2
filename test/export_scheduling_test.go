package test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func (f *fixture) waitForFirstRequest(countRequests func() int) {
	f.t.Helper()
	f.waitUntil(func() error {
		if countRequests() == 0 {
			return errors.New("the gateway has not sent the request")
		}
		return nil
	})
}

func saveLargeFile(writer *process, path string) error {
	file, err := writer.Open(path, os.O_CREATE|os.O_WRONLY)
	if err != nil {
		return err
	}
	return errors.Join(file.WriteRange(20<<20, []byte("end")), file.Close())
}

// fillLargeFileBacklog returns a cluster whose first host waits for room in the export backlog.
func fillLargeFileBacklog(t *testing.T, hostCount int) *fixture {
	const fileCount = 600
	var writer sync.WaitGroup
	t.Cleanup(writer.Wait) // the end of the cluster fails the save that waits
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: hostCount, GatewayArgs: longLease})
	f.applyToGateways(control.Rule{Action: control.Hold, Operations: []string{"UploadPart"}})
	process, results := f.startProcess(0), make(chan error, fileCount)
	t.Cleanup(f.cluster.Hosts[0].Kill)
	writer.Go(func() {
		defer close(results)
		for index := range fileCount {
			results <- saveLargeFile(process, fmt.Sprint("large-", index))
		}
	})
	f.waitForHeldRequests(true)
	for isWaiting := false; !isWaiting; {
		select {
		case err, isOpen := <-results:
			require.NoError(t, err)
			require.True(t, isOpen, "%d files of 20 MiB were saved although none was exported", fileCount)
		case <-time.After(3 * time.Second):
			isWaiting = true
		}
	}
	return f
}

func TestBacklogOfLargeFilesSlowsOnlyTheirWriters(t *testing.T) {
	f := fillLargeFileBacklog(t, 1)
	f.hosts[0].writeFile("small", "content")
	f.waitForObject("small", "content")
}

func TestUploadOfRemovedContentIsAborted(t *testing.T) {
	f := startMinimalCluster(t)
	f.applyToGateways(control.Rule{Action: control.Delay, Delay: 8 * time.Second, Operations: []string{"UploadPart"}, KeyPrefix: f.bucket.Prefix})
	for _, step := range []struct {
		script   string
		expected tree
	}{
		{"rm huge", tree{}},
		{"printf truncated >huge", tree{"huge": "truncated"}},
		{"printf replaced >new; mv new huge", tree{"huge": "replaced"}},
	} {
		countUploads, countAborts := f.startRequestCounter("CreateMultipartUpload"), f.startRequestCounter("AbortMultipartUpload")
		f.hosts[0].runScript("truncate -s 64G huge")
		f.waitForFirstRequest(countUploads)
		f.hosts[0].runScript(step.script)
		f.waitForFirstRequest(countAborts)
		f.waitForTree(step.expected)
	}
}

func TestBusyLargeFileAddsFewVersions(t *testing.T) {
	const fileSize, exportInterval = 8 << 20, 8 * time.Second
	f := useSharedCluster(t)
	startTime, expected := time.Now(), strings.Repeat("x", fileSize)
	f.hosts[0].writeFile("log", expected)
	f.hosts[0].runScript("for line in {1..60}; do echo >>log; sleep 0.1; done")
	f.waitForObject("log", expected+strings.Repeat("\n", 60))
	versions, err := f.bucket.ListVersions(t.Context())
	require.NoError(t, err)
	require.LessOrEqual(t, len(versions["log"]), 2+int(time.Since(startTime)/exportInterval))
}

func TestMoveSlowsDownWhenItsPrefixIsThrottled(t *testing.T) {
	const fileCount = 3000
	f := startMinimalCluster(t)
	var uploads errgroup.Group
	uploads.SetLimit(32)
	for index := range fileCount {
		uploads.Go(func() error {
			_, err := f.bucket.PutObject(t.Context(), fmt.Sprint("old/", index), nil)
			return err
		})
	}
	require.NoError(t, uploads.Wait())
	f.runTool("sync", f.directory)

	f.setStoreFaults(control.Faults{PrefixWriteRate: 500})
	countCopies := f.startRequestCounter("CopyObject")
	countPuts := f.startRequestCounter("PutObject")
	require.NoError(t, f.hosts[0].Rename("old", "new"))
	f.runTool("drain")
	requestCount := countCopies() + countPuts()
	t.Logf("%d write requests copied %d files", requestCount, fileCount)
	require.GreaterOrEqual(t, requestCount, fileCount)
	require.Less(t, requestCount, fileCount*3/2)
}

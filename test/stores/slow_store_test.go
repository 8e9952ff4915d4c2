package stores

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// saveFilesUntil saves new files from several processes as fast as the mount permits, and returns their number.
func saveFilesUntil(f *e2e.Fixture, directory string, deadline time.Time) (fileCount int) {
	var writers sync.WaitGroup
	counts := make([]int, 4)
	for writer := range counts {
		host := f.StartProcess(0)
		writers.Go(func() {
			for ; time.Now().Before(deadline); counts[writer]++ {
				path := fmt.Sprintf("%s/%d-%d", directory, writer, counts[writer])
				assert.NoError(f.T, host.WriteFile(path, []byte("x")))
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	writers.Wait()
	for _, count := range counts {
		fileCount += count
	}
	return fileCount
}

func waitForObjectCount(f *e2e.Fixture, prefix string, expectedCount int) {
	f.T.Helper()
	f.WaitUntil(func() error {
		objectCount := -1 // The marker of the directory is no file.
		query := &s3.ListObjectsV2Input{Bucket: f.Bucket.Bucket, Prefix: f.Bucket.GetFullKey(prefix)}
		for pages := s3.NewListObjectsV2Paginator(f.Bucket.SDK, query); pages.HasMorePages(); {
			page, err := pages.NextPage(f.T.Context())
			if err != nil {
				return err
			}
			objectCount += len(page.Contents)
		}
		if objectCount != expectedCount {
			return fmt.Errorf("the bucket has %d objects below %s, expected %d", objectCount, prefix, expectedCount)
		}
		return nil
	})
}

func TestSavesSlowToTheRateOfAThrottlingStore(t *testing.T) {
	const storeRate, loadDuration = 20, 20 * time.Second
	f := e2e.StartMinimalCluster(t)
	require.NoError(t, f.Hosts[0].Mkdir("claims"))
	f.RunTool("sync", f.Directory)
	f.SetStoreFaults(control.Faults{PrefixWriteRate: storeRate})
	countPuts := f.StartRequestCounter("PutObject")

	fileCount := saveFilesUntil(f, "claims", time.Now().Add(loadDuration))
	waitForObjectCount(f, "claims/", fileCount)
	t.Logf("%d PUT requests exported %d files", countPuts(), fileCount)
	require.Less(t, countPuts(), 3*fileCount, "retries leave no requests to object clients")
}

func TestThrottledPrefixBlocksOnlyItsOwnSaves(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: e2e.LongLease})
	f.Hosts[0].RunScript("mkdir throttled other")
	f.RunTool("sync", f.Directory)
	host := f.AddHostWithShortTimeout()
	f.ApplyToGateways(control.Rule{
		Action: control.Throttle, Operations: e2e.WriteOperations, KeyPrefix: f.Bucket.Prefix + "throttled/",
	})
	savedCount := 0
	for ; host.WriteFile(fmt.Sprint("throttled/", savedCount), []byte("x")) == nil; savedCount++ {
		require.Less(t, savedCount, 1000, "saves continue although the store accepts none of them")
		time.Sleep(10 * time.Millisecond)
	}

	f.Hosts[0].RunScript("for index in $(seq 200); do echo > other/$index; done")
	waitForObjectCount(f, "other/", 200)
	f.SetStoreFaults(control.Faults{})
	for index := range savedCount {
		f.WaitForObject(fmt.Sprint("throttled/", index), "x")
	}
}

// Amazon S3 sends the header of a copy at once, and then white space until the copy has ended.
func TestRenameIsExportedWhenPartCopiesOutlastASignature(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	content := strings.Repeat("x", 65<<20)
	f.ImportObject("scan", content)
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("X-Amz-Copy-Source") == "" || !request.URL.Query().Has("uploadId") {
			proxy.Store.ServeHTTP(writer, request)
			return
		}
		response := httptest.NewRecorder()
		proxy.Store.ServeHTTP(response, request)
		writer.Header().Set("X-Amz-Request-Id", "1")
		writer.WriteHeader(response.Code)
		_ = http.NewResponseController(writer).Flush()
		time.Sleep(7 * time.Second)
		_, _ = writer.Write(response.Body.Bytes())
	})
	require.NoError(t, f.Hosts[0].Rename("scan", "renamed"))
	f.WaitForObject("renamed", content)
}

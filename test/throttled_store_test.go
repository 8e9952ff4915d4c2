package test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// saveFilesUntil saves new files from several processes as fast as the mount permits, and returns their number.
func (f *fixture) saveFilesUntil(directory string, deadline time.Time) (fileCount int) {
	var writers sync.WaitGroup
	counts := make([]int, 4)
	for writer := range counts {
		host := f.startProcess(0)
		writers.Go(func() {
			for ; time.Now().Before(deadline); counts[writer]++ {
				path := fmt.Sprintf("%s/%d-%d", directory, writer, counts[writer])
				assert.NoError(f.t, host.WriteFile(path, []byte("x")))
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

func (f *fixture) waitForObjectCount(prefix string, expectedCount int) {
	f.t.Helper()
	f.waitUntil(func() error {
		objectCount := -1 // The marker of the directory is no file.
		query := &s3.ListObjectsV2Input{Bucket: f.bucket.Bucket, Prefix: f.bucket.GetFullKey(prefix)}
		for pages := s3.NewListObjectsV2Paginator(f.bucket.SDK, query); pages.HasMorePages(); {
			page, err := pages.NextPage(f.t.Context())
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
	f := startMinimalCluster(t)
	require.NoError(t, f.hosts[0].Mkdir("claims"))
	f.runTool("sync", f.directory)
	f.setStoreFaults(control.Faults{PrefixWriteRate: storeRate})
	countPuts := f.startRequestCounter("PutObject")

	fileCount := f.saveFilesUntil("claims", time.Now().Add(loadDuration))
	f.waitForObjectCount("claims/", fileCount)
	t.Logf("%d PUT requests exported %d files", countPuts(), fileCount)
	require.Less(t, countPuts(), 3*fileCount, "retries leave no requests to object clients")
}

func TestThrottledPrefixBlocksOnlyItsOwnSaves(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: longLease})
	f.hosts[0].runScript("mkdir throttled other")
	f.runTool("sync", f.directory)
	host := f.addHostWithShortTimeout()
	f.applyToGateways(control.Rule{
		Action: control.Throttle, Operations: writeOperations, KeyPrefix: f.bucket.Prefix + "throttled/",
	})
	savedCount := 0
	for ; host.WriteFile(fmt.Sprint("throttled/", savedCount), []byte("x")) == nil; savedCount++ {
		require.Less(t, savedCount, 1000, "saves continue although the store accepts none of them")
		time.Sleep(10 * time.Millisecond)
	}

	f.hosts[0].runScript("for index in $(seq 200); do echo > other/$index; done")
	f.waitForObjectCount("other/", 200)
	f.setStoreFaults(control.Faults{})
	for index := range savedCount {
		f.waitForObject(fmt.Sprint("throttled/", index), "x")
	}
}

package content

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/s3simtest"
	"duplexfs.dev/duplexfs/internal/testing/buckettest"
)

// newProxiedService returns a Service whose requests reach the store unless interceptRequest reports true.
func newProxiedService(t *testing.T, interceptRequest func(http.ResponseWriter, *http.Request) bool) *Service {
	config := buckettest.MakeSimulatorConfig(s3simtest.Start(t, s3simtest.Options{}))
	storeURL, err := url.Parse(config.Endpoint)
	require.NoError(t, err)
	store := httputil.NewSingleHostReverseProxy(storeURL)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !interceptRequest(writer, request) {
			store.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(proxy.Close)
	config.Endpoint = proxy.URL
	return NewService(buckettest.OpenConfig(t, config), nil, 1<<20, NewDiskCache(nil, "", 0))
}

func TestUnansweredDownloadsLeaveTheBudgetToOtherKeys(t *testing.T) {
	t.Parallel()
	const readerCount = largeDownloadBudgetBytes / chunkref.MaxSize
	var unansweredKeys sync.Map
	var unansweredCount, endedCount atomic.Int32
	released := make(chan struct{})
	service := newProxiedService(t, func(_ http.ResponseWriter, request *http.Request) bool {
		if !strings.Contains(request.URL.Path, "/video/") {
			return false
		}
		if _, isKnown := unansweredKeys.LoadOrStore(request.URL.Path, true); !isKnown {
			unansweredCount.Add(1)
		}
		select {
		case <-released:
			return false
		case <-request.Context().Done():
			return true
		}
	})
	expected, snapshot := importObject(t, service, "claims/scan", chunkref.MaxSize, &bucket.Metadata{})
	var readers sync.WaitGroup
	defer readers.Wait()
	defer close(released)
	for index := range readerCount {
		readers.Go(func() {
			object := &model.ObjectRef{Key: fmt.Sprint("video/", index), Size: chunkref.MaxSize}
			_, _ = service.ReadExtent(context.Background(), &model.Extent{Length: object.Size, Object: object})
			endedCount.Add(1)
		})
	}
	require.Eventually(t, func() bool { return unansweredCount.Load() == readerCount }, time.Minute, 10*time.Millisecond)

	actual, err := service.ReadExtent(t.Context(), &snapshot.Extents[0])
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
	require.Zero(t, endedCount.Load(), "the read has waited for the timeout of another key")
}

func TestLateAnswerOfAStalledDownloadReturnsItsWholeShare(t *testing.T) {
	budget := newDownloadBudget()
	share := budget.acquireShare(chunkref.MaxSize)
	share.markStalled()
	share.reserveBuffer()
	require.False(t, budget.late.TryAcquire(lateDownloadBudgetBytes))
	share.release()
	require.True(t, budget.late.TryAcquire(lateDownloadBudgetBytes))
	require.True(t, budget.large.TryAcquire(largeDownloadBudgetBytes))
	require.True(t, budget.stalledCount.TryAcquire(maxStalledDownloadCount))
}

func TestRefusedPartIsRepeatedWithoutTheOthers(t *testing.T) {
	t.Parallel()
	const refusalCount, size = 4, 2*uploadedPartBytes + 1
	var lastPartCount atomic.Int32
	var isArmed atomic.Bool
	service := newProxiedService(t, func(writer http.ResponseWriter, request *http.Request) bool {
		if !isArmed.Load() || request.URL.Query().Get("partNumber") != "3" || lastPartCount.Add(1) > refusalCount {
			return false
		}
		writer.Header().Set("X-Amz-Request-Id", "1")
		http.Error(writer, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
		return true
	})
	isArmed.Store(true)
	snapshot := &model.Snapshot{Stat: model.Stat{Kind: model.KindFile, Size: size}}
	written, err := service.Upload(t.Context(), &Upload{Key: "scan", Snapshot: snapshot})
	require.NoError(t, err)
	require.EqualValues(t, size, written.Size)
	require.EqualValues(t, refusalCount+1, lastPartCount.Load())
}

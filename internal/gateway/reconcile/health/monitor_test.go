package health

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
)

func TestLateAnswerDoesNotEndTheLossOfContact(t *testing.T) {
	store := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case strings.HasSuffix(request.URL.Path, "/late"):
			select {
			case <-time.After(maxBucketSilence + 500*time.Millisecond):
			case <-request.Context().Done():
			}
		case !strings.HasSuffix(request.URL.Path, "/immediate"):
			<-request.Context().Done()
		}
		writer.Header().Set("X-Amz-Request-Id", "1")
		writer.Header().Set("ETag", `"1"`)
		writer.Header().Set("Content-Length", "0")
	}))
	t.Cleanup(store.Close)
	config := bucket.Config{
		Endpoint: store.URL, Region: "us-east-1", Bucket: "claims",
		Credentials: credentials.NewStaticCredentialsProvider("key", "secret", ""),
	}
	client, err := bucket.Open(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(client.Close)

	// The first attempt times out after 4 s, so the second, which gets the late answer, begins 1 s after the last contact.
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() { _, _ = client.Head(t.Context(), "late", "") })
	time.Sleep(3 * time.Second)
	_, _ = client.Head(t.Context(), "immediate", "")
	require.NotZero(t, client.GetLastContact())

	monitor := &Monitor{node: &shard.Node{}, bucket: client}
	group.Go(func() { monitor.monitorBucket(t.Context()) })
	require.Eventually(t, monitor.IsBucketUnreachable, time.Minute, 10*time.Millisecond)
	require.Never(t, func() bool { return !monitor.IsBucketUnreachable() }, maxBucketSilence, 10*time.Millisecond)
}

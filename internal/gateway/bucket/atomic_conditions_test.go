package bucket_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/s3sim/s3simtest"
)

// The proxy accepts each If-Match that has passed once, as a store does that checks it before the body.
func TestProbeRefusesAStoreWhoseConditionsAreNotAtomic(t *testing.T) {
	t.Parallel()
	config := startSeaweedFSProxy(t, s3simtest.Start(t, s3simtest.Options{}))
	storeURL, err := url.Parse(config.Endpoint)
	require.NoError(t, err)
	store := httputil.NewSingleHostReverseProxy(storeURL)
	var mutex sync.Mutex
	hasPassed := map[string]bool{}
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		etag := request.Header.Get("If-Match")
		if request.Method != http.MethodPut || etag == "" || request.Header.Get("X-Amz-Copy-Source") != "" {
			store.ServeHTTP(writer, request)
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		if hasPassed[etag] {
			_, _ = io.Copy(io.Discard, request.Body)
			writer.Header().Set("ETag", `"second"`)
			writer.Header().Set("X-Amz-Version-Id", "second")
			return
		}
		store.ServeHTTP(writer, request)
		hasPassed[etag] = writer.Header().Get("ETag") != ""
	}))
	defer proxy.Close()
	config.Endpoint, config.RequireProbe = proxy.URL, true
	client, err := bucket.Open(t.Context(), config)
	require.NoError(t, err)
	defer client.Close()
	err = client.Probe(t.Context())
	require.Equal(t, status.Unsupported, status.GetCode(err), "the probe returned %v", err)
	require.ErrorContains(t, err, "two concurrent PUTs")
}

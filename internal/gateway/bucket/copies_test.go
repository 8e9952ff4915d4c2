package bucket_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/s3simtest"
	"duplexfs.dev/duplexfs/internal/testing/buckettest"
)

func isEncryptedWrite(request *http.Request) bool {
	return request.Header.Get("X-Amz-Server-Side-Encryption") != ""
}

// probeFailingStore answers the requests that satisfy shouldFail with HTTP 500. Like a gateway, it repeats the probe
// after a transient error.
func probeFailingStore(t *testing.T, shouldFail func(*http.Request) bool) bucket.Capabilities {
	config := buckettest.MakeSimulatorConfig(s3simtest.Start(t, s3simtest.Options{}))
	storeURL, err := url.Parse(config.Endpoint)
	require.NoError(t, err)
	store := httputil.NewSingleHostReverseProxy(storeURL)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if shouldFail(request) {
			writer.Header().Set("X-Amz-Request-Id", "1")
			http.Error(writer, "<Error><Code>InternalError</Code></Error>", http.StatusInternalServerError)
		} else {
			store.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(proxy.Close)
	config.Endpoint = proxy.URL
	client, err := bucket.Open(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	for range 50 {
		if err = client.Probe(t.Context()); !bucket.IsTransient(err) {
			break
		}
	}
	require.NoError(t, err)
	capabilities, err := client.GetCapabilities()
	require.NoError(t, err)
	return capabilities
}

func TestOutageDuringTheProbeDisablesNoCopies(t *testing.T) {
	t.Parallel()
	// An outage of 20 requests ends with the last attempt of one test.
	for _, outageLength := range []int32{20, 50} {
		var requestCount atomic.Int32
		capabilities := probeFailingStore(t, func(request *http.Request) bool {
			return (isEncryptedWrite(request) || requestCount.Load() > 0) && requestCount.Add(1) <= outageLength
		})
		require.True(t, capabilities.CopiesEncryptedParts &&
			capabilities.CopiesGzipBodies, "after an outage of %d requests: %+v", outageLength, capabilities)
		require.Greater(t, requestCount.Load(), outageLength)
	}
}

func TestStoreThatFailsEveryEncryptedWritePassesTheProbe(t *testing.T) {
	t.Parallel()
	capabilities := probeFailingStore(t, isEncryptedWrite)
	require.False(t, capabilities.CopiesEncryptedParts)
	require.True(t, capabilities.CopiesGzipBodies)
}

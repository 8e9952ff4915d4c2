package bucket_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/s3sim/s3simtest"
	"duplexfs.dev/duplexfs/internal/testing/buckettest"
)

func TestDeleteWithoutStoreConditionKeepsRacingPut(t *testing.T) {
	config := buckettest.MakeSimulatorConfig(s3simtest.Start(t, s3simtest.Options{}))
	writer := buckettest.OpenConfig(t, config)
	base := putObject(t, writer, "d/a", "base")

	storeURL, err := url.Parse(config.Endpoint)
	require.NoError(t, err)
	putOnce := sync.OnceFunc(func() {
		_, err := writer.Put(t.Context(), "d/a", nil, bucket.Condition{Unconditional: true}, []byte("racing"))
		assert.NoError(t, err)
	})
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodDelete {
			putOnce()
		}
		httputil.NewSingleHostReverseProxy(storeURL).ServeHTTP(response, request)
	}))
	defer proxy.Close()
	config.Endpoint = proxy.URL
	client, err := bucket.Open(t.Context(), config)
	require.NoError(t, err)
	defer client.Close()
	client.SetCapabilities(bucket.Capabilities{OrderedListings: true, UntaggedKeyMarkers: true})

	results, err := client.DeleteObjects(t.Context(), []bucket.Deletion{{Key: "d/a", ETag: base.ETag}}, 0)
	require.NoError(t, err)
	requireCode(t, status.Stale, results[0].Err)
	current, body, err := client.Get(t.Context(), "d/a", "")
	require.NoError(t, err)
	require.Equal(t, "racing", string(body))
	page, err := client.List(t.Context(), bucket.ListRequest{Delimiter: "/", StartAfter: "d"})
	require.NoError(t, err)
	require.Equal(t, []string{"d/"}, page.Prefixes)

	_, err = client.Delete(t.Context(), "d/a", bucket.Condition{ETag: current.ETag})
	require.NoError(t, err)
	_, err = client.Put(t.Context(), "d/a", nil, bucket.Condition{ETag: current.ETag})
	requireCode(t, status.Stale, err)
}

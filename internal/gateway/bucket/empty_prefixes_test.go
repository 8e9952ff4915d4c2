package bucket_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/s3simtest"
	"duplexfs.dev/duplexfs/internal/testing/buckettest"
)

const subdirectoryCount = 300

// writeEmptiedSubdirectories deletes a key in each subdirectory of "t/". It returns the few that also have a key or a nested marker.
func writeEmptiedSubdirectories(t *testing.T, client *bucket.Client) (expected []string) {
	for index := range subdirectoryCount {
		prefix, deletedCount := fmt.Sprintf("t/%c%03d/", []rune("éè")[index%2], index), 1
		if index%75 == 0 {
			_, err := client.Put(t.Context(), prefix+[]string{"z", "z/marker/"}[index%2], nil, bucket.Condition{})
			require.NoError(t, err)
			expected, deletedCount = append(expected, prefix), 40 // more than the first ListObjectsV2 reads
		}
		for number := range deletedCount {
			key := putObject(t, client, fmt.Sprint(prefix, number), "x").Key
			_, err := client.Delete(t.Context(), key, bucket.Condition{Unconditional: true})
			require.NoError(t, err)
		}
	}
	slices.Sort(expected)
	return expected
}

func listSubdirectories(t *testing.T, client *bucket.Client) []string {
	page, err := client.List(t.Context(), bucket.ListRequest{Prefix: "t/", Delimiter: "/"})
	require.NoError(t, err)
	return page.Prefixes
}

func TestListingOmitsOnlyEmptiedSubdirectories(t *testing.T) {
	t.Parallel()
	client := openSeaweedFS(t)
	expected := writeEmptiedSubdirectories(t, client)
	require.Equal(t, expected, listSubdirectories(t, client))
}

func TestEmptyListingOfASubdirectoryIsNotTrustedBeforeTheProbe(t *testing.T) {
	t.Parallel()
	store := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var items string
		if request.URL.Query().Get("prefix") == "t/" {
			items = "<CommonPrefixes><Prefix>t/east/</Prefix></CommonPrefixes>"
		}
		_, _ = fmt.Fprintf(writer, "<ListBucketResult>%s</ListBucketResult>", items)
	}))
	t.Cleanup(store.Close)
	config := buckettest.MakeSimulatorConfig(s3simtest.Start(t, s3simtest.Options{}))
	config.Endpoint, config.Prefix, config.RequireProbe = store.URL, "", true
	client, err := bucket.Open(t.Context(), config)
	require.NoError(t, err)
	defer client.Close()
	_, err = client.List(t.Context(), bucket.ListRequest{Prefix: "t/", Delimiter: "/"})
	require.ErrorContains(t, err, "is probed")
}

func TestEmptiedSubdirectoriesShareVersionListings(t *testing.T) {
	t.Parallel()
	store := s3simtest.Start(t, s3simtest.Options{})
	config := buckettest.MakeSimulatorConfig(store)
	config.Prefix = ""
	storeURL, err := url.Parse(config.Endpoint)
	require.NoError(t, err)
	seaweedFS := &buckettest.SeaweedFSProxy{Store: httputil.NewSingleHostReverseProxy(storeURL), Client: buckettest.OpenConfig(t, config), SDK: store.S3}
	expected := writeEmptiedSubdirectories(t, seaweedFS.Client)
	var versionQueries sync.Map // a set, so that retries and hedged requests count once
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("versions") {
			versionQueries.Store(request.URL.Query().Get("prefix"), true)
		}
		seaweedFS.ServeHTTP(writer, request)
	}))
	t.Cleanup(proxy.Close)
	config.Endpoint = proxy.URL
	client := buckettest.OpenConfig(t, config)
	versionQueries.Clear()

	require.Equal(t, expected, listSubdirectories(t, client))
	queryCount := 0
	for range versionQueries.Range {
		queryCount++
	}
	require.Less(t, queryCount, subdirectoryCount/10)
}

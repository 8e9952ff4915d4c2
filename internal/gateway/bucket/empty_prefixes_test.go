package bucket_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/s3sim/s3simtest"
	"duplexfs.dev/duplexfs/internal/testing/buckettest"
)

const subdirectoryCount = 300

// writeEmptiedSubdirectories deletes a key in each subdirectory of "t/". It returns the few that also have a key or a
// nested marker.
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

func TestListingAfterARestartNeedsNoProbe(t *testing.T) {
	t.Parallel()
	config := startSeaweedFSProxy(t, s3simtest.Start(t, s3simtest.Options{}))
	config.RequireProbe, config.CapabilitiesPath = true, filepath.Join(t.TempDir(), "capabilities.json")
	expected := writeEmptiedSubdirectories(t, buckettest.OpenConfig(t, config))
	restarted, err := bucket.Open(t.Context(), config)
	require.NoError(t, err)
	defer restarted.Close()
	require.Equal(t, expected, listSubdirectories(t, restarted))
	page, err := restarted.ListVersions(t.Context(), bucket.VersionsRequest{Prefix: "t/", Limit: 2})
	require.NoError(t, err)
	require.True(t, page.IsTruncated)
	_, err = restarted.Put(t.Context(), "new", nil, bucket.Condition{})
	require.ErrorContains(t, err, "has not been probed")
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
	_, err := listBeforeProbe(t, store)
	require.ErrorContains(t, err, "is probed")
}

// listBeforeProbe lists "t/" with a client that has not probed store. It closes store.
func listBeforeProbe(t *testing.T, store *httptest.Server) (*bucket.Page, error) {
	defer store.Close()
	config := buckettest.MakeSimulatorConfig(s3simtest.Start(t, s3simtest.Options{}))
	config.Endpoint, config.Prefix, config.RequireProbe = store.URL, "", true
	client, err := bucket.Open(t.Context(), config)
	require.NoError(t, err)
	defer client.Close()
	return client.List(t.Context(), bucket.ListRequest{Prefix: "t/", Delimiter: "/"})
}

const listedDeleteMarker = "<DeleteMarker><Key>t/east/a</Key><VersionId>2</VersionId><IsLatest>true</IsLatest>" +
	"<LastModified>2027-01-07T00:00:00Z</LastModified></DeleteMarker>"

// startEmptiedPrefixStore serves a common prefix "t/east/" whose ListObjectsV2 is empty, and whose version listing has
// versionItems.
func startEmptiedPrefixStore(versionItems string) *httptest.Server {
	return httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch query := request.URL.Query(); {
		case query.Has("versions"):
			_, _ = fmt.Fprintf(writer, "<ListVersionsResult>%s</ListVersionsResult>", versionItems)
		case query.Get("prefix") == "t/":
			_, _ = fmt.Fprint(writer,
				"<ListBucketResult><CommonPrefixes><Prefix>t/east/</Prefix></CommonPrefixes></ListBucketResult>")
		default:
			_, _ = fmt.Fprint(writer, "<ListBucketResult></ListBucketResult>")
		}
	}))
}

func TestEmptiedSubdirectoryIsOmittedBeforeTheProbe(t *testing.T) {
	t.Parallel()
	page, err := listBeforeProbe(t, startEmptiedPrefixStore(listedDeleteMarker))
	require.NoError(t, err)
	require.Empty(t, page.Prefixes)
}

func TestSubdirectoryWithACurrentVersionIsNotOmittedBeforeTheProbe(t *testing.T) {
	t.Parallel()
	current :=
		`<Version><Key>t/east/z</Key><VersionId>1</VersionId><IsLatest>true</IsLatest>` +
			`<LastModified>2027-01-07T00:00:00Z</LastModified><ETag>"1"</ETag><Size>1</Size></Version>`
	_, err := listBeforeProbe(t, startEmptiedPrefixStore(listedDeleteMarker+current))
	require.ErrorContains(t, err, "is probed")
}

func TestSubdirectoryWithManyDeletedKeysIsNotOmittedBeforeTheProbe(t *testing.T) {
	t.Parallel()
	_, err := listBeforeProbe(t,
		startEmptiedPrefixStore(listedDeleteMarker+"<IsTruncated>true</IsTruncated><NextKeyMarker>t/east/a</NextKeyMarker>"))
	require.ErrorContains(t, err, "is probed")
	require.Equal(t, status.Unavailable, status.GetCode(err), "the caller must repeat the listing")
}

func TestEmptiedSubdirectoriesShareVersionListings(t *testing.T) {
	t.Parallel()
	store := s3simtest.Start(t, s3simtest.Options{})
	config := buckettest.MakeSimulatorConfig(store)
	config.Prefix = ""
	storeURL, err := url.Parse(config.Endpoint)
	require.NoError(t, err)
	seaweedFS := &buckettest.SeaweedFSProxy{
		Store: httputil.NewSingleHostReverseProxy(storeURL), Client: buckettest.OpenConfig(t, config), SDK: store.S3,
	}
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

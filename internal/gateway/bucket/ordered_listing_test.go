package bucket_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/s3simtest"
	"duplexfs.dev/duplexfs/internal/testing/buckettest"
)

// openSeaweedFS returns a client of the external store if there is one, and otherwise of a buckettest.SeaweedFSProxy.
func openSeaweedFS(t *testing.T) *bucket.Client {
	if os.Getenv("TEST_S3_ENDPOINT") != "" {
		return buckettest.Open(t)
	}
	return openSeaweedFSProxy(t, s3simtest.Start(t, s3simtest.Options{}))
}

func openSeaweedFSProxy(t *testing.T, store *s3simtest.Store) *bucket.Client {
	return buckettest.OpenConfig(t, startSeaweedFSProxy(t, store))
}

func startSeaweedFSProxy(t *testing.T, store *s3simtest.Store) bucket.Config {
	config := buckettest.MakeSimulatorConfig(store)
	storeURL, err := url.Parse(config.Endpoint)
	require.NoError(t, err)
	unprefixed := config
	unprefixed.Prefix = ""
	proxy := httptest.NewServer(&buckettest.SeaweedFSProxy{
		Store: httputil.NewSingleHostReverseProxy(storeURL), Client: buckettest.OpenConfig(t, unprefixed), SDK: store.S3,
	})
	t.Cleanup(proxy.Close)
	config.Endpoint = proxy.URL
	return config
}

type keyHistory struct {
	// versions is newest first.
	versions  []model.VersionID
	isDeleted bool
}

// writeRandomKeys uses names that are prefixes of each other, with characters on both sides of "." and "/".
func writeRandomKeys(t *testing.T, client *bucket.Client, random *rand.Rand) map[string]keyHistory {
	generateName := func(name string) string {
		for range random.IntN(4) {
			name += []string{"-1", ".a", ".x", "0", " b"}[random.IntN(5)]
		}
		return name
	}
	histories := map[string]keyHistory{}
	for range 300 {
		key := []string{
			generateName("f"), generateName("d") + "-f", generateName("d") + "/", generateName("d") + "/f",
			"d/" + generateName("f"),
		}[random.IntN(5)]
		if strings.HasSuffix(key, "/") {
			if _, exists := histories[key]; !exists {
				_, err := client.Put(t.Context(), key, &bucket.Metadata{
					ContentType: bucket.GuessContentType(key),
				}, bucket.Condition{})
				require.NoError(t, err)
				histories[key] = keyHistory{versions: []model.VersionID{""}}
			}
			continue
		}
		history := keyHistory{
			versions:  slices.Insert(histories[key].versions, 0, putObject(t, client, key, "x").Version),
			isDeleted: random.IntN(3) == 0,
		}
		if history.isDeleted {
			marker, err := client.Delete(t.Context(), key, bucket.Condition{Unconditional: true})
			require.NoError(t, err)
			history.versions = slices.Insert(history.versions, 0, marker)
		}
		histories[key] = history
	}
	return histories
}

// formatVersion omits the id of a directory marker, which some stores do not version.
func formatVersion(key string, version model.VersionID) string {
	if strings.HasSuffix(key, "/") {
		return key
	}
	return fmt.Sprint(key, "\t", version)
}

// sortItems returns the versions and common prefixes of page, in order of their keys.
func sortItems(page *bucket.Page) []bucket.Version {
	items := slices.Clone(page.Versions)
	for _, prefix := range page.Prefixes {
		items = append(items, bucket.Version{Object: bucket.Object{ObjectRef: model.ObjectRef{Key: prefix}}})
	}
	slices.SortStableFunc(items, func(left, right bucket.Version) int { return strings.Compare(left.Key, right.Key) })
	return items
}

func readListings(t *testing.T, client *bucket.Client, query bucket.VersionsRequest) (objects, versions []string) {
	request := bucket.ListRequest{
		Prefix: query.Prefix, Delimiter: query.Delimiter, StartAfter: query.KeyMarker, Limit: query.Limit,
	}
	for isTruncated := true; isTruncated; {
		page, err := client.List(t.Context(), request)
		require.NoError(t, err)
		for _, item := range sortItems(page) {
			objects = append(objects, item.Key)
		}
		isTruncated, request.ContinuationToken = page.IsTruncated, page.NextContinuationToken
	}
	for isTruncated := true; isTruncated; {
		page, err := client.ListVersions(t.Context(), query)
		require.NoError(t, err)
		items := sortItems(page)
		for _, item := range items {
			versions = append(versions, formatVersion(item.Key, item.Version))
		}
		if isTruncated, query.KeyMarker, query.VersionMarker = page.IsTruncated, page.NextKeyMarker,
			page.NextVersionMarker; isTruncated {
			require.Equal(t, items[len(items)-1].Key, page.NextKeyMarker)
		}
	}
	isReserved := func(item string) bool { return strings.HasPrefix(item, bucket.ReservedPrefix) }
	return slices.DeleteFunc(objects, isReserved), slices.DeleteFunc(versions, isReserved)
}

func computeListings(histories map[string]keyHistory, query bucket.VersionsRequest) (objects, versions []string) {
	for _, key := range slices.Sorted(maps.Keys(histories)) {
		history := histories[key]
		suffix, hasPrefix := strings.CutPrefix(key, query.Prefix)
		if name, _, isBelow := strings.Cut(suffix, "/"); isBelow && query.Delimiter != "" {
			key = query.Prefix + name + "/"
		}
		if !hasPrefix || key <= query.KeyMarker {
			continue
		}
		if !history.isDeleted {
			objects = append(objects, key)
		}
		for _, version := range history.versions {
			versions = append(versions, formatVersion(key, version))
		}
	}
	return slices.Compact(objects), slices.Compact(versions)
}

func TestPagedListingsAreCompleteAndOrdered(t *testing.T) {
	t.Parallel()
	client, random := openSeaweedFS(t), rand.New(rand.NewPCG(1, 1))
	histories := writeRandomKeys(t, client, random)
	keys := slices.Sorted(maps.Keys(histories))
	for index := range 40 {
		query := bucket.VersionsRequest{
			Prefix: []string{"", "d", "d/", "f"}[index%4], Delimiter: []string{"", "/"}[index/4%2], Limit: 5 + random.IntN(60),
		}
		if key := keys[random.IntN(len(keys))]; index >= 8 && strings.HasPrefix(key, query.Prefix) &&
			(query.Delimiter == "" || !strings.Contains(key[len(query.Prefix):], "/")) {
			query.KeyMarker = key
		}
		expectedObjects, expectedVersions := computeListings(histories, query)
		objects, versions := readListings(t, client, query)
		require.Equal(t, expectedVersions, versions, "%+v", query)
		require.Equal(t, expectedObjects, objects, "%+v", query)
	}
	for key, history := range histories {
		var expected, actual []string
		for _, version := range history.versions {
			expected = append(expected, formatVersion(key, version))
		}
		require.NoError(t, client.ScanHistory(t.Context(), key, func(version *bucket.Version) bool {
			actual = append(actual, formatVersion(key, version.Version))
			return true
		}))
		require.Equal(t, expected, actual)
	}
}

func TestListingDescribesObjectsFromBeforeVersioningAsHeadDoes(t *testing.T) {
	t.Parallel()
	store := s3simtest.Start(t, s3simtest.Options{})
	client := openSeaweedFSProxy(t, store)
	setVersioning := func(status types.BucketVersioningStatus) {
		_, err := store.S3.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
			Bucket: new(s3simtest.Bucket), VersioningConfiguration: &types.VersioningConfiguration{Status: status},
		})
		require.NoError(t, err)
	}
	setVersioning(types.BucketVersioningStatusSuspended)
	putObject(t, client, "deleted", "old")
	putObject(t, client, "replaced", "old")
	large := putObject(t, client, "large", strings.Repeat("x", 9<<20))
	setVersioning(types.BucketVersioningStatusEnabled)
	replaced := putObject(t, client, "replaced", "new")
	_, err := client.Delete(t.Context(), "deleted", bucket.Condition{Unconditional: true})
	require.NoError(t, err)

	page, err := client.ListVersions(t.Context(), bucket.VersionsRequest{Delimiter: "/"})
	require.NoError(t, err)
	var current []model.ObjectRef
	for _, version := range page.Versions {
		if version.IsLatest && !version.IsDeleteMarker {
			current = append(current, version.ObjectRef)
		}
	}
	require.Equal(t, []model.ObjectRef{large, replaced}, current)
}

func TestKeysThatTheStoreWouldResolveAreRefused(t *testing.T) {
	t.Parallel()
	client := buckettest.Open(t)
	client.SetCapabilities(bucket.Capabilities{ConditionalBatchDelete: true})
	for _, key := range []string{"a//b", "/a", "a.versions/b", "a__XLDIR__", "a__XLDIR__/b", `a\b`} {
		_, err := client.Put(t.Context(), key, nil, bucket.Condition{})
		require.ErrorContains(t, err, "to another key")
		results, err := client.DeleteObjects(t.Context(), []bucket.Deletion{{Key: key}}, 0)
		require.NoError(t, err)
		require.ErrorContains(t, results[0].Err, "to another key")
	}
}

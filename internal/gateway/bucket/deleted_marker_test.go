package bucket_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/s3simtest"
)

// The probe has deleted its own marker, which the store still serves.
func TestMarkerThatOutlivesItsDeleteCanBeReplaced(t *testing.T) {
	client := openSeaweedFSProxy(t, s3simtest.Start(t, s3simtest.Options{}))
	page, err := client.ListVersions(t.Context(), bucket.VersionsRequest{Prefix: bucket.ReservedPrefix})
	require.NoError(t, err)
	index := slices.IndexFunc(page.Versions, func(version bucket.Version) bool {
		return strings.HasSuffix(version.Key, "/")
	})
	require.NotEqual(t, -1, index)
	_, err = client.Put(t.Context(), page.Versions[index].Key, nil, bucket.Condition{ETag: page.Versions[index].ETag})
	require.NoError(t, err)
}

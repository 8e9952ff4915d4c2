package bucket

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLastPageIsConfirmedOnAStoreWithCacheTags(t *testing.T) {
	itemsByMarker := map[string]string{
		"": "<Version><Key>served/a</Key></Version><IsTruncated>true</IsTruncated>" +
			"<NextKeyMarker>served/a[minio_cache:v2,id:1,p:0,s:0]</NextKeyMarker>",
		"served/a":               "<Version><Key>served/b</Key></Version>",
		"served/a" + newCacheTag: "<Version><Key>served/b</Key></Version><Version><Key>served/c</Key></Version>",
	}
	client, _ := openMockClient(t, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer,
			"<ListVersionsResult>"+itemsByMarker[request.URL.Query().Get("key-marker")]+"</ListVersionsResult>")
	})
	isUntagged, err := (&prober{client: client, key: "a"}).hasUntaggedKeyMarkers(t.Context())
	require.NoError(t, err)
	client.SetCapabilities(Capabilities{OrderedListings: true, UntaggedKeyMarkers: isUntagged})

	first, err := client.ListVersions(t.Context(), VersionsRequest{})
	require.NoError(t, err)
	require.Equal(t, "a", first.NextKeyMarker)
	last, err := client.ListVersions(t.Context(), VersionsRequest{KeyMarker: first.NextKeyMarker})
	require.NoError(t, err)
	require.Len(t, last.Versions, 2)
}

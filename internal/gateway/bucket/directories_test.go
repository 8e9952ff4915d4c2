package bucket

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// The mock answers as SeaweedFS does. Its ListObjectsV2 has the deleted object from before versioning
// in "deleted/", and lacks the current key of "omitted/", which follows many deleted keys.
func TestPrefixWithAListedCurrentKeyNeedsNoVersionListing(t *testing.T) {
	t.Parallel()
	const currentVersion = "<Version><Key>%sf</Key><VersionId>1</VersionId><IsLatest>true</IsLatest></Version>"
	const deleteMarker = "<DeleteMarker><Key>%sf</Key><VersionId>1</VersionId><IsLatest>true</IsLatest></DeleteMarker>"
	var scanCount atomic.Int32
	client, _ := openMockClient(t, func(writer http.ResponseWriter, request *http.Request) {
		query, items := request.URL.Query(), ""
		switch prefix := query.Get("prefix"); {
		case request.Method == http.MethodHead:
			if strings.HasSuffix(request.URL.Path, "/deleted/f") {
				writer.WriteHeader(http.StatusNotFound)
			} else {
				writer.Header().Set("X-Amz-Version-Id", "1")
				writer.Header().Set("Content-Length", "1")
				writer.Header().Set("ETag", `"1"`)
				writer.Header().Set("Last-Modified", "Thu, 07 Jan 2027 00:00:00 GMT")
			}
			return
		case !query.Has("versions"):
			if prefix == "served/current/" || prefix == "served/deleted/" {
				items = fmt.Sprintf("<Contents><Key>%sf</Key></Contents>", prefix)
			}
			_, _ = io.WriteString(writer, "<ListBucketResult>"+items+"</ListBucketResult>")
			return
		case prefix == "served/" && !query.Has("delimiter"):
			items = fmt.Sprintf(currentVersion+deleteMarker+currentVersion, "served/current/", "served/deleted/",
				"served/omitted/")
		case prefix == "served/":
			for _, name := range []string{"current", "deleted", "omitted"} {
				items += "<CommonPrefixes><Prefix>served/" + name + "/</Prefix></CommonPrefixes>"
			}
		case prefix == "served/deleted/":
			items = fmt.Sprintf(deleteMarker, prefix)
		case prefix == "served/omitted/":
			items = fmt.Sprintf(currentVersion, prefix)
		default:
			scanCount.Add(1)
			items = fmt.Sprintf(currentVersion, prefix)
		}
		_, _ = io.WriteString(writer, "<ListVersionsResult>"+items+"</ListVersionsResult>")
	})
	client.SetCapabilities(Capabilities{UntaggedKeyMarkers: true, LiteralMarkers: true})

	page, err := client.List(t.Context(), ListRequest{Delimiter: "/"})
	require.NoError(t, err)
	require.Equal(t, []string{"current/", "omitted/"}, page.Prefixes)
	require.Zero(t, scanCount.Load(), `ListObjectVersions requests for "current/"`)
}

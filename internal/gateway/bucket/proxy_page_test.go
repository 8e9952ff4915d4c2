package bucket

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const htmlPage = "<html><body>Maintenance</body></html>"

func TestProxyPageAnswersNoRequest(t *testing.T) {
	require.Zero(t, sendRequestsToPage(t, htmlPage).GetLastContact())
	require.Zero(t, sendRequestsToPage(t, htmlPage, "Last-Modified").GetLastContact())
}

func TestPageFromAnotherBucketAnswersNoRequest(t *testing.T) {
	for _, page := range []string{htmlPage, "Maintenance"} {
		sendRequestsToPage(t, page, "X-Amz-Request-Id")
		sendRequestsToPage(t, page, "X-Amz-Request-Id", "X-Amz-Version-Id")
		sendRequestsToPage(t, page, "X-Amz-Request-Id", "Last-Modified")
		sendRequestsToPage(t, page, "X-Amz-Request-Id", "X-Amz-Version-Id", "Last-Modified")
	}
}

// sendRequestsToPage requires that each request fails on a server whose only response is a page with headerNames.
func sendRequestsToPage(t *testing.T, page string, headerNames ...string) *Client {
	client, _ := openMockClient(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Del("X-Amz-Request-Id")
		for _, name := range headerNames {
			writer.Header().Set(name, "2")
			if name == "Last-Modified" {
				writer.Header().Set(name, "Thu, 07 Jan 2027 18:49:27 GMT")
			}
		}
		writer.Header().Set("ETag", `"65a1b2c3-56"`)
		_, _ = io.WriteString(writer, page)
	})
	ctx, size := t.Context(), uint64(len(page))
	object, headErr := client.Head(ctx, "a", "")
	if headErr == nil && page != htmlPage {
		headErr = client.ConfirmObject(ctx, object)
	}
	_, versionErr := client.Head(ctx, "a", "1")
	_, tagsErr := client.GetTags(ctx, "a", "1")
	_, uploadsErr := client.HasUploads(ctx, "a")
	_, putErr := client.Put(ctx, "a", nil, Condition{})
	_, deleteErr := client.Delete(ctx, "a", Condition{ETag: `"1"`})
	for name, err := range map[string]error{
		"Head": headErr, "Head of a version": versionErr, "GetTags": tagsErr, "HasUploads": uploadsErr, "Put": putErr,
		"Delete": deleteErr, "CheckVersioning": client.CheckVersioning(ctx),
		"ReadRange": client.ReadRange(ctx, &model.ObjectRef{
			Key: "a", Version: "1", ETag: `"1"`, Size: size,
		}, 0, make([]byte, size)),
		"ReadRange null": client.ReadRange(ctx, &model.ObjectRef{
			Key: "a", Version: NullVersion, ETag: `"1"`, Size: size,
		}, 0, make([]byte, size)),
	} {
		require.Equal(t, status.Unavailable, status.GetCode(err), "%s: %v", name, err)
	}
	require.True(t, IsOutcomeUnknown(putErr) && IsOutcomeUnknown(deleteErr))
	return client
}

func TestUnversionedObjectIsReadWithoutRequestIDs(t *testing.T) {
	client, _ := openMockClient(t, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Del("X-Amz-Request-Id")
		if request.URL.Query().Has("versions") {
			_, _ = io.WriteString(writer,
				`<ListVersionsResult><Version><Key>served/a</Key><VersionId>null</VersionId><IsLatest>true</IsLatest>`+
					`<ETag>"1"</ETag><Size>4</Size></Version></ListVersionsResult>`)
			return
		}
		writer.Header().Set("ETag", `"1"`)
		_, _ = io.WriteString(writer, "body")
	})
	object, err := client.Head(t.Context(), "a", "")
	require.NoError(t, err)
	body := make([]byte, object.Size)
	require.NoError(t, client.ReadRange(t.Context(), &object.ObjectRef, 0, body))
	require.Equal(t, "body", string(body))
}

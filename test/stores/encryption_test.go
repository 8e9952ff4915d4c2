package stores

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestRenameOverAnObjectKeepsTheSpecificKMSKey(t *testing.T) {
	f, _ := e2e.StartProxiedCluster(t, "--sse=aws:kms", "--sse-kms-key-id=default-key")
	expected := e2e.Tree{}
	for name, keys := range map[string]struct{ source, target string }{
		"plain-target": {"claims-key", ""}, "default-target": {"claims-key", "default-key"},
		"other-target": {"claims-key", "other-key"},
		"plain-source": {"", "claims-key"}, "default-source": {"default-key", "claims-key"},
	} {
		for path, kmsKey := range map[string]string{name + ".new": keys.source, name: keys.target} {
			input := &s3.PutObjectInput{Bucket: f.Bucket.Bucket, Key: f.Bucket.GetFullKey(path), Body: strings.NewReader(path)}
			if kmsKey != "" {
				input.ServerSideEncryption, input.SSEKMSKeyId = types.ServerSideEncryptionAwsKms, &kmsKey
			}
			if kmsKey != "claims-key" { // User metadata makes this version the origin of the other metadata.
				input.Metadata = map[string]string{"adjuster": "17"}
			}
			_, err := f.Bucket.SDK.PutObject(t.Context(), input)
			require.NoError(t, err)
		}
		expected[name] = name + ".new"
	}
	f.RunTool("sync", f.Directory)
	f.Hosts[0].RunScript(`cat * >/dev/null; for path in *.new; do mv $path ${path%.new}; done`)
	f.RunTool("sync", f.Directory)
	for name, body := range expected {
		f.WaitForObject(name, body)
		require.Equal(t, "claims-key", aws.ToString(f.HeadObject(name).SSEKMSKeyId), name)
	}
}

// The proxy behaves as SeaweedFS does: a part that is copied from an encrypted version has other bytes.
func TestStoreThatCorruptsCopiedPartsGetsEveryByte(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t, "--queue-url=")
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		query := request.URL.Query()
		source, _ := url.Parse(request.Header.Get("X-Amz-Copy-Source"))
		if source.Path == "" || !query.Has("uploadId") {
			proxy.Store.ServeHTTP(writer, request)
			return
		}
		key := strings.TrimPrefix(request.URL.Path, "/"+*f.Bucket.Bucket+"/")
		head, err := f.Bucket.SDK.HeadObject(t.Context(), &s3.HeadObjectInput{
			Bucket: f.Bucket.Bucket, Key: &key, VersionId: aws.String(source.Query().Get("versionId")),
		})
		if err != nil || head.ServerSideEncryption == "" {
			proxy.Store.ServeHTTP(writer, request)
			return
		}
		number, _ := strconv.ParseInt(query.Get("partNumber"), 10, 32)
		part, err := f.Bucket.SDK.UploadPart(t.Context(), &s3.UploadPartInput{
			Bucket: f.Bucket.Bucket, Key: &key, UploadId: aws.String(query.Get("uploadId")),
			PartNumber: aws.Int32(int32(number)),
			Body:       strings.NewReader(strings.Repeat("?", int(*head.ContentLength))),
		})
		if err == nil {
			_, _ = fmt.Fprintf(writer, "<CopyPartResult><ETag>%s</ETag></CopyPartResult>", *part.ETag)
		}
	})
	f.RestartFirstGateway()
	body := e2e.GenerateContent(1, 9<<20)
	_, err := f.Bucket.SDK.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: f.Bucket.Bucket, Key: f.Bucket.GetFullKey("scan"), Body: strings.NewReader(body),
		ServerSideEncryption: types.ServerSideEncryptionAes256,
	})
	require.NoError(t, err)
	require.NoError(t, f.Hosts[0].StartWrite("scan", os.O_WRONLY|os.O_APPEND, "zz").Close())
	f.RunTool("sync", f.Directory)
	require.NoError(t, f.CompareBothSides(e2e.Tree{"scan": body + "zz"}))
}

// The proxy behaves as MinIO does: it ignores the condition of a delete, and HEAD gives an encrypted marker a longer
// ETag.
func TestEncryptedMarkerIsDeleted(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t, "--queue-url=")
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("If-Match") != "" && request.Method == http.MethodDelete || request.URL.Query().Has("delete") {
			e2e.WriteStoreError(writer, http.StatusNotImplemented, "NotImplemented")
			return
		}
		proxy.Store.ServeHTTP(&headerEditor{writer, func(header http.Header) {
			if etag := header.Get("ETag"); etag != "" && e2e.IsRequestTo(request, http.MethodHead, "sealed/") {
				header.Set("ETag", `"`+strings.Repeat("e", 64)+etag[1:])
			}
		}}, request)
	})
	f.RestartFirstGateway()
	require.NoError(t, f.Hosts[0].Mkdir("sealed"))
	f.WaitForTree(e2e.Tree{"sealed/": ""})
	require.NoError(t, f.Hosts[0].Rmdir("sealed"))
	f.WaitForTree(e2e.Tree{})
}

package test

import (
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

// emulateMinIOHeaders applies MinIO's rules: the signature collapses all white space, the limit of user
// metadata includes the prefix of each name, and the headers have at most 8 KB.
func (p *storeProxy) emulateMinIOHeaders() {
	p.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		var headerBytes, userBytes int
		for name, values := range request.Header {
			values[0] = strings.Join(strings.Fields(values[0]), " ")
			if headerBytes += len(name) + len(values[0]); strings.HasPrefix(name, "X-Amz-Meta-") {
				userBytes += len(name) + len(values[0])
			}
		}
		if headerBytes > 8<<10 || userBytes > 2<<10 {
			writeStoreError(writer, http.StatusBadRequest, "MetadataTooLarge")
		} else {
			p.store.ServeHTTP(writer, request)
		}
	})
}

func TestObjectsWithUnusualHeadersAreExported(t *testing.T) {
	f, proxy := startProxiedCluster(t)
	proxy.emulateMinIOHeaders()
	values := map[string]string{"narrow-space": "10.15\u202fAM", "tab": "a\tb", "long": strings.Repeat("n", 1800)}
	expected := tree{}
	for key, value := range values {
		f.putObjectWithUserMetadata(key, "old", map[string]string{"note": value})
		expected[key] = "old"
	}
	tagsByKey := map[string][]types.Tag{}
	for key, text := range map[string]string{"tags-with-slashes": "/", "tags-with-umlauts": "ü"} {
		for index := range 10 {
			tagsByKey[key] = append(tagsByKey[key], types.Tag{Key: aws.String(fmt.Sprint(index, strings.Repeat(text, 60))), Value: aws.String(strings.Repeat(text, 250))})
		}
		f.putObject(key, "old")
		_, err := f.bucket.SDK.PutObjectTagging(t.Context(), &s3.PutObjectTaggingInput{
			Bucket: f.bucket.Bucket, Key: f.bucket.GetFullKey(key), Tagging: &types.Tagging{TagSet: tagsByKey[key]},
		})
		require.NoError(t, err)
		expected[key] = "old"
	}
	f.waitForTree(expected)

	for key := range expected {
		f.hosts[0].writeFile(key, "new")
		expected[key] = "new"
	}
	f.waitForTree(expected)
	f.runTool("sync", f.directory)
	require.Equal(t, values["long"], f.headObject("long").Metadata["note"])
	for key, tags := range tagsByKey {
		output, err := f.bucket.SDK.GetObjectTagging(t.Context(), &s3.GetObjectTaggingInput{Bucket: f.bucket.Bucket, Key: f.bucket.GetFullKey(key)})
		require.NoError(t, err)
		require.ElementsMatch(t, tags, output.TagSet)
	}
}

func TestMetadataThatEndsInANoBreakSpaceIsExported(t *testing.T) {
	f, proxy := startProxiedCluster(t)
	f.importObject("doc", "old")
	proxy.addResponseHeader("doc", "X-Amz-Meta-Claimant", "Smith Ltd\u00a0") // The SDK's own signer trims that space.
	f.hosts[0].writeFile("doc", "new")
	f.waitForTree(tree{"doc": "new"})
	require.Equal(t, "Smith Ltd", strings.TrimSpace(f.headObject("doc").Metadata["claimant"]))
}

func (p *storeProxy) addResponseHeader(key, name, value string) {
	p.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if isRequestTo(request, http.MethodHead, key) {
			writer.Header().Set(name, value)
		}
		p.store.ServeHTTP(writer, request)
	})
}

func TestRenameOfRestoredObjectStaysReadable(t *testing.T) {
	f, proxy := startProxiedCluster(t)
	f.importObject("restored", "body")
	proxy.addResponseHeader("restored", "X-Amz-Storage-Class", "GLACIER")
	require.NoError(t, f.hosts[0].Rename("restored", "moved"))
	f.runTool("sync", f.directory)
	require.NotEqual(t, types.StorageClassGlacier, f.headObject("moved").StorageClass)
	f.waitForTree(tree{"moved": "body"})
}

func TestDigestOfOldBytesIsNotInherited(t *testing.T) {
	f := useSharedCluster(t)
	for _, key := range []string{"edited", "replaced", "renamed"} {
		f.putObjectWithUserMetadata(key, "old", map[string]string{"md5chksum": "FJYD5sA1FjYqjaI/Yk25RQ==", "mtime": "1700000000.5", "adjuster": "17"})
	}
	f.waitForTree(tree{"edited": "old", "replaced": "old", "renamed": "old"})
	f.hosts[0].runScript("printf n | dd of=edited conv=notrunc; printf new > new.tmp; mv new.tmp replaced; mv renamed moved")
	f.waitForTree(tree{"edited": "nld", "replaced": "new", "moved": "old"})
	for key, body := range map[string]string{"edited": "nld", "replaced": "new", "moved": "old"} {
		metadata, digest := f.headObject(key).Metadata, md5.Sum([]byte(body))
		require.Equal(t, "17", metadata["adjuster"], key)
		require.Equal(t, base64.StdEncoding.EncodeToString(digest[:]), metadata["md5chksum"], key)
		require.Equal(t, body == "old", metadata["mtime"] != "", key)
	}
}

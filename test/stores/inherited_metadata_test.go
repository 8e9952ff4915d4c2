package stores

import (
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestObjectsWithUnusualHeadersAreExported(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	proxy.EmulateMinIOHeaders()
	values := map[string]string{"narrow-space": "10.15\u202fAM", "tab": "a\tb", "long": strings.Repeat("n", 1800)}
	expected := e2e.Tree{}
	for key, value := range values {
		f.PutObjectWithUserMetadata(key, "old", map[string]string{"note": value})
		expected[key] = "old"
	}
	tagsByKey := map[string][]types.Tag{}
	for key, text := range map[string]string{"tags-with-slashes": "/", "tags-with-umlauts": "ü"} {
		for index := range 10 {
			tagsByKey[key] = append(tagsByKey[key], types.Tag{
				Key: aws.String(fmt.Sprint(index, strings.Repeat(text, 60))), Value: aws.String(strings.Repeat(text, 250)),
			})
		}
		f.PutObject(key, "old")
		_, err := f.Bucket.SDK.PutObjectTagging(t.Context(), &s3.PutObjectTaggingInput{
			Bucket: f.Bucket.Bucket, Key: f.Bucket.GetFullKey(key), Tagging: &types.Tagging{TagSet: tagsByKey[key]},
		})
		require.NoError(t, err)
		expected[key] = "old"
	}
	f.WaitForTree(expected)

	for key := range expected {
		f.Hosts[0].MustWriteFile(key, "new")
		expected[key] = "new"
	}
	f.WaitForTree(expected)
	f.RunTool("sync", f.Directory)
	require.Equal(t, values["long"], f.HeadObject("long").Metadata["note"])
	for key, tags := range tagsByKey {
		output, err := f.Bucket.SDK.GetObjectTagging(t.Context(), &s3.GetObjectTaggingInput{
			Bucket: f.Bucket.Bucket, Key: f.Bucket.GetFullKey(key),
		})
		require.NoError(t, err)
		require.ElementsMatch(t, tags, output.TagSet)
	}
}

func TestMetadataThatEndsInANoBreakSpaceIsExported(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	f.ImportObject("doc", "old")
	proxy.AddResponseHeader("doc", "X-Amz-Meta-Claimant", "Smith Ltd\u00a0") // The SDK's own signer trims that space.
	f.Hosts[0].MustWriteFile("doc", "new")
	f.WaitForTree(e2e.Tree{"doc": "new"})
	require.Equal(t, "Smith Ltd", strings.TrimSpace(f.HeadObject("doc").Metadata["claimant"]))
}

func TestRenameOfRestoredObjectStaysReadable(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	f.ImportObject("restored", "body")
	proxy.AddResponseHeader("restored", "X-Amz-Storage-Class", "GLACIER")
	require.NoError(t, f.Hosts[0].Rename("restored", "moved"))
	f.RunTool("sync", f.Directory)
	require.NotEqual(t, types.StorageClassGlacier, f.HeadObject("moved").StorageClass)
	f.WaitForTree(e2e.Tree{"moved": "body"})
}

func TestDigestOfOldBytesIsNotInherited(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	for _, key := range []string{"edited", "replaced", "renamed"} {
		f.PutObjectWithUserMetadata(key, "old", map[string]string{
			"md5chksum": "FJYD5sA1FjYqjaI/Yk25RQ==", "mtime": "1700000000.5", "adjuster": "17",
		})
	}
	f.WaitForTree(e2e.Tree{"edited": "old", "replaced": "old", "renamed": "old"})
	f.Hosts[0].RunScript(
		"printf n | dd of=edited conv=notrunc; printf new > new.tmp; mv new.tmp replaced; mv renamed moved")
	f.WaitForTree(e2e.Tree{"edited": "nld", "replaced": "new", "moved": "old"})
	for key, body := range map[string]string{"edited": "nld", "replaced": "new", "moved": "old"} {
		metadata, digest := f.HeadObject(key).Metadata, md5.Sum([]byte(body))
		require.Equal(t, "17", metadata["adjuster"], key)
		require.Equal(t, base64.StdEncoding.EncodeToString(digest[:]), metadata["md5chksum"], key)
		require.Equal(t, body == "old", metadata["mtime"] != "", key)
	}
}

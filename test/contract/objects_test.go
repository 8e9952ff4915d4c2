package contract

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func putObjectWithMetadata(f *e2e.Fixture, key, body string) {
	_, err := f.Bucket.SDK.PutObject(f.T.Context(), &s3.PutObjectInput{
		Bucket: f.Bucket.Bucket, Key: f.Bucket.GetFullKey(key), Body: strings.NewReader(body),
		ContentType: aws.String("application/x-claim"), Metadata: map[string]string{"adjuster": "17"},
		Tagging: aws.String("retention=legal"),
	})
	require.NoError(f.T, err)
	f.WaitUntil(func() error {
		_, err := f.Hosts[0].Stat(key)
		return err
	})
}

func requireMetadata(f *e2e.Fixture, key string) {
	f.T.Helper()
	head := f.HeadObject(key)
	require.Equal(f.T, "application/x-claim", aws.ToString(head.ContentType), key)
	require.Equal(f.T, "17", head.Metadata["adjuster"], key)
	tags, err := f.Bucket.SDK.GetObjectTagging(f.T.Context(), &s3.GetObjectTaggingInput{
		Bucket: f.Bucket.Bucket, Key: f.Bucket.GetFullKey(key),
	})
	require.NoError(f.T, err)
	require.Equal(f.T, []types.Tag{{Key: aws.String("retention"), Value: aws.String("legal")}}, tags.TagSet, key)
}

func TestRenameKeepsBodyAndMetadata(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	cached, uncached := e2e.GenerateContent(1, 300_000), e2e.GenerateContent(2, 300_000)
	putObjectWithMetadata(f, "cached", cached)
	putObjectWithMetadata(f, "uncached", uncached)
	f.Hosts[0].RequireContent("cached", cached)
	f.Hosts[0].RunScript("mkdir archive; mv cached renamed.txt; mv uncached archive/")
	f.WaitForTree(e2e.Tree{"renamed.txt": cached, "archive/uncached": uncached})
	requireMetadata(f, "renamed.txt")
	requireMetadata(f, "archive/uncached")
}

func TestEditKeepsMetadata(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	large := e2e.GenerateContent(1, 20<<20)
	putObjectWithMetadata(f, "small.txt", "base")
	putObjectWithMetadata(f, "truncated.txt", "base")
	putObjectWithMetadata(f, "large.txt", large)
	f.Hosts[0].MustWriteFile("truncated.txt", "new")
	require.NoError(t, f.Hosts[0].StartWrite("small.txt", os.O_WRONLY, "c").Close())
	require.NoError(t, f.Hosts[0].StartWrite("large.txt", os.O_WRONLY, "c").Close())
	expected := e2e.Tree{"small.txt": "case", "truncated.txt": "new", "large.txt": "c" + large[1:]}
	f.WaitForTree(expected)
	for key := range expected {
		requireMetadata(f, key)
	}
}

func TestOddKeysAreReachableUnderReversibleNames(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	longName := strings.Repeat("n", 300)
	pathsByKey := map[string]string{
		"a//b": "a/%s3key/b", "/c": "%s3key/c", "d/../e": "d/%2E%2E%s3key/e", longName: longName, "f/": "f/%s3object",
		"g +%41": "g +%41",
	}
	expected := e2e.Tree{}
	for key, path := range pathsByKey {
		f.PutObject(key, key)
		expected[path] = key
	}
	f.WaitUntil(func() error { return f.CompareMounts(expected) })
	for key, path := range pathsByKey {
		f.Hosts[1].MustWriteFile(path, "edited")
		f.WaitForObject(key, "edited")
	}
	require.Len(t, f.ReadAllVersions(), len(pathsByKey))
}

func TestFileAndDirectoryOfOneNameAreBothReachable(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("file-first/out", "file")
	f.PutObject("file-first/out/x", "child")
	f.ImportObject("directory-first/out/x", "child")
	f.PutObject("directory-first/out", "file")
	f.WaitUntil(func() error {
		return f.CompareMounts(e2e.Tree{
			"file-first/out%s3object": "file", "file-first/out/x": "child",
			"directory-first/out%s3object": "file", "directory-first/out/x": "child",
		})
	})
	f.DeleteObject("file-first/out/x")
	f.DeleteObject("directory-first/out")
	f.WaitForTree(e2e.Tree{"file-first/out": "file", "directory-first/out/x": "child"})
}

func TestMountFollowsEveryKindOfRemoval(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	deleteVersion := func(versionID string) {
		_, err := f.Bucket.SDK.DeleteObject(t.Context(), &s3.DeleteObjectInput{
			Bucket: f.Bucket.Bucket, Key: f.Bucket.GetFullKey("key"), VersionId: &versionID,
		})
		require.NoError(t, err)
	}
	f.ImportObject("key", "first")
	markerID := f.DeleteObject("key")
	f.WaitForTree(e2e.Tree{})
	deleteVersion(markerID)
	f.WaitForTree(e2e.Tree{"key": "first"})
	secondID := f.PutObject("key", "second")
	f.WaitForTree(e2e.Tree{"key": "second"})
	deleteVersion(secondID)
	f.PutObject("directory/", "")
	f.WaitForTree(e2e.Tree{"key": "first", "directory/": ""})
	f.DeleteObject("directory/")
	f.WaitForTree(e2e.Tree{"key": "first"})
}

func putIfMatch(f *e2e.Fixture, ctx context.Context, key, body string, etag *string) error {
	_, err := f.Bucket.SDK.PutObject(ctx, &s3.PutObjectInput{
		Bucket: f.Bucket.Bucket, Key: f.Bucket.GetFullKey(key), Body: strings.NewReader(body), IfMatch: etag,
	})
	return err
}

func TestExactlyOneConcurrentConditionalPutSucceeds(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.PutObject("key", "base")
	etag := f.HeadObject("key").ETag
	var results [32]error
	var group sync.WaitGroup
	for index := range results {
		group.Go(func() { results[index] = putIfMatch(f, t.Context(), "key", fmt.Sprint(index), etag) })
	}
	group.Wait()
	expectedBodies := []string{"base"}
	for index, err := range results {
		if err == nil {
			expectedBodies = append(expectedBodies, fmt.Sprint(index))
			continue
		}
		var response interface{ HTTPStatusCode() int }
		require.ErrorAs(t, err, &response)
		require.Contains(t, []int{http.StatusPreconditionFailed, http.StatusConflict}, response.HTTPStatusCode())
	}
	require.Len(t, expectedBodies, 2)
	require.Equal(t, expectedBodies, f.ReadAllVersions()["key"])
}

func TestObjectCopyOfExportedFileIsImported(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].MustWriteFile("scan.pdf", "first")
	f.WaitForObject("scan.pdf", "first")
	source := fmt.Sprintf("%s/%s?versionId=%s", *f.Bucket.Bucket, *f.Bucket.GetFullKey("scan.pdf"),
		*f.HeadObject("scan.pdf").VersionId)
	f.Hosts[0].MustWriteFile("scan.pdf", "second")
	f.WaitForObject("scan.pdf", "second")
	// A copy keeps the metadata by which the gateway recognizes its own writes.
	for _, key := range []string{"scan.pdf", "copy.pdf"} {
		_, err := f.Bucket.SDK.CopyObject(t.Context(), &s3.CopyObjectInput{
			Bucket: f.Bucket.Bucket, Key: f.Bucket.GetFullKey(key), CopySource: &source,
		})
		require.NoError(t, err)
	}
	f.WaitForTree(e2e.Tree{"scan.pdf": "first", "copy.pdf": "first"})
}

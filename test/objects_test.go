package test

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
)

func (f *fixture) putObjectWithMetadata(key, body string) {
	_, err := f.bucket.SDK.PutObject(f.t.Context(), &s3.PutObjectInput{
		Bucket: f.bucket.Bucket, Key: f.bucket.GetFullKey(key), Body: strings.NewReader(body),
		ContentType: aws.String("application/x-claim"), Metadata: map[string]string{"adjuster": "17"}, Tagging: aws.String("retention=legal"),
	})
	require.NoError(f.t, err)
	f.waitUntil(func() error {
		_, err := f.hosts[0].Stat(key)
		return err
	})
}

func (f *fixture) headObject(key string) *s3.HeadObjectOutput {
	head, err := f.bucket.SDK.HeadObject(f.t.Context(), &s3.HeadObjectInput{Bucket: f.bucket.Bucket, Key: f.bucket.GetFullKey(key)})
	require.NoError(f.t, err)
	return head
}

func (f *fixture) requireMetadata(key string) {
	f.t.Helper()
	head := f.headObject(key)
	require.Equal(f.t, "application/x-claim", aws.ToString(head.ContentType), key)
	require.Equal(f.t, "17", head.Metadata["adjuster"], key)
	tags, err := f.bucket.SDK.GetObjectTagging(f.t.Context(), &s3.GetObjectTaggingInput{Bucket: f.bucket.Bucket, Key: f.bucket.GetFullKey(key)})
	require.NoError(f.t, err)
	require.Equal(f.t, []types.Tag{{Key: aws.String("retention"), Value: aws.String("legal")}}, tags.TagSet, key)
}

func TestRenameKeepsBodyAndMetadata(t *testing.T) {
	f := useSharedCluster(t)
	cached, uncached := generateContent(1, 300_000), generateContent(2, 300_000)
	f.putObjectWithMetadata("cached", cached)
	f.putObjectWithMetadata("uncached", uncached)
	f.hosts[0].requireContent("cached", cached)
	f.hosts[0].runScript("mkdir archive; mv cached renamed.txt; mv uncached archive/")
	f.waitForTree(tree{"renamed.txt": cached, "archive/uncached": uncached})
	f.requireMetadata("renamed.txt")
	f.requireMetadata("archive/uncached")
}

func TestEditKeepsMetadata(t *testing.T) {
	f := useSharedCluster(t)
	large := generateContent(1, 20<<20)
	f.putObjectWithMetadata("small.txt", "base")
	f.putObjectWithMetadata("truncated.txt", "base")
	f.putObjectWithMetadata("large.txt", large)
	f.hosts[0].writeFile("truncated.txt", "new")
	require.NoError(t, f.hosts[0].startWrite("small.txt", os.O_WRONLY, "c").Close())
	require.NoError(t, f.hosts[0].startWrite("large.txt", os.O_WRONLY, "c").Close())
	expected := tree{"small.txt": "case", "truncated.txt": "new", "large.txt": "c" + large[1:]}
	f.waitForTree(expected)
	for key := range expected {
		f.requireMetadata(key)
	}
}

func TestOddKeysAreReachableUnderReversibleNames(t *testing.T) {
	f := useSharedCluster(t)
	longName := strings.Repeat("n", 300)
	pathsByKey := map[string]string{
		"a//b": "a/%s3key/b", "/c": "%s3key/c", "d/../e": "d/%2E%2E%s3key/e", longName: longName, "f/": "f/%s3object", "g +%41": "g +%41",
	}
	expected := tree{}
	for key, path := range pathsByKey {
		f.putObject(key, key)
		expected[path] = key
	}
	f.waitUntil(func() error { return f.compareMounts(expected) })
	for key, path := range pathsByKey {
		f.hosts[1].writeFile(path, "edited")
		f.waitForObject(key, "edited")
	}
	require.Len(t, f.readAllVersions(), len(pathsByKey))
}

func TestFileAndDirectoryOfOneNameAreBothReachable(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("file-first/out", "file")
	f.putObject("file-first/out/x", "child")
	f.importObject("directory-first/out/x", "child")
	f.putObject("directory-first/out", "file")
	f.waitUntil(func() error {
		return f.compareMounts(tree{
			"file-first/out%s3object": "file", "file-first/out/x": "child",
			"directory-first/out%s3object": "file", "directory-first/out/x": "child",
		})
	})
	f.deleteObject("file-first/out/x")
	f.deleteObject("directory-first/out")
	f.waitForTree(tree{"file-first/out": "file", "directory-first/out/x": "child"})
}

func TestMountFollowsEveryKindOfRemoval(t *testing.T) {
	f := useSharedCluster(t)
	deleteVersion := func(versionID string) {
		_, err := f.bucket.SDK.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: f.bucket.Bucket, Key: f.bucket.GetFullKey("key"), VersionId: &versionID})
		require.NoError(t, err)
	}
	f.importObject("key", "first")
	markerID := f.deleteObject("key")
	f.waitForTree(tree{})
	deleteVersion(markerID)
	f.waitForTree(tree{"key": "first"})
	secondID := f.putObject("key", "second")
	f.waitForTree(tree{"key": "second"})
	deleteVersion(secondID)
	f.putObject("directory/", "")
	f.waitForTree(tree{"key": "first", "directory/": ""})
	f.deleteObject("directory/")
	f.waitForTree(tree{"key": "first"})
}

func (f *fixture) putIfMatch(ctx context.Context, key, body string, etag *string) error {
	_, err := f.bucket.SDK.PutObject(ctx, &s3.PutObjectInput{
		Bucket: f.bucket.Bucket, Key: f.bucket.GetFullKey(key), Body: strings.NewReader(body), IfMatch: etag,
	})
	return err
}

func TestExactlyOneConcurrentConditionalPutSucceeds(t *testing.T) {
	f := useSharedCluster(t)
	f.putObject("key", "base")
	etag := f.headObject("key").ETag
	var results [32]error
	var group sync.WaitGroup
	for index := range results {
		group.Go(func() { results[index] = f.putIfMatch(t.Context(), "key", fmt.Sprint(index), etag) })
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
	require.Equal(t, expectedBodies, f.readAllVersions()["key"])
}

func TestObjectCopyOfExportedFileIsImported(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].writeFile("scan.pdf", "first")
	f.waitForObject("scan.pdf", "first")
	source := fmt.Sprintf("%s/%s?versionId=%s", *f.bucket.Bucket, *f.bucket.GetFullKey("scan.pdf"), *f.headObject("scan.pdf").VersionId)
	f.hosts[0].writeFile("scan.pdf", "second")
	f.waitForObject("scan.pdf", "second")
	// A copy keeps the metadata by which the gateway recognizes its own writes.
	for _, key := range []string{"scan.pdf", "copy.pdf"} {
		_, err := f.bucket.SDK.CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: f.bucket.Bucket, Key: f.bucket.GetFullKey(key), CopySource: &source})
		require.NoError(t, err)
	}
	f.waitForTree(tree{"scan.pdf": "first", "copy.pdf": "first"})
}

package s3sim_test

import (
	"crypto/md5"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/s3sim/objects"
	"duplexfs.dev/duplexfs/internal/s3sim/s3simtest"
	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
)

var bucket = new(s3simtest.Bucket)

func requireCode(t *testing.T, expected string, err error) {
	t.Helper()
	var failure smithy.APIError
	require.ErrorAs(t, err, &failure)
	require.Equal(t, expected, failure.ErrorCode(), err)
}

func newPut(key, body string) *s3.PutObjectInput {
	return &s3.PutObjectInput{Bucket: bucket, Key: &key, Body: strings.NewReader(body)}
}

func putObject(t *testing.T, client *s3.Client, key, body string) *s3.PutObjectOutput {
	t.Helper()
	output, err := client.PutObject(t.Context(), newPut(key, body))
	require.NoError(t, err)
	return output
}

func readObject(t *testing.T, client *s3.Client, input s3.GetObjectInput) string {
	t.Helper()
	input.Bucket = bucket
	output, err := client.GetObject(t.Context(), &input)
	require.NoError(t, err)
	defer output.Body.Close()
	body, err := io.ReadAll(output.Body)
	require.NoError(t, err)
	return string(body)
}

func TestVersionsAndConditions(t *testing.T) {
	t.Parallel()
	client, key := s3simtest.Start(t, s3simtest.Options{}).S3, "a//b c+%/../é"
	putIf := func(ifMatch, ifNoneMatch *string) error {
		input := newPut(key, "second")
		input.IfMatch, input.IfNoneMatch = ifMatch, ifNoneMatch
		_, err := client.PutObject(t.Context(), input)
		return err
	}
	requireCode(t, "NoSuchKey", putIf(new(`"00"`), nil))
	first := putObject(t, client, key, "first")
	require.Equal(t, fmt.Sprintf(`"%x"`, md5.Sum([]byte("first"))), *first.ETag)
	requireCode(t, "PreconditionFailed", putIf(nil, new("*")))
	require.NoError(t, putIf(first.ETag, nil))
	requireCode(t, "PreconditionFailed", putIf(first.ETag, nil))
	require.Equal(t, "irs",
		readObject(t, client, s3.GetObjectInput{Key: &key, VersionId: first.VersionId, Range: new("bytes=1-3")}))

	_, err := client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: &key, IfMatch: first.ETag})
	requireCode(t, "PreconditionFailed", err)
	deleted, err := client.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: bucket, Delete: &types.Delete{
		Objects: []types.ObjectIdentifier{{Key: &key, ETag: new("*")}, {Key: new("absent"), ETag: first.ETag}},
	}})
	require.NoError(t, err)
	require.Equal(t, "NoSuchKey", *deleted.Errors[0].Code)
	marker := deleted.Deleted[0].DeleteMarkerVersionId
	requireCode(t, "NoSuchKey", putIf(new("*"), nil))
	_, err = client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: bucket, Key: &key, VersionId: marker})
	requireCode(t, "MethodNotAllowed", err)

	_, err = client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: &key, VersionId: marker})
	require.NoError(t, err)
	require.Equal(t, "second", readObject(t, client, s3.GetObjectInput{Key: &key}))
	var isLatest []bool
	for pages := s3.NewListObjectVersionsPaginator(client,
		&s3.ListObjectVersionsInput{Bucket: bucket, MaxKeys: new(int32(1))}); pages.HasMorePages(); {
		page, err := pages.NextPage(t.Context())
		require.NoError(t, err)
		isLatest = append(isLatest, *page.Versions[0].IsLatest)
	}
	require.Equal(t, []bool{true, false}, isLatest)
}

func TestInvalidWritesAreRefused(t *testing.T) {
	t.Parallel()
	store := s3simtest.Start(t, s3simtest.Options{})
	for _, testCase := range []struct {
		code   string
		modify func(*s3.PutObjectInput)
	}{
		{"BadDigest", func(input *s3.PutObjectInput) { input.ContentMD5 = new("1B2M2Y8AsgTpgAmY7PhCfg==") }},
		{"BadDigest", func(input *s3.PutObjectInput) { input.ChecksumCRC32C = new("AAAAAA==") }},
		{"KeyTooLongError", func(input *s3.PutObjectInput) { input.Key = new(strings.Repeat("k", 1025)) }},
		{"InvalidURI", func(input *s3.PutObjectInput) { input.Key = new("\xff") }},
		{"MetadataTooLarge", func(input *s3.PutObjectInput) {
			input.Metadata = map[string]string{"a": strings.Repeat("v", 2048)}
		}},
		{"InvalidTag", func(input *s3.PutObjectInput) { input.Tagging = new("a=1&a=2") }},
		{"InvalidStorageClass", func(input *s3.PutObjectInput) { input.StorageClass = "TAPE" }},
		{"NotImplemented", func(input *s3.PutObjectInput) { input.ACL = types.ObjectCannedACLPublicRead }},
		{"NoSuchBucket", func(input *s3.PutObjectInput) { input.Bucket = new("absent") }},
	} {
		input := newPut("key", "body")
		testCase.modify(input)
		_, err := store.S3.PutObject(t.Context(), input)
		requireCode(t, testCase.code, err)
	}
	_, err := store.NewClients(1, control.Credentials{
		AccessKey: store.Root.AccessKey, SecretKey: "wrong",
	}).S3.PutObject(t.Context(), newPut("key", "body"))
	requireCode(t, "SignatureDoesNotMatch", err)
	_, err = store.S3.PutObjectAcl(t.Context(), &s3.PutObjectAclInput{Bucket: bucket, Key: new("key")})
	requireCode(t, "NotImplemented", err)

	listing, err := store.S3.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: bucket})
	require.NoError(t, err)
	require.Empty(t, listing.Versions)
}

func TestCopyKeepsMetadataAndTagsButNotStorageClass(t *testing.T) {
	t.Parallel()
	client := s3simtest.Start(t, s3simtest.Options{}).S3
	for _, size := range []int{100, 9 << 20} {
		body := string(simdata.NewDocument(simdata.Header{}, size))
		input := newPut("a b+c", body)
		input.Metadata, input.ContentType, input.Tagging, input.StorageClass = map[string]string{"claim": "7"}, new("text/x"),
			new("a=1"), types.StorageClassStandardIa
		source, err := client.PutObject(t.Context(), input)
		require.NoError(t, err)
		_, err = client.CopyObject(t.Context(), &s3.CopyObjectInput{
			Bucket: bucket, Key: new("copy"), CopySource: new(*bucket + "/" + objects.EncodeKey(*input.Key)),
		})
		require.NoError(t, err)
		_, err = client.DeleteObject(t.Context(), &s3.DeleteObjectInput{
			Bucket: bucket, Key: input.Key, VersionId: source.VersionId,
		})
		require.NoError(t, err)

		head, err := client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: bucket, Key: new("copy")})
		require.NoError(t, err)
		require.Equal(t, []any{source.ETag, input.Metadata, input.ContentType, int32(1)}, []any{
			head.ETag, head.Metadata, head.ContentType, *head.TagCount,
		})
		require.Empty(t, head.StorageClass)
		require.True(t, body == readObject(t, client, s3.GetObjectInput{Key: new("copy")}))
	}
}

func TestMultipartUploadIsRankedByInitiation(t *testing.T) {
	t.Parallel()
	client, key := s3simtest.Start(t, s3simtest.Options{}).S3, new("key")
	source := string(simdata.NewDocument(simdata.Header{}, 6<<20))
	upload, err := client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key})
	require.NoError(t, err)
	later := putObject(t, client, *key, source)

	first, err := client.UploadPartCopy(t.Context(), &s3.UploadPartCopyInput{
		Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: new(int32(1)), CopySource: new(*bucket + "/key"),
		CopySourceRange: new("bytes=10-6000009"),
	})
	require.NoError(t, err)
	parts := []types.CompletedPart{{PartNumber: new(int32(1)), ETag: first.CopyPartResult.ETag}}
	for _, number := range []int32{2, 3} {
		part, err := client.UploadPart(t.Context(), &s3.UploadPartInput{
			Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: &number, Body: strings.NewReader("tail"),
		})
		require.NoError(t, err)
		parts = append(parts, types.CompletedPart{PartNumber: &number, ETag: part.ETag})
	}
	complete := func(parts []types.CompletedPart, ifMatch *string) (*s3.CompleteMultipartUploadOutput, error) {
		return client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
			Bucket: bucket, Key: key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
			IfMatch: ifMatch,
		})
	}
	_, err = complete(parts, nil)
	requireCode(t, "EntityTooSmall", err)
	_, err = complete(parts[:2], later.ETag)
	requireCode(t, "ConditionalRequestConflict", err)
	completed, err := complete(parts[:2], nil)
	require.NoError(t, err)
	require.Regexp(t, `-2"$`, *completed.ETag)
	require.True(t, source == readObject(t, client, s3.GetObjectInput{Key: key}))
	require.True(t,
		source[10:6000010]+"tail" == readObject(t, client, s3.GetObjectInput{Key: key, VersionId: completed.VersionId}))
}

func TestBaseLayerOfTwoBillionObjects(t *testing.T) {
	t.Parallel()
	layer := simdata.Layer{Count: 2_000_000_000, Seed: 9, SizeDivisor: 64}
	client := s3simtest.Start(t, s3simtest.Options{BaseLayer: layer}).S3
	regions, err := client.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{
		Bucket: bucket, Prefix: new("claims/"), Delimiter: new("/"),
	})
	require.NoError(t, err)
	require.Len(t, regions.CommonPrefixes, 16)

	last := layer.Count - 1
	_, err = client.CopyObject(t.Context(), &s3.CopyObjectInput{
		Bucket: bucket, Key: new("moved"), CopySource: new(*bucket + "/" + layer.GetKey(last) + "?versionId=null"),
	})
	require.NoError(t, err)
	_, err = client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: new(layer.GetKey(last))})
	require.NoError(t, err)
	tail, err := client.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{
		Bucket: bucket, StartAfter: new(layer.GetKey(last - 2)),
	})
	require.NoError(t, err)
	require.Len(t, tail.Contents, 2)
	for offset, key := range []string{layer.GetKey(last - 1), "moved"} {
		require.Equal(t, key, *tail.Contents[offset].Key)
		require.Equal(t, string(layer.GetDocument(last-1+offset)), readObject(t, client, s3.GetObjectInput{Key: &key}))
	}
}

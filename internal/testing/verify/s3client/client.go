// Package s3client is the object client of the checker and of the end-to-end tests: the
// unmodified AWS SDK, with one attempt per call so that a write creates at most one version.
package s3client

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// ErrNotFound reports that a key has no current version.
var ErrNotFound = errors.New("key not found")

// Client accesses the keys below Prefix. Its methods take and return keys without Prefix.
type Client struct {
	SDK    *s3.Client
	Bucket *string
	Prefix string
}

// New returns a client of the bucket of a cluster, limited to prefix within the part that is mounted.
func New(info *devcluster.Info, prefix string) *Client {
	return &Client{Bucket: aws.String(info.Bucket), Prefix: info.Prefix + prefix, SDK: s3.New(s3.Options{
		BaseEndpoint:               aws.String(info.S3Endpoint),
		Region:                     info.Region,
		UsePathStyle:               true,
		Credentials:                credentials.NewStaticCredentialsProvider(info.AccessKey, info.SecretKey, ""),
		Retryer:                    aws.NopRetryer{},
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	})}
}

// GetFullKey returns key as the SDK expects it.
func (c *Client) GetFullKey(key string) *string { return aws.String(c.Prefix + key) }

// PutObject returns the id of the new version.
func (c *Client) PutObject(ctx context.Context, key string, body []byte, options ...func(*s3.Options)) (string, error) {
	return c.PutWithMetadata(ctx, key, body, nil, options...)
}

// PutMultipart uploads body as one part, and calls beforeCompletion before it completes the upload.
func (c *Client) PutMultipart(ctx context.Context, key string, body []byte, beforeCompletion func()) (string, error) {
	upload, err := c.SDK.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
		Bucket: c.Bucket, Key: c.GetFullKey(key),
	})
	if err != nil {
		return "", err
	}
	part, err := c.SDK.UploadPart(ctx, &s3.UploadPartInput{
		Bucket: c.Bucket, Key: c.GetFullKey(key), UploadId: upload.UploadId, PartNumber: aws.Int32(1),
		Body: bytes.NewReader(body),
	})
	if err != nil {
		return "", err
	}
	beforeCompletion()
	output, err := c.SDK.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: c.Bucket, Key: c.GetFullKey(key), UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{
			Parts: []types.CompletedPart{{ETag: part.ETag, PartNumber: aws.Int32(1)}},
		},
	})
	if err != nil {
		return "", err
	}
	return aws.ToString(output.VersionId), nil
}

// DeleteObject returns the version id of the delete marker.
func (c *Client) DeleteObject(ctx context.Context, key string) (string, error) {
	output, err := c.SDK.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: c.Bucket, Key: c.GetFullKey(key)})
	if err != nil {
		return "", err
	}
	return aws.ToString(output.VersionId), nil
}

// GetObject returns the body of a version, or of the current one if versionID is empty.
func (c *Client) GetObject(ctx context.Context, key, versionID string) ([]byte, error) {
	input := &s3.GetObjectInput{Bucket: c.Bucket, Key: c.GetFullKey(key)}
	if versionID != "" {
		input.VersionId = &versionID
	}
	output, err := c.SDK.GetObject(ctx, input)
	if _, isAbsent := errors.AsType[*types.NoSuchKey](err); isAbsent {
		return nil, fmt.Errorf("get %s: %w", key, ErrNotFound)
	} else if err != nil {
		return nil, err
	}
	defer output.Body.Close()
	return io.ReadAll(output.Body)
}

// Version identifies one version of a key.
type Version struct {
	ID             string
	IsDeleteMarker bool
}

// ListVersions returns the versions of every key, oldest first.
func (c *Client) ListVersions(ctx context.Context) (map[string][]Version, error) {
	versions := map[string][]Version{}
	// The SDK returns versions and delete markers in two lists, which loses their relative order.
	transport := &bodyRecorder{next: c.SDK.Options().HTTPClient}
	paginator := s3.NewListObjectVersionsPaginator(c.SDK, &s3.ListObjectVersionsInput{Bucket: c.Bucket, Prefix: &c.Prefix})
	for paginator.HasMorePages() {
		if _, err := paginator.NextPage(ctx, func(options *s3.Options) { options.HTTPClient = transport }); err != nil {
			return nil, err
		}
		var page struct {
			Elements []struct {
				XMLName   xml.Name
				Key       string
				VersionID string `xml:"VersionId"`
				IsLatest  bool
			} `xml:",any"`
		}
		if err := xml.Unmarshal(transport.lastBody, &page); err != nil {
			return nil, fmt.Errorf("parse version listing: %w", err)
		}
		for _, element := range page.Elements {
			if isDeleteMarker := element.XMLName.Local == "DeleteMarker"; isDeleteMarker || element.XMLName.Local == "Version" {
				key := strings.TrimPrefix(element.Key, c.Prefix)
				index := len(versions[key])
				if element.IsLatest { // SeaweedFS lists versions by the start of their upload, but ranks them by its end.
					index = 0
				}
				versions[key] = slices.Insert(versions[key], index, Version{element.VersionID, isDeleteMarker})
			}
		}
	}
	for _, list := range versions {
		slices.Reverse(list)
	}
	return versions, nil
}

// bodyRecorder is an HTTP client that keeps the body of its last response.
type bodyRecorder struct {
	next     s3.HTTPClient
	lastBody []byte
}

func (r *bodyRecorder) Do(request *http.Request) (*http.Response, error) {
	response, err := r.next.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	r.lastBody, err = io.ReadAll(response.Body)
	response.Body = io.NopCloser(bytes.NewReader(r.lastBody))
	return response, err
}

package s3client

import (
	"bytes"
	"context"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// GetMetadata returns the user metadata of the current version of key.
func (c *Client) GetMetadata(ctx context.Context, key string) (map[string]string, error) {
	output, err := c.SDK.HeadObject(ctx, &s3.HeadObjectInput{Bucket: c.Bucket, Key: c.GetFullKey(key)})
	if err != nil {
		return nil, err
	}
	return output.Metadata, nil
}

// PutWithMetadata is PutObject with user metadata.
func (c *Client) PutWithMetadata(
	ctx context.Context, key string, body []byte, metadata map[string]string, options ...func(*s3.Options),
) (string, error) {
	output, err := c.SDK.PutObject(ctx, &s3.PutObjectInput{
		Bucket: c.Bucket, Key: c.GetFullKey(key), Body: bytes.NewReader(body), Metadata: metadata,
	}, options...)
	if err != nil {
		return "", err
	}
	return aws.ToString(output.VersionId), nil
}

// CopyInPlace replaces the user metadata of key, as a scanner does.
func (c *Client) CopyInPlace(ctx context.Context, key string) error {
	_, err := c.SDK.CopyObject(ctx, &s3.CopyObjectInput{
		Bucket: c.Bucket, Key: c.GetFullKey(key), CopySource: aws.String(*c.Bucket + "/" + *c.GetFullKey(key)),
		MetadataDirective: types.MetadataDirectiveReplace, Metadata: map[string]string{"scanned": "clean"},
	})
	return err
}

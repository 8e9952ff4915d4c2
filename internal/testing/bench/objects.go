package bench

import (
	"context"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

const (
	objectRetryTimeout  = time.Minute
	objectRetryInterval = 50 * time.Millisecond
)

// Objects is a service that uses the bucket directly. Like an AWS SDK, it retries transient failures.
type Objects struct{ *bucket.Client }

// OpenObjects connects to the bucket of a cluster.
func OpenObjects(ctx context.Context, info *devcluster.Info) (Objects, error) {
	if info.S3Endpoint == "" {
		return Objects{}, fmt.Errorf("%s has no s3_endpoint", devcluster.InfoFile)
	}
	client, err := bucket.Open(ctx, bucket.Config{
		Endpoint: info.S3Endpoint, Region: info.Region, Bucket: info.Bucket, Prefix: info.Prefix,
		Credentials: credentials.NewStaticCredentialsProvider(info.AccessKey, info.SecretKey, ""),
	})
	return Objects{client}, err
}

func retryRequest(ctx context.Context, send func() error) (wasRetried bool, err error) {
	for start := time.Now(); ; wasRetried = true {
		if err = send(); err == nil {
			return wasRetried, nil
		}
		code := status.GetCode(err)
		isTransient := code == status.Unavailable || code == status.Overloaded
		if !isTransient || time.Since(start) > objectRetryTimeout || clock.Sleep(ctx, objectRetryInterval) != nil {
			return wasRetried, err
		}
	}
}

// PutObject writes body unconditionally. If wasRetried, an earlier attempt may still take effect.
func (o Objects) PutObject(ctx context.Context, key string, body []byte) (wasRetried bool, err error) {
	return retryRequest(ctx, func() error {
		_, err := o.Put(ctx, key, nil, bucket.Condition{Unconditional: true}, body)
		return err
	})
}

// PutObjectIfAbsent writes body unless key exists.
func (o Objects) PutObjectIfAbsent(ctx context.Context, key string, body []byte) error {
	_, err := retryRequest(ctx, func() error {
		_, err := o.Put(ctx, key, nil, bucket.Condition{}, body)
		return err
	})
	if status.GetCode(err) == status.Stale {
		return nil
	}
	return err
}

// DeleteObject deletes key unconditionally.
func (o Objects) DeleteObject(ctx context.Context, key string) error {
	_, err := retryRequest(ctx, func() error {
		_, err := o.Delete(ctx, key, bucket.Condition{Unconditional: true})
		return err
	})
	return err
}

// GetObject returns the current body of key, or an error that wraps fs.ErrNotExist.
func (o Objects) GetObject(ctx context.Context, key string) (body []byte, err error) {
	_, err = retryRequest(ctx, func() (err error) {
		_, body, err = o.Get(ctx, key, "")
		return err
	})
	if status.GetCode(err) == status.NotFound {
		return nil, fmt.Errorf("GET %s: %w", key, fs.ErrNotExist)
	}
	return body, err
}

// VisitObjects calls visit, in key order and until it fails, for each current object that query selects.
func (o Objects) VisitObjects(ctx context.Context, query bucket.ListRequest, visit func(*bucket.Object) error) error {
	for {
		var page *bucket.Page
		_, err := retryRequest(ctx, func() (err error) {
			page, err = o.List(ctx, query)
			return err
		})
		for index := 0; err == nil && index < len(page.Versions); index++ {
			err = visit(&page.Versions[index].Object)
		}
		if err != nil || !page.IsTruncated {
			return err
		}
		query.ContinuationToken = page.NextContinuationToken
	}
}

// ListKeys returns the keys that start with prefix, without it and without directory markers, in byte order.
func (o Objects) ListKeys(ctx context.Context, prefix string) (suffixes []string, err error) {
	err = o.VisitObjects(ctx, bucket.ListRequest{Prefix: prefix}, func(object *bucket.Object) error {
		if !strings.HasSuffix(object.Key, "/") {
			suffixes = append(suffixes, strings.TrimPrefix(object.Key, prefix))
		}
		return nil
	})
	return suffixes, err
}

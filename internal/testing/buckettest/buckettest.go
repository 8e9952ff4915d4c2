// Package buckettest gives a test a versioned bucket: the simulator's, or that of an external store.
package buckettest

import (
	"cmp"
	"crypto/rand"
	"os"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/s3simtest"
)

// MakeSimulatorConfig returns the configuration of a client of store, with its change feed.
func MakeSimulatorConfig(store *s3simtest.Store) bucket.Config {
	return bucket.Config{
		Endpoint: store.Endpoint, QueueURL: store.QueueURL, Region: s3simtest.Region, Bucket: s3simtest.Bucket,
		Prefix:      "served/",
		Credentials: credentials.NewStaticCredentialsProvider(store.Root.AccessKey, store.Root.SecretKey, ""),
	}
}

// Open returns a probed client of an empty prefix. If TEST_S3_ENDPOINT is set, that is a random prefix
// of TEST_S3_BUCKET, which is not cleaned up.
func Open(t testing.TB) *bucket.Client {
	endpoint := os.Getenv("TEST_S3_ENDPOINT")
	if endpoint == "" {
		return OpenConfig(t, MakeSimulatorConfig(s3simtest.Start(t, s3simtest.Options{})))
	}
	return OpenConfig(t, bucket.Config{
		Endpoint: endpoint, Region: cmp.Or(os.Getenv("TEST_S3_REGION"), s3simtest.Region),
		Bucket: os.Getenv("TEST_S3_BUCKET"), Prefix: rand.Text(),
		Credentials: credentials.NewStaticCredentialsProvider(os.Getenv("TEST_S3_ACCESS_KEY"),
			os.Getenv("TEST_S3_SECRET_KEY"), ""),
	})
}

// OpenConfig returns a probed client for config.
func OpenConfig(t testing.TB, config bucket.Config) *bucket.Client {
	client, err := bucket.Open(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	require.NoError(t, client.Probe(t.Context()))
	return client
}

// Package buckettest gives a test a versioned bucket: the simulator's, or that of an external store.
package buckettest

import (
	"crypto/rand"
	"net/url"
	"os"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/s3simtest"
)

// ExternalStoreVariable names the environment variable that replaces the simulator. Its value has the
// form http://ACCESS_KEY:SECRET_KEY@HOST:PORT/BUCKET. Tests write under a random prefix and do not clean up.
const ExternalStoreVariable = "DUPLEXFS_TEST_BUCKET_URL"

// MakeSimulatorConfig returns the configuration of a client of store, with its change feed.
func MakeSimulatorConfig(store *s3simtest.Store) bucket.Config {
	return bucket.Config{
		Endpoint: store.Endpoint, QueueURL: store.QueueURL, Region: s3simtest.Region, Bucket: s3simtest.Bucket, Prefix: "served/",
		Credentials: credentials.NewStaticCredentialsProvider(store.Root.AccessKey, store.Root.SecretKey, ""),
	}
}

// GetExternalConfig returns a new prefix of the external store, if one is configured.
func GetExternalConfig(t testing.TB) (config bucket.Config, isConfigured bool) {
	value := os.Getenv(ExternalStoreVariable)
	if value == "" {
		return config, false
	}
	address, err := url.Parse(value)
	require.NoError(t, err, ExternalStoreVariable)
	secretKey, _ := address.User.Password()
	return bucket.Config{
		Endpoint: address.Scheme + "://" + address.Host, Region: s3simtest.Region, Bucket: strings.Trim(address.Path, "/"), Prefix: rand.Text() + "/",
		Credentials: credentials.NewStaticCredentialsProvider(address.User.Username(), secretKey, ""),
	}, true
}

// Open returns a probed client of an empty prefix.
func Open(t testing.TB) *bucket.Client {
	config, isExternal := GetExternalConfig(t)
	if !isExternal {
		config = MakeSimulatorConfig(s3simtest.Start(t, s3simtest.Options{}))
	}
	return OpenConfig(t, config)
}

// OpenConfig returns a probed client for config.
func OpenConfig(t testing.TB, config bucket.Config) *bucket.Client {
	client, err := bucket.Open(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	require.NoError(t, client.Probe(t.Context()))
	return client
}

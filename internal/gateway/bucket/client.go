package bucket

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/spf13/pflag"

	"duplexfs.dev/duplexfs/internal/api/keymap"
)

// ReservedPrefix holds the gateway's probe and canary objects. It is never imported.
const ReservedPrefix = keymap.ReservedPrefix

// Config selects a bucket and its change feeds.
type Config struct {
	// Endpoint is the URL of an S3-compatible store, which is addressed in path style. Empty selects Amazon S3.
	Endpoint string
	Region   string
	Bucket   string
	// Prefix is the part of the bucket that the gateway serves. A missing final slash is added.
	Prefix string
	// QueueURL names an SQS queue with the bucket's events. Its host is the SQS endpoint.
	QueueURL string
	// WebhookListen is the address on which events are accepted by HTTP POST.
	WebhookListen string
	// WebhookTokenFile holds the bearer token that webhook requests must carry.
	WebhookTokenFile string
	// RequireProbe makes every write fail with status.Unavailable until Probe has succeeded.
	RequireProbe bool
	// CapabilitiesPath, if not empty, is the file that keeps the result of Probe for the next start.
	CapabilitiesPath string
	// UnknownMarkerMode is the mode of an object client's marker on a store that drops its metadata. 0 means 0700.
	UnknownMarkerMode uint32
	// Credentials replaces the standard AWS configuration.
	Credentials aws.CredentialsProvider
	Encryption  Encryption

	aws awsSettings
}

// AddFlags binds config to flags.
func AddFlags(flags *pflag.FlagSet, config *Config) {
	flags.StringVar(&config.Endpoint, "s3-endpoint", "", "`URL` of an S3-compatible store (default Amazon S3)")
	flags.StringVar(&config.Region, "region", "", "region of the bucket (default from the AWS configuration)")
	flags.StringVar(&config.Bucket, "bucket", "", "`name` of the bucket, which must have versioning enabled")
	flags.StringVar(&config.Prefix, "prefix", "", "serve only the keys under this `prefix`")
	flags.StringVar(&config.Encryption.Method, "sse", "",
		"server-side encryption `method` to request: AES256, aws:kms or aws:kms:dsse (default the bucket's)")
	flags.StringVar(&config.Encryption.KMSKeyID, "sse-kms-key-id", "", "`id` of the KMS key for objects that have none")
	flags.Var(markerModeFlag{&config.UnknownMarkerMode}, "unknown-marker-mode",
		"octal mode of a directory whose marker an object client wrote to SeaweedFS, which drops the stated one")
	flags.StringVar(&config.QueueURL, "queue-url", "", "`URL` of the SQS queue that receives the bucket's events")
	flags.StringVar(&config.WebhookListen, "webhook-listen", "",
		"`address` on which to accept the bucket's events by HTTP POST")
	flags.StringVar(&config.WebhookTokenFile, "webhook-token-file", "", "`file` with the bearer token of the webhook")
}

// Client is a connection pool to one bucket. It is safe for concurrent use.
type Client struct {
	config       Config
	store        *endpoint
	queue        *endpoint // nil without Config.QueueURL
	webhookToken string
	// bucketPath is "/name" in path style and "" in virtual-hosted style.
	bucketPath string
	// capabilities is nil while a required probe is outstanding.
	capabilities atomic.Pointer[Capabilities]
	records      permissionRecords
	// previousCapabilities is nil unless an earlier process has probed the bucket.
	previousCapabilities *Capabilities
	// defaultKMSKey is that of a write that inherits none. It is nil before the probe.
	defaultKMSKey atomic.Pointer[string]
	isUnversioned atomic.Bool
	// namesDeleteMarkers means that a response to HEAD has had the id of a delete marker.
	namesDeleteMarkers atomic.Bool
	isQueuePaused      atomic.Bool
	awaitFeedTurn      func(context.Context) error
	hasObjectLock      atomic.Bool
	// ownership is nil unless SetOwnership has been called.
	ownership atomic.Pointer[Ownership]
}

// Open validates config and resolves the credential chain. It sends no request to the store.
func Open(ctx context.Context, config Config) (*Client, error) {
	if config.Bucket == "" || strings.Contains(config.Bucket, "/") {
		return nil, fmt.Errorf("--bucket is %q, expected a bucket name", config.Bucket)
	}
	if !utf8.ValidString(config.Prefix) {
		return nil, fmt.Errorf("--prefix %q is not valid UTF-8", config.Prefix)
	}
	if config.Prefix != "" && !strings.HasSuffix(config.Prefix, "/") {
		config.Prefix += "/"
	}
	if err := config.Encryption.validate(); err != nil {
		return nil, err
	}
	if config.Credentials == nil {
		if err := config.loadAWSSettings(ctx); err != nil {
			return nil, err
		}
	}
	if config.Region == "" {
		return nil, errors.New("no region: set --region or AWS_REGION")
	}
	bucketURL, err := resolveBucketURL(ctx, config)
	if err != nil {
		return nil, err
	}
	client := &Client{
		config: config, bucketPath: strings.TrimSuffix(bucketURL.Path, "/"), previousCapabilities: loadCapabilities(&config),
	}
	if client.store, err = newEndpoint(bucketURL, "s3", config); err != nil {
		return nil, err
	}
	if !config.RequireProbe {
		client.capabilities.Store(&allCapabilities)
	}
	if config.QueueURL != "" {
		queueURL, err := parseHTTPURL("--queue-url", config.QueueURL)
		if err != nil {
			return nil, err
		}
		queueConfig := config
		queueConfig.Region = getQueueRegion(queueURL.Hostname(), config.Region)
		if client.queue, err = newEndpoint(queueURL, "sqs", queueConfig); err != nil {
			return nil, err
		}
	}
	if config.WebhookListen != "" {
		if client.webhookToken, err = readWebhookToken(config.WebhookTokenFile); err != nil {
			return nil, err
		}
	}
	return client, nil
}

func parseHTTPURL(flagName, value string) (*url.URL, error) {
	parsed, err := url.Parse(value)
	if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return nil, fmt.Errorf("%s is %q, expected an http:// or https:// URL", flagName, value)
	}
	return parsed, nil
}

// GetPrefix returns the served prefix: "" or "a/b/".
func (c *Client) GetPrefix() string { return c.config.Prefix }

// MaxContactAge is the age of GetLastContact at which a gateway stops accepting changes.
const MaxContactAge = 5 * time.Second

// GetLastContact returns the clock.Now() at the start of the last request that showed the store to be serving,
// but no later than that of the last read of the ownership record. It is 0 if there was none or writes are
// refused; see GetCapabilities.
func (c *Client) GetLastContact() time.Duration {
	if _, err := c.GetCapabilities(); err != nil {
		return 0
	}
	return min(time.Duration(c.store.lastContact.Load()), c.GetOwnership().ReadTime)
}

// Close closes the idle connections.
func (c *Client) Close() {
	c.store.pool.closeIdle()
	if c.queue != nil {
		c.queue.pool.closeIdle()
	}
}

// newRequest returns a request for the object at key.
func (c *Client) newRequest(operation *operation, key string) *request {
	return &request{
		operation: operation, subject: key, path: c.bucketPath + "/" + c.config.Prefix + key,
		refusal: c.checkLiteralKey(operation, key),
	}
}

// newBucketRequest returns a request for the bucket itself.
func (c *Client) newBucketRequest(operation *operation, subject string) *request {
	if c.bucketPath == "" {
		return &request{operation: operation, subject: subject, path: "/"}
	}
	return &request{operation: operation, subject: subject, path: c.bucketPath}
}

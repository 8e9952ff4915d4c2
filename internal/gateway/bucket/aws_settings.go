package bucket

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	awsconfig "github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// awsSettings holds the parts of the standard AWS configuration that have no flag.
type awsSettings struct {
	useFIPS, useDualStack bool
	// transport supplies the certificate authorities and the proxy. It sends no request, and may be nil.
	transport *http.Transport
}

// loadAWSSettings completes c from the environment and the shared AWS files.
func (c *Config) loadAWSSettings(ctx context.Context) error {
	region := c.Region
	load := func(ctx context.Context) (aws.Config, error) {
		return awsconfig.LoadDefaultConfig(ctx, awsconfig.WithRegion(region),
			awsconfig.WithHTTPClient(awshttp.NewBuildableClient()))
	}
	loaded, err := load(ctx)
	if err != nil {
		return fmt.Errorf("load the AWS configuration: %w", err)
	}
	options := s3.NewFromConfig(loaded).Options()
	c.Region, c.Endpoint = loaded.Region, cmp.Or(c.Endpoint, aws.ToString(options.BaseEndpoint))
	c.aws.useFIPS = options.EndpointOptions.UseFIPSEndpoint == aws.FIPSEndpointStateEnabled
	c.aws.useDualStack = options.EndpointOptions.UseDualStackEndpoint == aws.DualStackEndpointStateEnabled
	if client, isBuildable := loaded.HTTPClient.(*awshttp.BuildableClient); isBuildable {
		c.aws.transport = client.GetTransport()
	}
	// Each refresh loads the chain again, because the SDK reads a credentials file only once.
	c.Credentials = newCredentialsCache(func(ctx context.Context) (aws.Credentials, error) {
		loaded, err := load(ctx)
		if err != nil {
			return aws.Credentials{}, err
		}
		return loaded.Credentials.Retrieve(ctx)
	})
	return nil
}

func resolveBucketURL(ctx context.Context, config Config) (*url.URL, error) {
	if config.Endpoint != "" {
		base, err := parseHTTPURL("--s3-endpoint", config.Endpoint)
		if err != nil {
			return nil, err
		}
		base.Path = strings.TrimSuffix(base.Path, "/") + "/" + config.Bucket
		return base, nil
	}
	resolved, err := s3.NewDefaultEndpointResolverV2().ResolveEndpoint(ctx, s3.EndpointParameters{
		Bucket: &config.Bucket, Region: &config.Region, UseFIPS: &config.aws.useFIPS, UseDualStack: &config.aws.useDualStack,
	})
	if err != nil {
		return nil, fmt.Errorf("resolve the endpoint of bucket %q in region %q: %w", config.Bucket, config.Region, err)
	}
	return &resolved.URI, nil
}

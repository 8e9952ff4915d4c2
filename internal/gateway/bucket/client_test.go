package bucket

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const testTimeout = time.Minute

func makeTestConfig(endpoint string) Config {
	return Config{
		Endpoint: endpoint, QueueURL: endpoint + "/1/events", Region: "us-east-1", Bucket: "claims", Prefix: "served",
		Credentials: credentials.NewStaticCredentialsProvider("key", "secret", ""),
	}
}

// openMockClient returns a client whose store and queue are handler.
func openMockClient(t testing.TB, handler http.HandlerFunc) (*Client, *httptest.Server) {
	server := httptest.NewServer(addRequestID(handler))
	t.Cleanup(server.Close)
	client, err := Open(t.Context(), makeTestConfig(server.URL))
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client, server
}

// addRequestID gives each response of handler the header that a store sends.
func addRequestID(handler http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("X-Amz-Request-Id", "1")
		handler(writer, request)
	}
}

// setObjectHeaders describes an empty object, as the response to a HEAD does.
func setObjectHeaders(writer http.ResponseWriter) {
	writer.Header().Set("ETag", `"1"`)
	writer.Header().Set("Content-Length", "0")
	writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
}

func writeError(writer http.ResponseWriter, httpStatus int, code, message string) {
	writer.WriteHeader(httpStatus)
	if code != "" {
		fmt.Fprintf(writer, "\n  <Error><Code>%s</Code><Message>%s</Message></Error>", code, message)
	}
}

func TestOpenRejectsBadConfiguration(t *testing.T) {
	for expected, change := range map[string]func(*Config){
		"--bucket":             func(config *Config) { config.Bucket = "s3://claims" },
		"--prefix":             func(config *Config) { config.Prefix = "\xff" },
		"--region":             func(config *Config) { config.Region = "" },
		"--s3-endpoint":        func(config *Config) { config.Endpoint = "store.test:9000" },
		"--queue-url":          func(config *Config) { config.QueueURL = "events" },
		"--webhook-token-file": func(config *Config) { config.WebhookListen = "127.0.0.1:0" },
	} {
		config := makeTestConfig("http://store.test")
		change(&config)
		_, err := Open(t.Context(), config)
		require.ErrorContains(t, err, expected)
	}
}

func TestResolveAmazonEndpoint(t *testing.T) {
	for bucketName, expected := range map[string]string{
		"claims":     "https://claims.s3.eu-west-1.amazonaws.com",
		"claims.old": "https://s3.eu-west-1.amazonaws.com/claims.old",
	} {
		resolved, err := resolveBucketURL(t.Context(), Config{Bucket: bucketName, Region: "eu-west-1"})
		require.NoError(t, err)
		require.Equal(t, expected, resolved.String())
	}
}

func TestCredentialChainReadsProfile(t *testing.T) {
	headers := make(chan http.Header, 1)
	_, server := openMockClient(t, func(writer http.ResponseWriter, request *http.Request) {
		setObjectHeaders(writer)
		headers <- request.Header
	})
	path := writeTestFile(t,
		"[profile gateway]\nregion = eu-west-3\naws_access_key_id = PROFILEKEY\naws_secret_access_key = "+
			"s\naws_session_token = session\n")
	for name, value := range map[string]string{
		"AWS_CONFIG_FILE": path, "AWS_SHARED_CREDENTIALS_FILE": path + ".absent", "AWS_PROFILE": "gateway",
		"AWS_EC2_METADATA_DISABLED": "true",
		"AWS_ACCESS_KEY_ID":         "", "AWS_SECRET_ACCESS_KEY": "", "AWS_WEB_IDENTITY_TOKEN_FILE": "", "AWS_REGION": "",
		"AWS_DEFAULT_REGION": "",
	} {
		t.Setenv(name, value)
	}
	client, err := Open(t.Context(), Config{Endpoint: server.URL, Bucket: "claims"})
	require.NoError(t, err)
	_, err = client.Head(t.Context(), "a", "")
	require.NoError(t, err)
	header := <-headers
	require.Regexp(t, `Credential=PROFILEKEY/\d+/eu-west-3/s3/`, header.Get("Authorization"))
	require.Equal(t, "session", header.Get("X-Amz-Security-Token"))
}

func TestWriteErrorsAreClassifiedAndNotRetried(t *testing.T) {
	for _, test := range []struct {
		httpStatus           int
		serviceCode, message string
		expected             status.Code
		isUnknown            bool
	}{
		{412, "PreconditionFailed", "", status.Stale, false},
		{409, "ConditionalRequestConflict", "", status.Stale, false},
		{404, "NoSuchKey", "", status.Stale, false},
		{404, "NoSuchVersion", "", status.DataLoss, false},
		{404, "NoSuchBucket", "", status.InvalidArgument, false},
		{403, "InvalidObjectState", "", status.Archived, false},
		{403, "AccessDenied", "Access Denied", status.PermissionDenied, false},
		{403, "AccessDenied", "Request has expired", status.Unavailable, false},
		{503, "SlowDown", "", status.Overloaded, false},
		{500, "InternalError", "", status.Unavailable, true},
		{200, "InternalError", "", status.Unavailable, true},
		{200, "PreconditionFailed", "", status.Stale, false},
		{200, "", "", status.Unavailable, true},
		{504, "", "", status.Unavailable, true},
		{404, "", "", status.Unavailable, true},
		{302, "", "", status.Unavailable, true},
		{307, "TemporaryRedirect", "", status.Unavailable, false},
	} {
		var requestCount atomic.Int32
		client, _ := openMockClient(t, func(writer http.ResponseWriter, _ *http.Request) {
			requestCount.Add(1)
			writeError(writer, test.httpStatus, test.serviceCode, test.message)
		})
		_, err := client.Copy(t.Context(), "b", &model.ObjectRef{Key: "a", Version: "1"}, nil, Condition{})
		require.Equal(t, test.expected, status.GetCode(err), "%+v", test)
		require.Equal(t, test.isUnknown, IsOutcomeUnknown(err), "%+v", test)
		require.EqualValues(t, 1, requestCount.Load())
	}
}

func TestReadIsRetried(t *testing.T) {
	var requestCount atomic.Int32
	client, _ := openMockClient(t, func(writer http.ResponseWriter, _ *http.Request) {
		switch requestCount.Add(1) {
		case 1:
			writeError(writer, http.StatusServiceUnavailable, "SlowDown", "")
		case 2:
			fmt.Fprint(writer, "the store ignored the range")
		default:
			fmt.Fprint(writer, "data")
		}
	})
	data := make([]byte, 4)
	require.NoError(t, client.ReadRange(t.Context(), &model.ObjectRef{Key: "a", Version: "1", Size: 27}, 3, data))
	require.Equal(t, "data", string(data))
}

func TestCancelledWriteHasUnknownOutcomeOnlyIfSent(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	client, _ := openMockClient(t, func(_ http.ResponseWriter, request *http.Request) {
		cancel()
		<-request.Context().Done()
	})
	for _, wasSent := range []bool{true, false} {
		_, err := client.Put(ctx, "a", nil, Condition{})
		require.Equal(t, wasSent, IsOutcomeUnknown(err))
		require.ErrorIs(t, err, context.Canceled)
	}
}

func TestClosedIdleConnectionIsNotUsed(t *testing.T) {
	client, server := openMockClient(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("ETag", `"1"`)
	})
	_, err := client.Put(t.Context(), "a", nil, Condition{})
	require.NoError(t, err)
	server.CloseClientConnections()
	require.Eventually(t, func() bool { return !client.store.pool.idle[0].isOpen() }, testTimeout, time.Millisecond)
	_, err = client.Put(t.Context(), "a", nil, Condition{})
	require.NoError(t, err)
}

func TestSignatureExpiresRelativeToIssueTimeOnTheStoresClock(t *testing.T) {
	storeTime := time.Date(2031, 5, 1, 12, 0, 0, 0, time.UTC)
	timestamps := make(chan string, 2)
	client, _ := openMockClient(t, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Date", storeTime.Format(http.TimeFormat))
		timestamps <- request.URL.Query().Get("X-Amz-Date")
	})
	issuedAt := clock.Now() - time.Hour
	var timestamp string
	for range 2 {
		_, err := client.Delete(t.Context(), "a", Condition{ETag: `"1"`, IssuedAt: issuedAt})
		require.NoError(t, err)
		timestamp = <-timestamps
	}
	signingTime, err := time.Parse("20060102T150405Z", timestamp)
	require.NoError(t, err)
	require.WithinRange(t, signingTime, storeTime.Add(-time.Hour-testTimeout), storeTime.Add(-time.Hour))
}

func TestHeadRecoversFromClockSkew(t *testing.T) {
	client, _ := openMockClient(t, func(writer http.ResponseWriter, request *http.Request) {
		setObjectHeaders(writer)
		writer.Header().Set("Date", "Tue, 01 May 2001 12:00:00 GMT")
		if request.Header.Get("X-Amz-Date")[:8] != "20010501" {
			writer.WriteHeader(http.StatusForbidden)
		}
	})
	_, err := client.Head(t.Context(), "a", "")
	require.NoError(t, err)
}

func TestLineBreakInMetadataIsRefused(t *testing.T) {
	client, _ := openMockClient(t, func(http.ResponseWriter, *http.Request) { t.Error("the request was sent") })
	_, err := client.Put(t.Context(), "a", &Metadata{ContentType: "text/plain\r\nx: y"}, Condition{})
	require.Equal(t, status.InvalidArgument, status.GetCode(err))
}

func TestProbeRefusesUnsafeBuckets(t *testing.T) {
	for versioning, expected := range map[string]string{
		"Suspended": "versioning status", "": "versioning status", "Enabled": "If-Match",
	} {
		client, _ := openMockClient(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("ETag", `"1"`)
			fmt.Fprintf(writer, "<VersioningConfiguration><Status>%s</Status></VersioningConfiguration>", versioning)
		})
		err := client.Probe(t.Context())
		require.Equal(t, status.Unsupported, status.GetCode(err))
		require.ErrorContains(t, err, expected)
	}
}

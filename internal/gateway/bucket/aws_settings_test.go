package bucket

import (
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const profileFormat = "[default]\nregion = us-east-1\naws_access_key_id = key\naws_secret_access_key = " +
	"secret\naws_session_token = %s\n"

// useProfile makes profile the only source of AWS settings, and returns its path.
func useProfile(t *testing.T, profile string) string {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	path := writeTestFile(t, profile)
	t.Setenv("AWS_CONFIG_FILE", path)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path+".absent")
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	return path
}

func TestFIPSEndpointIsResolved(t *testing.T) {
	useProfile(t, fmt.Sprintf(profileFormat, "token")+"use_fips_endpoint = true\n")
	config := Config{Bucket: "claims"}
	require.NoError(t, config.loadAWSSettings(t.Context()))
	resolved, err := resolveBucketURL(t.Context(), config)
	require.NoError(t, err)
	require.Equal(t, "claims.s3-fips.us-east-1.amazonaws.com", resolved.Host)
}

func TestServiceEndpointIsReachedWithCABundleThroughProxy(t *testing.T) {
	server := httptest.NewTLSServer(addRequestID(func(writer http.ResponseWriter, _ *http.Request) {
		setObjectHeaders(writer)
	}))
	defer server.Close()
	var tunnelCount atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		assert.Equal(t, "CONNECT "+server.Listener.Addr().String()+" Basic YTpi",
			request.Method+" "+request.Host+" "+request.Header.Get("Proxy-Authorization"))
		tunnelCount.Add(1)
		upstream, err := net.Dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		defer upstream.Close()
		downstream, _, err := http.NewResponseController(writer).Hijack()
		require.NoError(t, err)
		defer downstream.Close()
		fmt.Fprint(downstream, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(downstream, upstream) }()
		_, _ = io.Copy(upstream, downstream)
	}))
	defer proxy.Close()
	useProfile(t, fmt.Sprintf(profileFormat, "token"))
	t.Setenv("AWS_ENDPOINT_URL_S3", server.URL)
	t.Setenv("AWS_CA_BUNDLE",
		writeTestFile(t, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))))

	client, err := Open(t.Context(), Config{Bucket: "claims"})
	require.NoError(t, err)
	defer client.Close()
	require.Equal(t, server.Listener.Addr().String(), client.store.pool.address.Host)
	// HTTPS_PROXY never applies to a loopback address.
	client.store.pool.proxy = &url.URL{
		Scheme: "http", Host: proxy.Listener.Addr().String(), User: url.UserPassword("a", "b"),
	}
	for range 2 {
		_, err = client.Head(t.Context(), "a", "")
		require.NoError(t, err)
	}
	require.EqualValues(t, 1, tunnelCount.Load())
}

func TestExpiredCredentialsAreReloadedAndHeadIsRetried(t *testing.T) {
	path := useProfile(t, fmt.Sprintf(profileFormat, "expired"))
	_, server := openMockClient(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("X-Amz-Security-Token") == "expired" {
			assert.NoError(t, os.WriteFile(path, fmt.Appendf(nil, profileFormat, "current"), 0o600))
			writeError(writer, http.StatusBadRequest, "ExpiredToken", "")
			return
		}
		if request.Method == http.MethodHead {
			setObjectHeaders(writer)
		}
		writer.Header().Set("Content-Type", "application/pdf")
		fmt.Fprint(writer, "<ListVersionsResult><IsTruncated>false</IsTruncated></ListVersionsResult>")
	})
	client, err := Open(t.Context(), Config{Endpoint: server.URL, Bucket: "claims"})
	require.NoError(t, err)
	object, err := client.Head(t.Context(), "a", "")
	require.NoError(t, err)
	require.Equal(t, "application/pdf", object.Metadata.ContentType)
}

func TestCredentialsAreRefreshedBeforeExpiry(t *testing.T) {
	expiry := time.Now().Add(time.Hour).UTC().Truncate(time.Second)
	document := fmt.Sprintf(`{"Version": 1, "AccessKeyId": "key", "SecretAccessKey": "secret", "Expiration": %q}`,
		expiry.Format(time.RFC3339))
	useProfile(t, "[default]\nregion = us-east-1\ncredential_process = cat "+writeTestFile(t, document)+"\n")
	var config Config
	require.NoError(t, config.loadAWSSettings(t.Context()))
	credentials, err := config.Credentials.Retrieve(t.Context())
	require.NoError(t, err)
	require.WithinDuration(t, expiry.Add(-credentialRefreshWindow), credentials.Expires, 0)
}

func TestSlowListingCompletes(t *testing.T) {
	t.Parallel()
	client, _ := openMockClient(t, func(writer http.ResponseWriter, request *http.Request) {
		select {
		case <-time.After(retriedTimeout<<(maxAttemptCount-1) + time.Second):
			fmt.Fprint(writer,
				"<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>served/a</Key></Contents></ListBucketResult>")
		case <-request.Context().Done():
		}
	})
	page, err := client.List(t.Context(), ListRequest{})
	require.NoError(t, err)
	require.Len(t, page.Versions, 1)
}

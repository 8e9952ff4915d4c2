package sigv4

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/smithy-go/encoding/httpbinding"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/http1"
	"duplexfs.dev/duplexfs/internal/s3sim/s3error"
)

// The secret key, the time and the signatures are those of the examples in the S3 API reference.
const exampleSecretKey = "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"

var exampleTime = time.Date(2013, time.May, 24, 0, 0, 0, 0, time.UTC)

func verifyAndRead(original *http.Request, body string, now time.Time) ([]byte, error) {
	request := &http1.Request{Method: original.Method, Path: original.URL.Path}
	request.Header.Set("Host", original.Host)
	for name, values := range original.Header {
		request.Header.Set(name, strings.Join(values, ","))
	}
	query, _ := http1.ParseQuery(original.URL.RawQuery)
	verifier := NewVerifier("us-east-1", func(accessKey string) (string, bool) {
		return exampleSecretKey, accessKey == "EXAMPLE"
	})
	signature, err := verifier.Verify(request, query, "s3", "", now)
	if err != nil {
		return nil, err
	}
	decoded, err := signature.OpenBody(request, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(decoded)
}

func formatExampleFrames(signatures ...any) string {
	return fmt.Sprintf("10000;chunk-signature=%s\r\n"+strings.Repeat("a", 65536)+"\r\n400;chunk-signature=%s\r\n"+
		strings.Repeat("a", 1024)+"\r\n0;chunk-signature=%s\r\n", signatures...)
}

func TestSignedChunkedExamples(t *testing.T) {
	for name, example := range map[string]struct {
		header                         http.Header
		signedHeaders, signature, body string
		corruptions                    []string
	}{
		"without trailer": {
			http.Header{"X-Amz-Content-Sha256": {streamingSigned}, "Content-Length": {"66824"}},
			"content-encoding;content-length;host;x-amz-content-sha256;x-amz-date;x-amz-decoded-content-length;" +
				"x-amz-storage-class",
			"4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9",
			formatExampleFrames("ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648",
				"0055627c9e194cb4542bae2aa5492e3c1575bbb81b612b7d234b86a503ef5497",
				"b6c6ea8a5354eaf15b3cb7646744f4275b71ea724fed81ceb9323e279d449df9") + "\r\n",
			[]string{"aaaa"},
		},
		"with trailer": {
			http.Header{"X-Amz-Content-Sha256": {streamingSignedTrailer}, "X-Amz-Trailer": {"x-amz-checksum-crc32c"}},
			"content-encoding;host;x-amz-content-sha256;x-amz-date;x-amz-decoded-content-length;x-amz-storage-class;" +
				"x-amz-trailer",
			"106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e",
			formatExampleFrames("b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2",
				"1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7",
				"2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992") +
				"x-amz-checksum-crc32c:sOO8/Q==\r\n" +
				"x-amz-trailer-signature:d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n\r\n",
			[]string{"aaaa", "sOO8"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			request := httptest.NewRequest(http.MethodPut, "/examplebucket/chunkObject.txt", nil)
			request.Host, request.Header = "s3.amazonaws.com", example.header
			request.Header.Set("Content-Encoding", "aws-chunked")
			request.Header.Set("X-Amz-Date", "20130524T000000Z")
			request.Header.Set("X-Amz-Decoded-Content-Length", "66560")
			request.Header.Set("X-Amz-Storage-Class", "REDUCED_REDUNDANCY")
			request.Header.Set("Authorization",
				algorithm+" Credential=EXAMPLE/20130524/us-east-1/s3/aws4_request,SignedHeaders="+example.signedHeaders+
					",Signature="+example.signature)

			decoded, err := verifyAndRead(request, example.body, exampleTime)
			require.NoError(t, err)
			require.Equal(t, strings.Repeat("a", 66560), string(decoded))
			_, err = verifyAndRead(request, example.body[:66000], exampleTime)
			require.ErrorContains(t, err, string(s3error.IncompleteBody))
			for _, original := range example.corruptions {
				_, err = verifyAndRead(request, strings.Replace(example.body, original, "bbbb", 1), exampleTime)
				require.ErrorContains(t, err, string(s3error.SignatureDoesNotMatch))
			}
		})
	}
}

func TestPresignedURL(t *testing.T) {
	signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	unsigned := httptest.NewRequest(http.MethodPut, "http://127.0.0.1/bucket/a%20b%2B?X-Amz-Expires=5", nil)
	signedURL, _, err := signer.PresignHTTP(t.Context(), aws.Credentials{
		AccessKeyID: "EXAMPLE", SecretAccessKey: exampleSecretKey,
	}, unsigned, unsignedPayload, "s3", "us-east-1", exampleTime)
	require.NoError(t, err)

	request := httptest.NewRequest(http.MethodPut, signedURL, nil)
	_, err = verifyAndRead(request, "body", exampleTime.Add(5*time.Second))
	require.NoError(t, err)
	_, err = verifyAndRead(request, "body", exampleTime.Add(6*time.Second))
	require.ErrorContains(t, err, "Request has expired")
	request.Header.Set("X-Amz-Meta-Extra", "1")
	_, err = verifyAndRead(request, "body", exampleTime)
	require.ErrorContains(t, err, "x-amz-meta-extra is present but not signed")
	_, err = verifyAndRead(httptest.NewRequest(http.MethodDelete, signedURL, nil), "", exampleTime)
	require.ErrorContains(t, err, string(s3error.SignatureDoesNotMatch))
}

func TestEscapingAgreesWithTheSDK(t *testing.T) {
	for octet := range 256 {
		text := string([]byte{'a', byte(octet)})
		for _, escapesSlash := range []bool{false, true} {
			require.Equal(t, httpbinding.EscapePath(text, escapesSlash), escapeText(text, escapesSlash))
		}
	}
}

func FuzzChunkedBody(f *testing.F) {
	f.Add([]byte("3\r\nabc\r\n0\r\nx-amz-checksum-crc32:NSRBwg==\r\n\r\n"), uint8(2))
	f.Add([]byte("7fffffffffffffff;chunk-signature=\r\n"), uint8(0))
	decode := func(encoded []byte) ([]byte, error) {
		return io.ReadAll(&chunkedReader{source: bufio.NewReader(bytes.NewReader(encoded)), trailer: http.Header{}})
	}
	f.Fuzz(func(t *testing.T, data []byte, frameSize uint8) {
		decoded, _ := decode(data)
		require.LessOrEqual(t, len(decoded), len(data))

		var encoded []byte
		for frame := range slices.Chunk(data, int(frameSize)+1) {
			encoded = fmt.Appendf(encoded, "%x\r\n%s\r\n", len(frame), frame)
		}
		_, err := decode(encoded)
		require.Error(t, err)
		decoded, err = decode(append(encoded, "0\r\n\r\n"...))
		require.NoError(t, err)
		require.Equal(t, string(data), string(decoded))
	})
}

func FuzzAuthorization(f *testing.F) {
	f.Add(algorithm+" Credential=EXAMPLE/20130524/us-east-1/s3/aws4_request, SignedHeaders=host;x-amz-date, Signature=00",
		"20130524T000000Z", "")
	f.Add("", "", "X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Expires=1&X-Amz-Credential=////")
	f.Fuzz(func(t *testing.T, authorization, date, query string) {
		request := httptest.NewRequest(http.MethodGet, "/", nil)
		request.Header = http.Header{
			"Authorization": {authorization}, "X-Amz-Date": {date}, "X-Amz-Content-Sha256": {emptyHash},
		}
		request.URL.RawQuery = query
		_, err := verifyAndRead(request, "", exampleTime)
		require.Error(t, err)
		require.NotEqual(t, s3error.InternalError, s3error.Convert(err).Code)
	})
}

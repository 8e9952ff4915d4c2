package bucket

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestSignatureEqualsTheSDKs(t *testing.T) {
	signingTime := time.Date(2027, 1, 7, 18, 49, 27, 0, time.UTC)
	reference := v4.NewSigner(func(options *v4.SignerOptions) {
		options.DisableURIPathEscaping, options.DisableHeaderHoisting = true, true
	})
	rapid.Check(t, func(t *rapid.T) {
		credentials := aws.Credentials{
			AccessKeyID: "AKID", SecretAccessKey: "secret",
			SessionToken: rapid.SampledFrom([]string{"", "to/ken+="}).Draw(t, "token"),
		}
		input := &request{
			operation: rapid.SampledFrom([]*operation{headObject, putObject, receiveMessage}).Draw(t, "operation"),
			path:      "/bucket/" + rapid.String().Draw(t, "key"),
		}
		input.addQuery("versionId", rapid.String().Draw(t, "version"))
		input.addSubresource("tagging")
		input.addHeader("x-amz-meta-note", rapid.StringMatching(`[ a-z,=/]{0,12}`).Draw(t, "note"))
		service, payloadHash := "s3", unsignedPayload
		if input.operation == receiveMessage {
			service, payloadHash = "sqs", hex.EncodeToString(sha256.New().Sum(nil))
		}
		head := (&signer{host: "store.test:9000", region: "eu-west-1", service: service}).appendHead(nil, input,
			credentials, signingTime)
		actual, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(head)))
		require.NoError(t, err)
		require.Equal(t, input.path, actual.URL.Path)

		expected := actual.Clone(t.Context())
		expected.Header.Del("Authorization")
		if !input.operation.createsVersion {
			require.NoError(t,
				reference.SignHTTP(t.Context(), credentials, expected, payloadHash, service, "eu-west-1", signingTime))
			require.Equal(t, expected.Header.Get("Authorization"), actual.Header.Get("Authorization"))
			return
		}
		query := expected.URL.Query()
		signature := query.Get("X-Amz-Signature")
		require.Len(t, signature, 64)
		query.Del("X-Amz-Signature")
		expected.URL.RawQuery = query.Encode()
		signedURL, _, err := reference.PresignHTTP(t.Context(), credentials, expected, payloadHash, service,
			"eu-west-1", signingTime)
		require.NoError(t, err)
		require.Contains(t, signedURL, signature)
	})
}

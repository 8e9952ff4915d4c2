package bucket

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"
)

// BenchmarkConnections compares connectionPool with http.Transport. Both sign each request and have a
// timeout. The transport sends a URL and a header map that were built once, which favors it.
func BenchmarkConnections(b *testing.B) {
	address, err := url.Parse(startCannedServer(b))
	require.NoError(b, err)
	requestSigner := &signer{host: address.Host, region: "us-east-1", service: "s3"}
	pool := &connectionPool{dialer: dialer{address: address}}
	defer pool.closeIdle()
	transport := &http.Transport{
		MaxIdleConnsPerHost: maxIdleCount, DisableCompression: true, WriteBufferSize: 16 << 10, ReadBufferSize: 16 << 10,
	}
	defer transport.CloseIdleConnections()
	const path = "/claims/north/2027/123456/scan.pdf"
	for _, sent := range []*request{
		{operation: headObject, path: path}, {operation: putObject, path: path, body: [][]byte{make([]byte, 4096)}},
	} {
		signRequest := func(buffer []byte) []byte {
			return requestSigner.appendHead(buffer[:0], sent, aws.Credentials{
				AccessKeyID: "id", SecretAccessKey: "secret",
			}, time.Now())
		}
		template, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(signRequest(nil))))
		require.NoError(b, err)
		template.URL.Scheme, template.URL.Host = address.Scheme, address.Host
		measureRequests(b, sent.operation.method+"/Pool", func(ctx context.Context) error {
			connection, err := pool.acquire(ctx, nil)
			if err != nil {
				return err
			}
			defer pool.release(connection)
			connection.head = signRequest(connection.head)
			_, err = connection.exchange(ctx, sent, writeTimeout, nil)
			return err
		})
		measureRequests(b, sent.operation.method+"/Transport", func(ctx context.Context) error {
			ctx, cancel := context.WithTimeout(ctx, writeTimeout)
			defer cancel()
			signRequest(make([]byte, 512))
			outgoing := template.WithContext(ctx)
			if len(sent.body) > 0 {
				outgoing.Body = io.NopCloser(bytes.NewReader(sent.body[0]))
			}
			response, err := transport.RoundTrip(outgoing)
			if err != nil {
				return err
			}
			return response.Body.Close()
		})
	}
}

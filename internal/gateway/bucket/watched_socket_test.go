package bucket

import (
	"context"
	"crypto/x509"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExchangeOverTLSOutlastsTheWatchDelayButNotItsTimeoutOrContext(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/stalled" {
			<-request.Context().Done()
			return
		}
		time.Sleep(2 * watchDelay)
		_, _ = io.WriteString(writer, "body")
	}))
	defer server.Close()
	address, err := url.Parse(server.URL)
	require.NoError(t, err)
	pool := &connectionPool{dialer: dialer{address: address, roots: x509.NewCertPool()}}
	pool.roots.AddCert(server.Certificate())
	defer pool.closeIdle()
	sendGet := func(ctx context.Context, path string, timeout time.Duration) (*response, error) {
		connection, err := pool.acquire(t.Context(), nil)
		require.NoError(t, err)
		defer pool.release(connection)
		connection.head = []byte("GET " + path + " HTTP/1.1\r\nHost: store\r\n\r\n")
		return connection.exchange(ctx, &request{operation: getObject}, timeout, nil)
	}

	response, err := sendGet(t.Context(), "/slow", time.Hour)
	require.NoError(t, err)
	require.Equal(t, "body", string(response.body))
	require.Len(t, pool.idle, 1)
	_, err = sendGet(t.Context(), "/stalled", 2*watchDelay)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	canceledCtx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = sendGet(canceledCtx, "/stalled", time.Hour)
	require.ErrorIs(t, err, context.Canceled)
	require.Empty(t, pool.idle)
}

func TestWhitespaceExtendsTheTimeoutOfACompletion(t *testing.T) {
	const timeout, spaceInterval = 4 * time.Second, 50 * time.Millisecond
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		for end := time.Now().Add(timeout + 2*spaceInterval); time.Now().Before(end); time.Sleep(spaceInterval) {
			_, _ = io.WriteString(writer, " ")
			_ = http.NewResponseController(writer).Flush()
		}
		_, _ = io.WriteString(writer, "result")
	}))
	defer server.Close()
	address, err := url.Parse(server.URL)
	require.NoError(t, err)
	pool := &connectionPool{dialer: dialer{address: address}}
	defer pool.closeIdle()
	connection, err := pool.acquire(t.Context(), nil)
	require.NoError(t, err)
	defer pool.release(connection)
	connection.head = []byte("POST / HTTP/1.1\r\nHost: store\r\n\r\n")
	response, err := connection.exchange(t.Context(), &request{operation: completeUpload}, timeout, nil)
	require.NoError(t, err)
	require.Contains(t, string(response.body), "result")
}

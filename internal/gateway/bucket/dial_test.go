package bucket

import (
	"io"
	"net"
	"net/url"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClosedConnectionDiscardsItsUnsentBytes(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := (&dialer{address: &url.URL{Host: listener.Addr().String()}}).dial(t.Context())
	require.NoError(t, err)
	server, err := listener.Accept()
	require.NoError(t, err)
	defer server.Close()
	require.NoError(t, client.SetDeadline(time.Now().Add(100*time.Millisecond)))
	_, err = client.Write(make([]byte, 64<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, client.Close())
	_, err = io.Copy(io.Discard, server)
	require.ErrorIs(t, err, syscall.ECONNRESET)
}

package deployment

import (
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJoinedGatewayServesTheWebhookWithTheSameToken(t *testing.T) {
	const token = "0123456789abcdef"
	tokenFile := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenFile, []byte(token), 0o600))
	// The machines of a site share one loopback address, so the first webhook listens on another.
	s := newEmptySite(t)
	reserved, err := s.store.ReserveAddress("webhook")
	require.NoError(t, err)
	_, port, _ := net.SplitHostPort(reserved)
	s.startFirstGateway("--webhook-listen", net.JoinHostPort("127.0.0.2", port), "--webhook-token-file", tokenFile)
	s.waitUntilHealthy()
	require.NoError(t, os.Remove(tokenFile))
	joined, _ := s.addGateway()

	host, _, _ := net.SplitHostPort(joined.address)
	postEvent := func(token string) (httpStatus int) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+net.JoinHostPort(host, port), nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		return response.StatusCode
	}
	configuration, err := os.ReadFile(filepath.Join(joined.directory, "duplexfs.yaml"))
	require.NoError(t, err)
	require.Contains(t, string(configuration), "webhook-listen: "+net.JoinHostPort(host, port))
	require.NotContains(t, string(configuration), token)
	s.waitUntil(func() bool { return postEvent(token) == http.StatusOK })
	require.Equal(t, http.StatusUnauthorized, postEvent("wrong"))
}

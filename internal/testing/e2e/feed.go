package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

func (f *Fixture) GetStoreStatistics() control.Statistics {
	f.T.Helper()
	statistics, err := f.Cluster.StoreAdmin().GetStatistics(f.T.Context())
	require.NoError(f.T, err)
	return statistics
}

// StartRequestCounter returns a function that counts the first gateway's later requests of operation.
func (f *Fixture) StartRequestCounter(operation string) func() int {
	getTotal := func() int { return int(f.GetStoreStatistics().Requests[f.Cluster.Gateways[0].AccessKey][operation]) }
	initialCount := getTotal()
	return func() int { return getTotal() - initialCount }
}

func (f *Fixture) WaitForQueuedEvents(expectedCount int64) {
	f.T.Helper()
	f.WaitUntil(func() error {
		if eventCount := f.GetStoreStatistics().QueuedEvents; eventCount != expectedCount {
			return fmt.Errorf("the queue has %d events, expected %d", eventCount, expectedCount)
		}
		return nil
	})
}

// StartWebhook restarts the first gateway with a webhook and gatewayArguments. postEvent returns once it has handled
// event.
func (f *Fixture) StartWebhook(gatewayArguments ...string) (postEvent func(event string)) {
	const token = "0123456789abcdef"
	t, tokenPath := f.T, filepath.Join(f.T.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenPath, []byte(token), 0o600))
	address, err := f.Cluster.ReserveAddress("webhook")
	require.NoError(t, err)
	gateway := f.Cluster.Gateways[0]
	gateway.Args = slices.Concat(gateway.Args, gatewayArguments, []string{
		"--webhook-listen", address, "--webhook-token-file", tokenPath,
	})
	f.RestartFirstGateway()
	return func(event string) {
		f.WaitUntil(func() error {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+address, strings.NewReader(event))
			require.NoError(t, err)
			request.Header.Set("Authorization", "Bearer "+token)
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				return err
			}
			if response.Body.Close(); response.StatusCode != http.StatusOK {
				return fmt.Errorf("the webhook answered %s", response.Status)
			}
			return nil
		})
	}
}

// KeepDirectoryListed lists the test's directory, and gives it the object "other" so that it never becomes empty.
func (f *Fixture) KeepDirectoryListed() {
	f.ImportObject("other", "body")
	f.WaitForOutput(f.Hosts[0], "ls", "other")
}

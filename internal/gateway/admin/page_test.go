package admin_test

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (f *fixture) fetchPath(path string, prepare func(*http.Request)) (httpStatus int, body string) {
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, "http://"+f.Gateways[0].HTTPAddress+path, nil)
	require.NoError(f.t, err)
	if request.Close = true; prepare != nil {
		prepare(request)
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return response.StatusCode, string(content)
}

func (f *fixture) requireHTTPStatus(expected int, prepare func(*http.Request), paths ...string) {
	f.t.Helper()
	for _, path := range paths {
		actual, body := f.fetchPath(path, prepare)
		require.Equal(f.t, expected, actual, "%s: %s", path, body)
	}
}

func TestAlertsAndDashboardUseExistingMetrics(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallCluster)
	f.createConflict("x") // the counter of conflicts appears with its first label
	rules, err := os.ReadFile("../../../deploy/prometheus/alerts.yml")
	require.NoError(t, err)
	dashboard, err := os.ReadFile("../../../deploy/grafana/dashboard.json")
	require.NoError(t, err)
	require.True(t, json.Valid(dashboard))
	_, metrics := f.fetchPath("/metrics", nil)
	queries := regexp.MustCompile(`_seconds_(count|bucket)\b`).ReplaceAllString(string(dashboard), "_seconds")
	names := regexp.MustCompile(`duplexfs_\w+`).FindAllString(string(rules)+queries, -1)
	require.NotEmpty(t, names)
	// These have a series only after the first error.
	definitions, err := f.runProgram("grep", "-rhoE", `Name: +"duplexfs_\w+_errors_total"`, "../mountserver", "../bucket")
	require.NoError(t, err)
	for _, name := range names {
		if strings.Contains(definitions, `"`+name+`"`) {
			continue
		}
		require.True(t, strings.Contains(metrics, "# TYPE "+name+" "), "the gateway has no metric %s", name)
	}
}

func TestEndpointNeedsTokenOffLoopback(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallCluster)
	f.requireHTTPStatus(http.StatusOK, nil, "/", "/metrics", "/healthz")
	f.requireHTTPStatus(http.StatusForbidden, func(request *http.Request) { request.Host = "site.test" }, "/", "/metrics")

	gateway := f.Gateways[0]
	gateway.Stop()
	arguments := gateway.Args
	gateway.Args = append(arguments, "--http-listen", ":0")
	require.Error(t, gateway.Restart(t.Context()))
	require.Contains(t, gateway.ReadLogTail(5), "--http-token-file is required")

	const token = "0123456789abcdef"
	tokenFile := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenFile, []byte(token+"\n"), 0o600))
	gateway.Args = append(arguments, "--http-token-file", tokenFile)
	require.NoError(t, gateway.Restart(t.Context()))
	f.requireHTTPStatus(http.StatusOK, nil, "/healthz")
	require.Eventually(t, func() bool {
		httpStatus, _ := f.fetchPath("/readyz", nil)
		return httpStatus == http.StatusOK
	}, conditionTimeout, 100*time.Millisecond)
	f.requireHTTPStatus(http.StatusUnauthorized, nil, "/", "/metrics")
	f.requireHTTPStatus(http.StatusUnauthorized, func(request *http.Request) { request.SetBasicAuth("", "wrong") }, "/")
	f.requireHTTPStatus(http.StatusOK, func(request *http.Request) { request.Header.Set("Authorization", "Bearer "+token) }, "/metrics")
	tab := f.openTab("http://operator:" + token + "@" + gateway.HTTPAddress)
	f.holdLock(0, "later", "true")
	tab.waitForContent("locks", "later")
}

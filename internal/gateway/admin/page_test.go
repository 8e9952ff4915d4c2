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

	"duplexfs.dev/duplexfs/internal/testing/admintest"
)

func fetchPath(f *admintest.Fixture, path string, prepare func(*http.Request)) (httpStatus int, body string) {
	request, err := http.NewRequestWithContext(f.T.Context(), http.MethodGet,
		"http://"+f.Gateways[0].HTTPAddress+path, nil)
	require.NoError(f.T, err)
	if request.Close = true; prepare != nil {
		prepare(request)
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.T, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(f.T, err)
	return response.StatusCode, string(content)
}

func requireHTTPStatus(f *admintest.Fixture, expected int, prepare func(*http.Request), paths ...string) {
	f.T.Helper()
	for _, path := range paths {
		actual, body := fetchPath(f, path, prepare)
		require.Equal(f.T, expected, actual, "%s: %s", path, body)
	}
}

func TestAlertsAndDashboardUseExistingMetrics(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	f.CreateConflict("x") // the counter of conflicts appears with its first label
	rules, err := os.ReadFile("../../../deploy/prometheus/alerts.yml")
	require.NoError(t, err)
	dashboard, err := os.ReadFile("../../../deploy/grafana/dashboard.json")
	require.NoError(t, err)
	require.True(t, json.Valid(dashboard))
	_, metrics := fetchPath(f, "/metrics", nil)
	queries := regexp.MustCompile(`_seconds_(count|bucket)\b`).ReplaceAllString(string(dashboard), "_seconds")
	names := regexp.MustCompile(`duplexfs_\w+`).FindAllString(string(rules)+queries, -1)
	require.NotEmpty(t, names)
	// These have a series only after the first error.
	definitions, err := f.RunProgram("grep", "-rhoE", `Name: +"duplexfs_\w+_errors_total"`, "../mountserver", "../bucket")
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
	f := admintest.StartFixture(t, admintest.SmallCluster)
	requireHTTPStatus(f, http.StatusOK, nil, "/", "/metrics", "/healthz")
	requireHTTPStatus(f, http.StatusForbidden, func(request *http.Request) { request.Host = "site.test" }, "/", "/metrics")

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
	requireHTTPStatus(f, http.StatusOK, nil, "/healthz")
	require.Eventually(t, func() bool {
		httpStatus, _ := fetchPath(f, "/readyz", nil)
		return httpStatus == http.StatusOK
	}, admintest.ConditionTimeout, 100*time.Millisecond)
	requireHTTPStatus(f, http.StatusUnauthorized, nil, "/", "/metrics")
	requireHTTPStatus(f, http.StatusUnauthorized, func(request *http.Request) { request.SetBasicAuth("", "wrong") }, "/")
	requireHTTPStatus(f, http.StatusOK, func(request *http.Request) {
		request.Header.Set("Authorization", "Bearer "+token)
	}, "/metrics")
	tab := openTab(f, "http://operator:"+token+"@"+gateway.HTTPAddress)
	f.HoldLock(0, "later", "true")
	tab.waitForContent("locks", "later")
}

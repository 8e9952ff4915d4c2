package test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// storeProxy is a reverse proxy between the gateway and the simulated store. It adds the behaviours of
// load balancers and of other stores. The queue and the test's own client bypass it.
type storeProxy struct {
	store   http.Handler
	handler atomic.Pointer[http.HandlerFunc]
}

// startProxiedCluster returns a cluster of one gateway, whose S3 requests pass through the proxy.
func startProxiedCluster(t *testing.T, gatewayArguments ...string) (*fixture, *storeProxy) {
	// The first process has no feed, because the queue would give events to its last receive after it has ended.
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: append([]string{"--queue-url="}, longLease...)})
	f.runTool("sync", f.directory)
	return f, f.startStoreProxy(gatewayArguments...)
}

// startStoreProxy restarts the first gateway behind a new proxy, with the feed and with gatewayArguments.
func (f *fixture) startStoreProxy(gatewayArguments ...string) *storeProxy {
	t := f.t
	target, err := url.Parse(f.cluster.Info.S3Endpoint)
	require.NoError(t, err)
	proxy := &storeProxy{store: &httputil.ReverseProxy{
		Transport: &http.Transport{DisableCompression: true},
		Rewrite: func(request *httputil.ProxyRequest) { // The signature covers the Host header, so it stays.
			request.Out.URL.Scheme, request.Out.URL.Host = target.Scheme, target.Host
		},
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	}}
	proxy.setHandler(proxy.store.ServeHTTP)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { (*proxy.handler.Load())(writer, request) }))
	t.Cleanup(server.Close)
	gateway := f.cluster.Gateways[0]
	gateway.Args = slices.Concat(gateway.Args, []string{"--s3-endpoint", server.URL, "--queue-url", f.cluster.Info.QueueURL}, gatewayArguments)
	f.restartFirstGateway()
	f.cluster.WaitForBucketProbes(t.Context())
	return proxy
}

func (p *storeProxy) setHandler(handler http.HandlerFunc) { p.handler.Store(&handler) }

func (p *storeProxy) resetHandler() { p.setHandler(p.store.ServeHTTP) }

// waitForRequests waits until count more requests have satisfied isMatch.
func (p *storeProxy) waitForRequests(f *fixture, count int64, isMatch func(*http.Request) bool) {
	f.t.Helper()
	var matchCount atomic.Int64
	previous := *p.handler.Load()
	defer p.setHandler(previous)
	p.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		previous(writer, request)
		if isMatch(request) {
			matchCount.Add(1)
		}
	})
	f.waitUntil(func() error {
		if actual := matchCount.Load(); actual < count {
			return fmt.Errorf("the proxy has answered %d matching requests, expected %d", actual, count)
		}
		return nil
	})
}

// restartFirstGateway also clears that gateway's caches, and starts its scan from the beginning.
func (f *fixture) restartFirstGateway() {
	f.t.Helper()
	f.cluster.Gateways[0].Kill()
	require.NoError(f.t, f.cluster.Gateways[0].Restart(f.t.Context()))
}

// writeStoreError answers as the store itself would.
func writeStoreError(writer http.ResponseWriter, httpStatus int, code string) {
	writer.Header().Set("X-Amz-Request-Id", "1")
	writer.WriteHeader(httpStatus)
	_, _ = writer.Write([]byte("<Error><Code>" + code + "</Code></Error>"))
}

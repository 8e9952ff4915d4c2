package e2e

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// StoreProxy is a reverse proxy between the gateway and the simulated store. It adds the behaviours of
// load balancers and of other stores. The queue and the test's own client bypass it.
type StoreProxy struct {
	Store   http.Handler
	Handler atomic.Pointer[http.HandlerFunc]
}

// StartProxiedCluster returns a cluster of one gateway, whose S3 requests pass through the proxy.
func StartProxiedCluster(t *testing.T, gatewayArguments ...string) (*Fixture, *StoreProxy) {
	// The first process has no feed, because the queue would give events to its last receive after it has ended.
	f := StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: append([]string{"--queue-url="}, LongLease...),
	})
	f.RunTool("sync", f.Directory)
	return f, f.StartStoreProxy(gatewayArguments...)
}

// StartStoreProxy restarts the first gateway behind a new proxy, with the feed and with gatewayArguments.
func (f *Fixture) StartStoreProxy(gatewayArguments ...string) *StoreProxy {
	t := f.T
	target, err := url.Parse(f.Cluster.Info.S3Endpoint)
	require.NoError(t, err)
	proxy := &StoreProxy{Store: &httputil.ReverseProxy{
		Transport: &http.Transport{DisableCompression: true},
		Rewrite: func(request *httputil.ProxyRequest) { // The signature covers the Host header, so it stays.
			request.Out.URL.Scheme, request.Out.URL.Host = target.Scheme, target.Host
		},
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	}}
	proxy.SetHandler(proxy.Store.ServeHTTP)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		(*proxy.Handler.Load())(writer, request)
	}))
	t.Cleanup(server.Close)
	gateway := f.Cluster.Gateways[0]
	gateway.Args = slices.Concat(gateway.Args, []string{
		"--s3-endpoint", server.URL, "--queue-url", f.Cluster.Info.QueueURL,
	}, gatewayArguments)
	f.RestartFirstGateway()
	f.Cluster.WaitForBucketProbes(t.Context())
	return proxy
}

func (p *StoreProxy) SetHandler(handler http.HandlerFunc) { p.Handler.Store(&handler) }

func (p *StoreProxy) ResetHandler() { p.SetHandler(p.Store.ServeHTTP) }

// WaitForRequests waits until count more requests have satisfied isMatch.
func (p *StoreProxy) WaitForRequests(f *Fixture, count int64, isMatch func(*http.Request) bool) {
	f.T.Helper()
	var matchCount atomic.Int64
	previous := *p.Handler.Load()
	defer p.SetHandler(previous)
	p.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		previous(writer, request)
		if isMatch(request) {
			matchCount.Add(1)
		}
	})
	f.WaitUntil(func() error {
		if actual := matchCount.Load(); actual < count {
			return fmt.Errorf("the proxy has answered %d matching requests, expected %d", actual, count)
		}
		return nil
	})
}

// RestartFirstGateway also clears that gateway's caches, and starts its scan from the beginning.
func (f *Fixture) RestartFirstGateway() {
	f.T.Helper()
	f.Cluster.Gateways[0].Kill()
	require.NoError(f.T, f.Cluster.Gateways[0].Restart(f.T.Context()))
}

// WriteStoreError answers as the store itself would.
func WriteStoreError(writer http.ResponseWriter, httpStatus int, code string) {
	writer.Header().Set("X-Amz-Request-Id", "1")
	writer.WriteHeader(httpStatus)
	_, _ = writer.Write([]byte("<Error><Code>" + code + "</Code></Error>"))
}

// EmulateMinIOHeaders applies MinIO's rules: the signature collapses all white space, the limit of user
// metadata includes the prefix of each name, and the headers have at most 8 KB.
func (p *StoreProxy) EmulateMinIOHeaders() {
	p.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		var headerBytes, userBytes int
		for name, values := range request.Header {
			values[0] = strings.Join(strings.Fields(values[0]), " ")
			if headerBytes += len(name) + len(values[0]); strings.HasPrefix(name, "X-Amz-Meta-") {
				userBytes += len(name) + len(values[0])
			}
		}
		if headerBytes > 8<<10 || userBytes > 2<<10 {
			WriteStoreError(writer, http.StatusBadRequest, "MetadataTooLarge")
		} else {
			p.Store.ServeHTTP(writer, request)
		}
	})
}

func (p *StoreProxy) AddResponseHeader(key, name, value string) {
	p.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if IsRequestTo(request, http.MethodHead, key) {
			writer.Header().Set(name, value)
		}
		p.Store.ServeHTTP(writer, request)
	})
}

// CopyRequest returns a request that can be sent after request has been sent or has ended.
func CopyRequest(request *http.Request) *http.Request {
	body, _ := io.ReadAll(request.Body)
	duplicate := request.Clone(context.Background())
	request.Body, duplicate.Body = io.NopCloser(bytes.NewReader(body)), io.NopCloser(bytes.NewReader(body))
	return duplicate
}

func IsRequestTo(request *http.Request, method, name string) bool {
	return request.Method == method && strings.HasSuffix(request.URL.Path, "/"+name)
}

// RepeatFirstRequest makes the proxy discard the response to the first request with method for name, call
// betweenRequests, and send the request again, as a load balancer does. done is closed after the second response.
func (p *StoreProxy) RepeatFirstRequest(method, name string, betweenRequests func()) (done <-chan struct{}) {
	var isRepeated atomic.Bool
	finished := make(chan struct{})
	p.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if IsRequestTo(request, method, name) && !isRepeated.Swap(true) {
			defer close(finished)
			p.Store.ServeHTTP(httptest.NewRecorder(), CopyRequest(request))
			betweenRequests()
		}
		p.Store.ServeHTTP(writer, request)
	})
	return finished
}

// Package web owns a gateway's HTTP endpoint: metrics, health checks and the read-only status page.
package web

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"sync"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/pflag"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile"
	"duplexfs.dev/duplexfs/internal/platform/httpserver"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
)

// Config describes the endpoint. AddFlags documents the fields.
type Config struct {
	Listen    string
	TokenFile string
	URL       string
}

// AddFlags binds config to flags.
func AddFlags(flags *pflag.FlagSet, config *Config) {
	flags.StringVar(&config.Listen, "http-listen", "", "`address` of the status page, /metrics, /healthz and /readyz")
	flags.StringVar(&config.URL, "http-url", "",
		"`URL` under which other status pages link to this one (default: from --http-listen and --advertise)")
	flags.StringVar(&config.TokenFile, "http-token-file", "",
		"`file` with the token for the status page and /metrics; required unless --http-listen is a loopback address")
}

// Server records this gateway's recent metrics and, if configured, serves the endpoint.
type Server struct {
	node     *shard.Node
	client   *admin.Client
	listener net.Listener // nil without Config.Listen
	token    string
	history  history
}

// NewServer opens the listener and registers with node, which must not be running yet.
func NewServer(config Config, node *shard.Node, syncer *reconcile.Service) (*Server, error) {
	s := &Server{node: node, client: admin.NewClient(node.Router())}
	s.history = history{router: node.Router(), syncer: syncer, pageURLs: map[membership.NodeID]string{}}
	rpc.Handle(node.Mux(), historyMethod, pki.RoleNode, s.history.servePoints)
	rpc.Handle(node.Mux(), sampleMethod, pki.RoleNode, s.history.serveSample)
	if config.Listen == "" {
		return s, nil
	}
	address, token, err := config.resolveAddressAndToken()
	if err != nil {
		return nil, err
	}
	s.token = token
	if s.listener, err = net.Listen("tcp", address.String()); err != nil {
		return nil, fmt.Errorf("--http-listen: %w", err)
	}
	host, port, _ := net.SplitHostPort(s.listener.Addr().String())
	if net.ParseIP(host).IsUnspecified() {
		host, _, _ = net.SplitHostPort(node.Address())
	}
	s.history.pageURL = cmp.Or(config.URL, "http://"+net.JoinHostPort(host, port)+"/")
	return s, nil
}

func (c Config) resolveAddressAndToken() (address *net.TCPAddr, token string, err error) {
	if address, err = net.ResolveTCPAddr("tcp", c.Listen); err != nil {
		return nil, "", fmt.Errorf("--http-listen: %w", err)
	}
	if parsed, err := url.Parse(c.URL); c.URL != "" &&
		(err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https") {
		return nil, "", fmt.Errorf("--http-url %q is not an http or https URL", c.URL)
	}
	if c.TokenFile != "" {
		if token, err = httpserver.ReadToken(c.TokenFile); err != nil {
			return nil, "", fmt.Errorf("--http-token-file: %w", err)
		}
	} else if !address.IP.IsLoopback() {
		return nil, "", fmt.Errorf("--http-listen %s is not a loopback address, so --http-token-file is required", c.Listen)
	}
	return address, token, nil
}

// Run serves until ctx ends.
func (s *Server) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var sampler sync.WaitGroup
	defer sampler.Wait()
	defer cancel()
	sampler.Go(func() { s.history.recordSamples(ctx) })
	if s.listener == nil {
		<-ctx.Done()
		return nil
	}
	protect := requireLoopbackHost
	if s.token != "" {
		protect = func(next http.Handler) http.Handler { return httpserver.RequireToken(s.token, next) }
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	mux.Handle("GET /readyz", s.node.DebugMux())
	mux.Handle("GET /metrics", protect(promhttp.Handler()))
	mux.Handle("GET /{$}", protect(http.HandlerFunc(s.servePage)))
	mux.HandleFunc("GET /page.js", serveScript)
	return httpserver.Serve(ctx, s.listener, mux)
}

// requireLoopbackHost keeps a web site from reading the endpoint through a name that it resolves to loopback.
func requireLoopbackHost(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		host := (&url.URL{Host: request.Host}).Hostname()
		if address, _ := netip.ParseAddr(host); host != "localhost" && !address.IsLoopback() {
			http.Error(writer, "without --http-token-file, the Host header must be localhost or a loopback address",
				http.StatusForbidden)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// Package debugserver owns the unauthenticated HTTP listener of a process (--debug-listen): metrics,
// liveness, profiles for loopback clients, and the partition control of --fault-injection.
package debugserver

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"duplexfs.dev/duplexfs/internal/platform/rpc"
)

const partitionPath = "/partition"

// NewHandler returns the common routes. With faultInjection, SetPartition applies to mux.
func NewHandler(mux *rpc.Mux, faultInjection bool) *http.ServeMux {
	handler := http.NewServeMux()
	handler.Handle("GET /metrics", promhttp.Handler())
	handler.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	handler.Handle("/debug/pprof/", RequireLoopback(pprof.Index))
	handler.Handle("/debug/pprof/profile", RequireLoopback(pprof.Profile))
	handler.Handle("/debug/pprof/trace", RequireLoopback(pprof.Trace))
	if faultInjection {
		handler.Handle("PUT "+partitionPath, RequireLoopback(func(writer http.ResponseWriter, request *http.Request) {
			var partition rpc.Partition
			if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, 1<<20)).Decode(&partition); err != nil {
				http.Error(writer, err.Error(), http.StatusBadRequest)
				return
			}
			mux.SetPartition(partition)
		}))
	}
	return handler
}

// RequireLoopback refuses the clients of other machines.
func RequireLoopback(serve http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if client, err := netip.ParseAddrPort(request.RemoteAddr); err != nil || !client.Addr().IsLoopback() {
			http.Error(writer, "this path is served to loopback clients only", http.StatusForbidden)
			return
		}
		serve(writer, request)
	}
}

// Start serves handler on address until stop is called. An empty address serves nothing.
func Start(address string, handler http.Handler) (stop func(), err error) {
	if address == "" {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("--debug-listen: %w", err)
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute}
	go func() { _ = server.Serve(listener) }()
	return func() { server.Close() }, nil
}

// SetPartition replaces the partition of the process whose --debug-listen is address.
func SetPartition(ctx context.Context, address string, partition rpc.Partition) error {
	return PutFault(ctx, address, partitionPath, partition)
}

// PutFault sends fault as JSON to path of the process whose --debug-listen is address.
func PutFault(ctx context.Context, address, path string, fault any) error {
	body, err := json.Marshal(fault)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, "http://"+address+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("PUT %s%s, which needs --fault-injection: %s", address, path, response.Status)
	}
	return nil
}

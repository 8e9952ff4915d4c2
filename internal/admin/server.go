// Package admin owns what operators ask of a running cluster: status, conflicts, locks, the
// comparison of both sides, and draining. Client is used by the commands and the web page; Server does
// the parts that need the bucket or an audit record, so that tools hold no bucket credentials.
package admin

import (
	"context"
	"strings"

	"duplexfs.dev/duplexfs/internal/bucket"
	"duplexfs.dev/duplexfs/internal/chunk"
	"duplexfs.dev/duplexfs/internal/cluster"
	"duplexfs.dev/duplexfs/internal/content"
	"duplexfs.dev/duplexfs/internal/keymap"
	"duplexfs.dev/duplexfs/internal/machine"
	"duplexfs.dev/duplexfs/internal/model"
	"duplexfs.dev/duplexfs/internal/namespace"
	"duplexfs.dev/duplexfs/internal/pki"
	"duplexfs.dev/duplexfs/internal/reconcile"
	"duplexfs.dev/duplexfs/internal/resolver"
	"duplexfs.dev/duplexfs/internal/rpc"
	"duplexfs.dev/duplexfs/internal/shard"
	"duplexfs.dev/duplexfs/internal/status"
	"duplexfs.dev/duplexfs/internal/wire"
)

const allowedRoles = pki.RoleAdmin | pki.RoleNode

var (
	nodeStatusMethod  = rpc.NewMethod[wire.Empty, nodeStatus](500, "admin.node_status")
	inspectPathMethod = rpc.NewMethod[pathRequest, PathStatus](501, "admin.inspect_path")
	inspectKeyMethod  = rpc.NewMethod[inspectRequest, PathStatus](502, "admin.inspect_key")
	compareMethod     = rpc.NewMethod[compareRequest, compareReply](503, "admin.compare_directory")
	resolveMethod     = rpc.NewMethod[resolveRequest, Resolution](504, "admin.resolve_conflict")
	breakMethod       = rpc.NewMethod[breakRequest, wire.Empty](505, "admin.break_locks")
)

// Server answers the calls of a Client.
type Server struct {
	Node     *shard.Node
	Bucket   *bucket.Client
	Content  *content.Service
	Chunks   *chunk.Store
	Syncer   *reconcile.Service
	Resolver *resolver.Resolver
}

// Register adds the handlers of s to its node.
func (s *Server) Register() {
	mux := s.Node.Mux()
	rpc.Handle(mux, nodeStatusMethod, allowedRoles, s.serveNodeStatus)
	rpc.Handle(mux, inspectPathMethod, allowedRoles, s.serveInspectPath)
	rpc.Handle(mux, inspectKeyMethod, allowedRoles, s.serveInspectKey)
	rpc.Handle(mux, compareMethod, allowedRoles, s.serveCompare)
	rpc.Handle(mux, resolveMethod, allowedRoles, s.serveResolve)
	rpc.Handle(mux, breakMethod, allowedRoles, s.serveBreak)
}

// Client reaches a cluster with an admin or node certificate.
type Client struct {
	router *cluster.Router
	caller machine.Caller
}

// NewClient returns a Client that uses the connected router.
func NewClient(router *cluster.Router) *Client {
	registry := machine.NewRegistry()
	namespace.Register(registry)
	return &Client{router, shard.Client{Router: router, Registry: registry}}
}

// callGateway calls a method that any gateway serves, on the one that is likeliest to hold path.
func callGateway[Request, Response any](ctx context.Context, c *Client, path string, method rpc.Method[Request, Response], request *Request) (*Response, error) {
	prefix, _ := keymap.SplitKey(path)
	return cluster.CallShard(ctx, c.router, model.GetPrefixShard(prefix, c.router.ShardCount()), method, request)
}

// parsePath returns the names in a path below the root, such as "a/b", "/a/b" or "./a/b/".
func parsePath(path string) ([]string, error) {
	var names []string
	for name := range strings.SplitSeq(path, "/") {
		if name == "" || name == "." {
			continue
		}
		if !keymap.IsCanonical(name) {
			return nil, status.Errorf(status.InvalidArgument, "component %q of path %q maps to no object key", name, path)
		}
		names = append(names, name)
	}
	return names, nil
}

// parseKey returns the key of the file at path, or "" for the root.
func parseKey(path string) (string, error) {
	names, err := parsePath(path)
	return strings.TrimSuffix(keymap.DecodePrefix(names), "/"), err
}

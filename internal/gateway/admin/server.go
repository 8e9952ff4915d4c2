// Package admin owns what operators ask of a running cluster: status, conflicts, locks, the
// comparison of both sides, history, and draining. Client is used by the commands and the web page; Server does
// the parts that need the bucket or an audit record, so that tools hold no bucket credentials. The packages recovery
// and restore build on both.
package admin

import (
	"context"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/chunk"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/content"
	"duplexfs.dev/duplexfs/internal/gateway/load"
	"duplexfs.dev/duplexfs/internal/gateway/nfs"
	"duplexfs.dev/duplexfs/internal/gateway/ownership"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile"
	"duplexfs.dev/duplexfs/internal/gateway/resolver"
	"duplexfs.dev/duplexfs/internal/gateway/state"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
	"duplexfs.dev/duplexfs/internal/security/enrollment"
)

const (
	// AllowedRoles may call every method.
	AllowedRoles = pki.RoleAdmin | pki.RoleNode
	// readerRoles may call the methods that change nothing and return no content.
	readerRoles     = AllowedRoles | pki.RoleViewer
	itemConcurrency = 32
)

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
	Node      *shard.Node
	Bucket    *bucket.Client
	Content   *content.Service
	Chunks    *chunk.Store
	Syncer    *reconcile.Service
	Resolver  *resolver.Resolver
	Load      *load.Meter
	Ownership *ownership.Watcher
	// NFS is nil unless the gateway has an export.
	NFS *nfs.Server
	// LeaseDuration is that of hosts.
	LeaseDuration time.Duration
}

// Register adds the handlers of s to its node.
func (s *Server) Register() {
	mux := s.Node.Mux()
	rpc.Handle(mux, nodeStatusMethod, readerRoles, s.serveNodeStatus)
	rpc.Handle(mux, inspectPathMethod, readerRoles, s.serveInspectPath)
	rpc.Handle(mux, inspectKeyMethod, AllowedRoles, s.serveInspectKey)
	rpc.Handle(mux, compareMethod, AllowedRoles, s.serveCompare)
	rpc.Handle(mux, resolveMethod, AllowedRoles, s.serveResolve)
	rpc.Handle(mux, importMethod, AllowedRoles, s.serveImport)
	rpc.Handle(mux, syncMethod, AllowedRoles|pki.RoleHost, s.serveSync)
	rpc.Handle(mux, breakMethod, AllowedRoles, s.serveBreak)
	rpc.Handle(mux, directoryPathMethod, readerRoles|pki.RoleHost, s.serveDirectoryPath)
	rpc.Handle(mux, historyMethod, readerRoles, s.serveHistory)
	rpc.Handle(mux, storePermissionsMethod, AllowedRoles, s.serveStorePermissions)
	rpc.Handle(mux, loadMethod, readerRoles, s.serveLoad)
	rpc.Handle(mux, stuckWorkMethod, AllowedRoles, s.serveStuckWork)
	rpc.Handle(mux, ownershipMethod, AllowedRoles, s.serveOwnership)
	rpc.Handle(mux, lineageMethod, pki.RoleNode, s.serveLineage)
	rpc.Handle(mux, uploadWaitMethod, AllowedRoles, s.serveUploadWait)
	s.Node.AllowViewers(namespace.ListLocks.ID, namespace.ListConflicts.ID, namespace.GetDirectory.ID)
	s.registerUserReports()
	s.registerRetainedCopies()
	s.registerPageCheck()
}

// Client reaches a cluster with an admin or node certificate.
type Client struct {
	Router *membership.Router
	Caller shard.Client
}

// NewClient returns a Client that uses the connected router.
func NewClient(router *membership.Router) *Client {
	registry := statemachine.NewRegistry()
	state.Register(registry)
	membership.Register(registry)
	enrollment.Register(registry)
	return &Client{router, shard.Client{Router: router, Registry: registry}}
}

// CallGateway calls a method that any gateway serves, on the one that is likeliest to hold path.
func CallGateway[Request, Response any](
	ctx context.Context, c *Client, path string, method rpc.Method[Request, Response], request *Request,
) (*Response, error) {
	prefix, _ := keymap.SplitKey(path)
	return membership.CallShard(ctx, c.Router, model.GetPrefixShard(prefix, c.Router.ShardCount()), method, request)
}

// RunConcurrently calls run for each of items, and returns the first error.
func RunConcurrently[Item any](ctx context.Context, items []Item, run func(context.Context, *Item) error) error {
	return RunWithLimit(ctx, items, itemConcurrency, run)
}

// RunWithLimit is RunConcurrently for up to limit items at a time.
func RunWithLimit[Item any](
	ctx context.Context, items []Item, limit int, run func(context.Context, *Item) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for index := range items {
		group.Go(func() error { return run(ctx, &items[index]) })
	}
	return group.Wait()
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

// ParseKey returns the key of the file at path, or "" for the root.
func ParseKey(path string) (string, error) {
	names, err := parsePath(path)
	return strings.TrimSuffix(keymap.DecodePrefix(names), "/"), err
}

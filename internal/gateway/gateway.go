// Package gateway owns the assembly of a gateway process from its services.
package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/cluster/chunk"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/admin/web"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/content"
	"duplexfs.dev/duplexfs/internal/gateway/load"
	"duplexfs.dev/duplexfs/internal/gateway/mountserver"
	"duplexfs.dev/duplexfs/internal/gateway/nfs"
	"duplexfs.dev/duplexfs/internal/gateway/ownership"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile"
	"duplexfs.dev/duplexfs/internal/gateway/recovery"
	"duplexfs.dev/duplexfs/internal/gateway/resolver"
	"duplexfs.dev/duplexfs/internal/gateway/restore"
	"duplexfs.dev/duplexfs/internal/gateway/state"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/security/auditlog"
	"duplexfs.dev/duplexfs/internal/security/enrollment"
)

const probeRetryDelay = time.Second

// Run serves until ctx ends or a service fails.
func Run(ctx context.Context, config *Config) error {
	if err := config.validate(); err != nil {
		return err
	}
	auditLog, err := auditlog.Install(config.AuditLog)
	if err != nil {
		return err
	}
	config.Bucket.RequireProbe, config.Bucket.CapabilitiesPath = true, filepath.Join(config.Node.DataDirectory,
		"capabilities.json")
	client, err := bucket.Open(ctx, config.Bucket)
	if err != nil {
		return err
	}
	defer client.Close()

	config.Node.Scope = config.Bucket.Bucket + "/" + client.GetPrefix()
	config.Node.PageStore = bucket.StatePages{Client: client}
	config.Node.Registry = statemachine.NewRegistry()
	chunkref.Register(config.Node.Registry)
	state.Register(config.Node.Registry)
	gate := load.NewGate()
	config.Node.IsShortOfCPU = gate.IsLimiting
	node, err := shard.NewNode(ctx, config.Node)
	if err != nil {
		return err
	}
	return errors.Join(runServices(ctx, config, node, client, auditLog, gate), node.Close())
}

func runServices(
	ctx context.Context, config *Config, node *shard.Node, client *bucket.Client, auditLog *auditlog.Log,
	gate *load.Gate,
) error {
	chunks, err := chunk.Open(node)
	if err != nil {
		return err
	}
	chunks.EnableExportCache(content.ExportCacheBytes)
	diskCache := content.NewDiskCache(node.FS(), node.DataDirectory(), config.DiskCacheBytes)
	contents := content.NewService(client, chunks, config.ContentCacheBytes, diskCache)
	directories := resolver.New(node)
	syncer := reconcile.New(config.Sync, reconcile.Dependencies{
		Gate: gate,
		Node: node, Bucket: client, Content: contents, Resolver: directories,
		OrderWrites: mountserver.ClockReader{Node: node}.OrderWrites,
	})
	meter := &load.Meter{}
	mountserver.Register(mountserver.Config{
		Node: node, Syncer: syncer, Resolver: directories, Chunks: chunks, Content: contents, Load: meter, AuditLog: auditLog,
		Root: namespace.RootSettings{
			Attributes: config.Sync.Defaults.Directory, KeyLimit: keymap.MaxKeyBytes - len(client.GetPrefix()),
		},
		LeaseDuration: config.LeaseDuration, PinInterval: chunk.PinInterval, HasLateExports: syncer.HasLateExports,
		Bucket:         client,
		Gate:           gate,
		CheckOwnership: func() error { return client.GetOwnership().Refusal },
	})
	nfsServer, err := nfs.NewServer(config.NFS, nfs.Gateway{
		Router: node.Router(), Mux: node.Mux(), AwaitClusterID: node.AwaitClusterID, LeaseDuration: config.LeaseDuration,
		Shards: node,
	})
	if err != nil {
		return err
	}
	adminServer := &admin.Server{
		Node: node, Bucket: client, Content: contents, Chunks: chunks, Syncer: syncer, Resolver: directories,
		Load: meter, NFS: nfsServer, LeaseDuration: config.LeaseDuration,
	}
	recoveryServer := &recovery.Server{Server: adminServer}
	peers := admin.OwnershipPeers{Node: node}
	adminServer.Ownership = ownership.NewWatcher(ownership.Config{
		Bucket: client, AwaitClusterID: peers.AwaitClusterID, CheckRemoval: recoveryServer.CheckRemoval,
		Address: node.Address(), LeaseDuration: config.LeaseDuration, KeepDrafts: adminServer.KeepDrafts,
		Peers: peers, DataDirectory: node.DataDirectory(), DefaultSettings: config.Sync.ListDefaultSettings(),
		HasGrown: func() bool { return len(node.Router().Topology().Members) > 1 },
	})
	adminServer.Register()
	recoveryServer.Register()
	(&restore.Server{Server: adminServer}).Register()
	webServer, err := web.NewServer(config.Web, node, syncer)
	if err != nil {
		return err
	}
	settings, err := config.listSharedSettings()
	if err != nil {
		return err
	}
	enrollment.Serve(node, settings)
	node.AddHealthCheck(func(_ context.Context, isForRemoval bool) error {
		if auditLog.IsBlocked() && !isForRemoval {
			return fmt.Errorf("writes to the audit log %s are blocked", config.AuditLog)
		}
		return nil
	})
	node.AddHealthCheck(func(_ context.Context, isForRemoval bool) error {
		if isForRemoval {
			return nil
		}
		return adminServer.Ownership.CheckHealth()
	})
	node.DebugMux().HandleFunc("GET /debug/bucket-probe", func(writer http.ResponseWriter, _ *http.Request) {
		if _, err := client.GetCapabilities(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		}
	})

	group, ctx := errgroup.WithContext(ctx)
	// The other services outlive the node, which uses them while it hands over its shards.
	serviceCtx, stopServices := context.WithCancel(context.WithoutCancel(ctx))
	nodeCtx, stopNode := context.WithCancel(serviceCtx)
	group.Go(func() error {
		defer stopNode()
		if nfsServer != nil {
			nfsServer.Run(ctx)
		}
		<-ctx.Done()
		syncer.FlushUsedNames(nodeCtx)
		return nil
	})
	group.Go(func() error {
		defer stopServices()
		return node.Run(nodeCtx)
	})
	group.Go(func() error { return probeBucket(ctx, client) })
	group.Go(func() error { return adminServer.Ownership.Run(serviceCtx) })
	group.Go(func() error { return webServer.Run(serviceCtx) })
	group.Go(func() error { return syncer.Run(serviceCtx) })
	group.Go(func() error {
		enrollment.RunRenewal(ctx, node.Router())
		return nil
	})
	group.Go(func() error {
		diskCache.Run(serviceCtx)
		return nil
	})
	chunks.Run(serviceCtx)
	return group.Wait()
}

// probeBucket runs beside the node, so that a gateway without its bucket still counts for quorums.
func probeBucket(ctx context.Context, client *bucket.Client) error {
	for ctx.Err() == nil {
		err := client.Probe(ctx)
		if err == nil {
			client.MonitorVersioning(ctx)
			return nil
		}
		if status.Is(err, status.Unsupported) {
			return err
		}
		slog.Warn("cannot probe the bucket; retrying", "error", err)
		_ = clock.Sleep(ctx, probeRetryDelay)
	}
	return nil
}

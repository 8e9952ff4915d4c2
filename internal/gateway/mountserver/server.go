// Package mountserver owns the gateway's side of package protocol. It authorizes and validates each
// call, takes it through the namespace's steps, and keeps the leases that live in a leader's memory.
package mountserver

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/load"
	"duplexfs.dev/duplexfs/internal/gateway/resolver"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/security/auditlog"
)

const (
	allowedRoles = pki.RoleHost | pki.RoleNode | pki.RoleAdmin
	// These calls have small requests and large responses; see journal/decisions/host-fairness.md.
	maxListingsPerHost = 16
	maxReadsPerHost    = 64
	// maxUploadBytes bounds the chunks that all hosts together have in a gateway's memory.
	maxUploadBytes = 128 << 20
)

// ChunkStore stores the bytes of large saves.
type ChunkStore interface {
	WriteHeld(ctx context.Context, shard statemachine.ShardID, data []byte, holder uint64) (chunkref.Ref, error)
	ChangeHolds(ctx context.Context, holder uint64, held, released []chunkref.Ref) error
	// Confirm pins refs, and fails with status.DataLoss unless every chunk exists.
	Confirm(ctx context.Context, refs []chunkref.Ref) error
	// EnableEarlyCollection promises that a save applies within maxCommandDelay of its Confirm.
	EnableEarlyCollection(maxCommandDelay time.Duration)
}

// ContentReader returns the bytes of an extent, or fails with status.DataLoss or status.Archived.
type ContentReader interface {
	IsInMemory(object *model.ObjectRef) bool
	NeedsDiskCache(extent *model.Extent) bool
	ReadExtent(ctx context.Context, extent *model.Extent) ([]byte, error)
}

// Config holds the dependencies and settings of a Server.
type Config struct {
	Node          *shard.Node
	Syncer        Syncer
	Resolver      *resolver.Resolver
	Chunks        ChunkStore
	Content       ContentReader
	Bucket        *bucket.Client
	Root          namespace.RootSettings
	LeaseDuration time.Duration
	PinInterval   time.Duration
	Load          *load.Meter
	Gate          *load.Gate
	// HasLateExports, if not nil, makes an export backlog throttle the busiest hosts.
	HasLateExports func() bool
	// CheckOwnership, if not nil, fails while the cluster is known not to own its prefix.
	CheckOwnership func() error
	// AuditLog is nil without --audit-log.
	AuditLog *auditlog.Log
}

// Server answers mounts.
type Server struct {
	Config
	terms         shard.TermRegistry[term]
	earlyChecks   earlyCheckTable
	streaks       streakTable
	loneHost      loneHostDetector
	throttle      *load.Throttle
	lateMutations lateMutationTable
}

// call is one request at the leader of its shard.
type call struct {
	*Server
	term     *term
	conn     *rpc.Conn
	identity pki.Identity
	// isReader means that the host is about to read the file that it looks up.
	isReader bool
	// isRepetition means that a late attempt of the same mutation has passed the queues.
	isRepetition bool
}

// Register makes config.Node serve mounts once it runs.
func Register(config Config) {
	s := &Server{Config: config, throttle: load.NewThrottle(config.Load, config.HasLateExports)}
	if s.Chunks != nil {
		s.Chunks.EnableEarlyCollection(s.LeaseDuration) // The deadline of a save is less than a lease away.
	}
	s.Node.OnLeader(s.runTerm)
	s.Node.OnLeader(advanceRounds)

	handleAtLeader(s, mountrpc.AcquireLease, (*call).acquireLease)
	handleAtLeader(s, mountrpc.RenewLease, (*call).renewLease)
	handleAtLeader(s, mountrpc.ReleaseLease, (*call).releaseLease)
	handleAtLeader(s, mountrpc.ProbeHost, (*call).probeHost)
	handleAtLeader(s, mountrpc.ListInventory, (*call).listInventory)
	handleAtLeader(s, mountrpc.StoreViews, (*call).storeViews)
	handleAtLeader(s, mountrpc.LookupInProcess, (*call).describeName)
	handleAtLeader(s, mountrpc.Lookup, (*call).checkAndLookupName)
	handleAtLeader(s, mountrpc.LookupFile, (*call).lookupFile)
	handleAtLeader(s, mountrpc.CheckEarly, (*call).checkEarly)
	handleAtLeader(s, mountrpc.GetFile, (*call).getFile)
	handleAtLeader(s, mountrpc.ReadDirectory, (*call).readDirectory)
	handleAtLeader(s, mountrpc.LocateDirectory, (*call).locateDirectory)
	handleAtLeader(s, mountrpc.PollImport, (*call).pollImport)
	handleAtLeader(s, mountrpc.LeasePage, (*call).leasePage)
	handleAtLeader(s, mountrpc.ReleasePage, (*call).releasePage)
	handleAtLeader(s, mountrpc.GetSyncState, (*call).getSyncState)
	handleAtLeader(s, mountrpc.AwaitExport, (*call).awaitExport)
	handleAtLeader(s, mountrpc.AwaitName, (*call).awaitName)
	handleAtLeader(s, mountrpc.RestorePrefix, (*call).restorePrefix)
	handleAtLeader(s, mountrpc.Create, (*call).createEntry)
	handleAtLeader(s, mountrpc.Link, (*call).linkFile)
	handleAtLeader(s, mountrpc.Save, (*call).saveFile)
	handleAtLeader(s, mountrpc.SetAttributes, (*call).setAttributes)
	handleAtLeader(s, mountrpc.Remove, (*call).removeName)
	handleAtLeader(s, mountrpc.MutateWithPage, (*call).mutateWithPage)
	handleAtLeader(s, mountrpc.Rename, (*call).renameEntry)
	handleAtLeader(s, mountrpc.ReportProgress, (*call).reportProgress)
	handleAtLeader(s, mountrpc.SetLock, (*call).setLock)
	handleAtLeader(s, mountrpc.AwaitLock, (*call).awaitLock)
	handleAtLeader(s, mountrpc.TraceFiles, (*call).traceFiles)
	handleAtLeader(s, mountrpc.TestLock, (*call).testLock)

	rpc.Handle(s.Node.Mux(), awaitRecallsAt, pki.RoleNode, s.serveAwaitRecalls)
	rpc.Handle(s.Node.Mux(), mountrpc.RecallIfChanged, pki.RoleNode, s.recallIfChanged)
	s.registerWriteOrder()
	s.registerVersions()
	rpc.Handle(s.Node.Mux(), mountrpc.RenewDirectories, allowedRoles, s.renewDirectories)
	rpc.Handle(s.Node.Mux(), mountrpc.ReportUsedNames, allowedRoles, requireConnection(s, s.checkUsedNames))
	handleTransfer(s, mountrpc.ReadExtent, s.readExtent)
	rpc.Handle(s.Node.Mux(), mountrpc.WatchSave, allowedRoles, s.watchSave)
	handleTransfer(s, mountrpc.WriteChunk, requireConnection(s, s.writeChunk))
	rpc.Handle(s.Node.Mux(), mountrpc.PinChunks, allowedRoles, requireConnection(s, s.pinChunks))
	s.Node.Mux().ReserveCapacity(mountrpc.AcquireLease.ID, mountrpc.RenewLease.ID, mountrpc.TraceFiles.ID,
		mountrpc.PinChunks.ID)
	s.Node.Mux().ServeInline(mountrpc.Lookup.ID, mountrpc.LookupFile.ID, mountrpc.GetFile.ID)
	s.Node.Mux().ServeInline(mountrpc.RenewDirectories.ID)
	s.Node.Mux().LimitUploadBytes(mountrpc.WriteChunk.ID, maxUploadBytes)
	s.Node.Mux().LimitHostConcurrency(mountrpc.ReadDirectory.ID, maxListingsPerHost)
	s.Node.Mux().LimitHostConcurrency(mountrpc.LeasePage.ID, maxReadsPerHost)
	s.Node.Mux().LimitHostConcurrency(mountrpc.ReadExtent.ID, maxReadsPerHost)
}

func handleAtLeader[Request, Response any](
	s *Server, method rpc.Method[Request, Response], serve func(*call, context.Context, *Request) (*Response, error),
) {
	duration := callSeconds.WithLabelValues(method.Name)
	rpc.Handle(s.Node.Mux(), method, allowedRoles,
		func(ctx context.Context, conn *rpc.Conn, request *Request) (*Response, error) {
			c := &call{Server: s, conn: conn, identity: conn.Identity()}
			term, err := c.admitAtLeader(ctx, method.ID, any(request).(protocol.Routed))
			if err != nil {
				return nil, err
			}
			c.term = term
			s.recordLoad(conn.Identity(), request)
			start := time.Now()
			needsWithholding := conn.HasPeerBefore(5) && !changesOwnOverwrite(request)
			response, err := serve(c, ctx, request)
			if needsWithholding && err == nil && response != nil {
				response = new(*response) // Other calls can share it.
				withholdPendingOwners(response)
			}
			if reply, isClocked := any(response).(protocol.Clocked); isClocked && err == nil && reply.GetClock().Shard == 0 {
				*reply.GetClock() = model.ShardTime{Shard: term.leader.Shard, Term: term.leader.Term, Uptime: int64(clock.Now())}
			}
			duration.Observe(time.Since(start).Seconds())
			countFailure(method.Name, err)
			return response, err
		})
}

// requireConnection wraps the handler of a call that any gateway can serve by calling other shards.
func requireConnection[Request, Response any](s *Server,
	serve func(context.Context, *rpc.Conn, *Request) (*Response, error),
) func(context.Context, *rpc.Conn, *Request) (*Response, error) {
	return func(ctx context.Context, conn *rpc.Conn, request *Request) (*Response, error) {
		if err := s.Node.CheckConnected(); err != nil {
			return nil, err
		}
		return serve(ctx, conn, request)
	}
}

func makeOrigin(identity pki.Identity) namespace.Origin {
	return namespace.Origin{Host: identity.Name, Prefix: identity.Prefix, IsSquashed: identity.RootSquash}
}

package s3sim

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/cluster/chunk"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/s3sim/backend"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/s3sim/fault"
	"duplexfs.dev/duplexfs/internal/s3sim/feed"
	"duplexfs.dev/duplexfs/internal/s3sim/http1"
	"duplexfs.dev/duplexfs/internal/s3sim/objects"
	"duplexfs.dev/duplexfs/internal/s3sim/s3api"
	"duplexfs.dev/duplexfs/internal/s3sim/sigv4"
	"duplexfs.dev/duplexfs/internal/s3sim/sqsapi"
)

const (
	createRetryInterval = 200 * time.Millisecond
	// writeCacheBytes holds about a second of the user's peak. Most reads are of objects that change that often.
	writeCacheBytes = 192 << 20
)

// OverlayBytes is the shard.Config.OverlayBytes of a store node. Few of its rows are written twice, so a larger
// overlay would save nothing, and its flush would take the processors from the requests for tenths of a second.
const OverlayBytes = 2 << 20

var errBucketExists = errors.New("the bucket exists")

// Register adds the state machines of the store to registry.
func Register(registry *statemachine.Registry) {
	chunkref.Register(registry)
	objects.Register(registry)
}

// Server is the store's part of one node.
type Server struct {
	config  Config
	profile control.Faults
	node    *shard.Node
	chunks  *chunk.Store
	s3      s3api.Handler
	sqs     sqsapi.Handler
}

// NewServer adds the store to node, which is not running yet and whose registry went through Register.
func NewServer(node *shard.Node, config Config) (server *Server, err error) {
	server = &Server{config: config, node: node}
	if server.profile, err = control.GetProfile(config.Profile); err != nil {
		return nil, err
	}
	if server.chunks, err = chunk.Open(node); err != nil {
		return nil, err
	}
	server.chunks.EnableWriteCache(writeCacheBytes)
	if config.SharesDisk {
		server.chunks.ShortenDiskQueue()
	}
	verifier := sigv4.NewVerifier(config.Region, config.Root.FindSecretKey)
	injector := fault.NewInjector(server.getFaults, func() int { return node.Router().Topology().CountActiveNodes() })
	server.s3 = s3api.Handler{
		Region: config.Region, Verifier: verifier, Injector: injector, LostEventLog: config.LostEventLog,
		Backend: backend.New(node, server.chunks, server.isLocal),
		Catalog: backend.NewCatalog(node, server.announceRevision),
	}
	server.sqs = sqsapi.Handler{
		Region: config.Region, Bucket: config.Bucket, Queue: config.Queue, Verifier: verifier, Injector: injector,
		Feed: feed.NewService(node, server.getFaults),
	}
	server.registerAdminHandlers()
	return server, nil
}

func (s *Server) getFaults() *control.Faults {
	if faults := s.s3.Catalog.GetSettings().Faults; faults != nil {
		return faults
	}
	return &s.profile
}

func (s *Server) isLocal(shard statemachine.ShardID) bool {
	return s.node.Router().GetLeader(shard) == s.node.ID()
}

// Listen opens a TCP listener that other nodes on this machine can share. The kernel spreads
// connections over the running nodes, so the endpoint outlives any one of them.
func Listen(ctx context.Context, address string) (*net.TCPListener, error) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		controlError := socket.Control(func(descriptor uintptr) {
			err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
		})
		return errors.Join(controlError, err)
	}}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return listener.(*net.TCPListener), nil
}

// Serve serves S3, SQS and the admin API on listener until ctx ends.
func (s *Server) Serve(ctx context.Context, listener *net.TCPListener) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, run := range []func(context.Context){
		s.chunks.Run, s.s3.Backend.Run, s.s3.Catalog.Run, s.sqs.Feed.Run, s.createBucket,
	} {
		tasks.Go(func() { run(ctx) })
	}

	return http1.Serve(ctx, listener, func(response *http1.Response, request *http1.Request) {
		switch {
		case strings.HasPrefix(request.Path, control.PathPrefix):
			s.serveAdmin(ctx, response, request)
		case sqsapi.IsRequest(request):
			s.sqs.Serve(ctx, response, request)
		default:
			s.s3.Serve(ctx, response, request)
		}
	})
}

// createBucket creates the configured bucket unless another node or an earlier run has.
func (s *Server) createBucket(ctx context.Context) {
	for {
		err := s.s3.Catalog.Update(ctx, func(settings *backend.Settings) error {
			existing := settings.Buckets[s.config.Bucket]
			if existing == nil {
				settings.AddBucket(s.config.Bucket, backend.Bucket{
					Versioning: objects.VersioningEnabled, HasFeed: true, Base: s.config.BaseLayer,
				})
				return nil
			}
			if s.config.BaseLayer.Count > 0 && existing.Base != s.config.BaseLayer {
				slog.Warn("the bucket keeps the generated objects with which it was created", "existing", existing.Base,
					"requested", s.config.BaseLayer)
			}
			return errBucketExists
		})
		if err == nil || errors.Is(err, errBucketExists) || clock.Sleep(ctx, createRetryInterval) != nil {
			return
		}
	}
}

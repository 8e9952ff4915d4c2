// Package chunk owns replicated immutable data, which is stored outside the Raft log.
//
// A chunk lives on the replicas of its shard, so it has no placement of its own. Its life:
//
//  1. Write commits its record (package chunkref), and stores the bytes on a majority. Bytes
//     without a record are garbage, unless they have just arrived (early_write.go).
//  2. Each replica compares its files with its records, and fetches what it lacks. A former replica
//     keeps a file until every current replica has it.
//  3. The shard's leader deletes the record once the chunk has been neither referenced nor pinned
//     for the grace period, unless it is held. Each replica then deletes its file. The period is
//     shorter while a disk is short of space (full_disk.go).
package chunk

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// PinInterval is how often the user of an unreferenced chunk must call Pin.
const PinInterval = chunkref.PinInterval

const (
	defaultPassInterval = 2 * time.Second
	// maxLaggingBytes bounds the acknowledged writes that are still on their way to a slow replica.
	maxLaggingBytes      = 64 << 20
	maxDiskWriteCount    = 64
	remoteRequestTimeout = 30 * time.Second
)

var (
	storeMethod       = rpc.NewMethod[storeRequest, wire.Empty](150, "chunk.store")
	loadMethod        = rpc.NewMethod[loadRequest, loadResponse](151, "chunk.load")
	findMissingMethod = rpc.NewMethod[findMissingRequest, chunkref.RefList](152, "chunk.find_missing")
	pinMethod         = rpc.NewMethod[chunkref.HoldRequest, wire.Empty](153, "chunk.pin")
	confirmMethod     = rpc.NewMethod[chunkref.HoldRequest, wire.Empty](154, "chunk.confirm")
)

type refSet map[chunkref.Ref]bool

// Store is one node's access to all chunks. It is safe for concurrent use.
type Store struct {
	node          *shard.Node
	files         *fileStore
	cache         writeCache
	early         earlyFiles
	space         spaceState
	gracePeriod   time.Duration
	passInterval  time.Duration
	recordTimeout time.Duration

	laggingBytes *semaphore.Weighted
	diskWrites   *semaphore.Weighted
	// healthChecks admits one inventory at a time, because /readyz has no authentication.
	healthChecks *semaphore.Weighted
	// damaged has a key for each chunkref.Ref whose local file could not be read. The file stays until
	// a repair replaces it, because its other blocks may be the last copy.
	damaged sync.Map
	// lastSource is, for each shard, the node that most recently had a chunk that this node lacked.
	lastSource [membership.MaxShardCount + 1]atomic.Uint64
	status     atomic.Pointer[Status]
	// abandoned holds the unreferenced chunks that the last pass could not fetch, such as those of failed writes.
	abandoned atomic.Pointer[refSet]
	// Only the maintenance goroutine uses these two.
	missedInLastPass, missedInThisPass refSet

	mutex sync.Mutex
	idle  map[statemachine.ShardID]*idleChunks
	// collecting holds the chunks for which a pin comes too late, because chunkref.Collect is in flight.
	collecting refSet
}

// Open registers the store's handlers with node, whose registry must have chunkref.Register.
func Open(node *shard.Node) (*Store, error) {
	files, err := openFileStore(node.FS(), node.DataDirectory())
	if err != nil {
		return nil, fmt.Errorf("open the chunk directory: %w", err)
	}
	s := &Store{
		node:          node,
		files:         files,
		early:         earlyFiles{startTime: clock.Now(), storeTimes: map[chunkref.Ref]time.Duration{}},
		gracePeriod:   chunkref.GracePeriod,
		passInterval:  defaultPassInterval,
		recordTimeout: defaultRecordTimeout,
		laggingBytes:  semaphore.NewWeighted(maxLaggingBytes),
		diskWrites:    semaphore.NewWeighted(maxDiskWriteCount),
		healthChecks:  semaphore.NewWeighted(1),
		idle:          map[statemachine.ShardID]*idleChunks{},
	}
	s.status.Store(&Status{})
	s.abandoned.Store(&refSet{})
	rpc.Handle(node.Mux(), storeMethod, pki.RoleNode, s.serveStore)
	rpc.Handle(node.Mux(), loadMethod, pki.RoleNode, s.serveLoad)
	rpc.Handle(node.Mux(), findMissingMethod, pki.RoleNode, s.serveFindMissing)
	rpc.Handle(node.Mux(), pinMethod, pki.RoleNode, s.servePin)
	rpc.Handle(node.Mux(), confirmMethod, pki.RoleNode, s.serveConfirm)
	node.Mux().ExemptFromRefusal(storeMethod.ID) // a writer must learn that the disk is full
	node.AddDrainCheck(s.countFiles)
	node.AddHealthCheck(s.checkCopies)
	return s, nil
}

// Run repairs, scrubs and reclaims chunks until ctx ends.
func (s *Store) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { s.runMaintenance(ctx) })
	tasks.Go(func() { s.runScrubber(ctx) })
	tasks.Wait()
}

// GetStatus returns the result of the last maintenance pass.
func (s *Store) GetStatus() Status { return *s.status.Load() }

// countFiles counts an unreadable directory as a file, so that a drain does not finish in doubt.
func (s *Store) countFiles() int {
	shards, err := s.files.listShards()
	fileCount := 0
	for _, shardID := range shards {
		refs, listErr := s.files.listChunks(shardID)
		fileCount, err = fileCount+len(refs), errors.Join(err, listErr)
	}
	if err != nil {
		fileCount++
	}
	return fileCount
}

func (s *Store) serveStore(ctx context.Context, conn *rpc.Conn, request *storeRequest) (*wire.Empty, error) {
	if err := request.Ref.Validate(s.node.ShardCount()); err != nil {
		return nil, err
	}
	finishWrite, err := s.awaitSpace(ctx, len(request.Data))
	defer finishWrite()
	if err != nil {
		return nil, err
	}
	if request.IsEarly {
		s.early.addFile(request.Ref)
	}
	err = s.writeLocal(ctx, request.Ref, request.Data, conn.IsLocal())
	if !conn.IsLocal() && !s.cache.acceptsChunk(request.Ref, false) {
		rpc.RecyclePayload(request.Data)
	}
	return nil, err
}

// writeLocal keeps a large chunk in the page cache only on the node that originated it, which is about to export it.
func (s *Store) writeLocal(ctx context.Context, ref chunkref.Ref, data []byte, isOrigin bool) error {
	if len(data) != int(ref.Size) {
		return status.Errorf(status.InvalidArgument, "chunk %s has %d bytes, expected %d", ref.ID, len(data), ref.Size)
	}
	if err := s.diskWrites.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.diskWrites.Release(1)
	// Damage that a read finds from here on can be in the new file.
	isCached, wasDamaged := s.cache.acceptsChunk(ref, isOrigin), s.isDamaged(ref)
	// Fault injection buffers writes in unaligned memory.
	bypassCache := (!isOrigin || isCached) && len(data) >= minDirectBytes && !s.node.Config().FaultInjection
	if err := s.files.writeChunk(ref, data, bypassCache); err != nil {
		code := status.Unavailable
		if errors.Is(err, syscall.ENOSPC) {
			code = status.NoSpace
		}
		return status.Errorf(code, "write a chunk on node %d: %v", s.node.ID(), err)
	}
	if wasDamaged {
		s.damaged.Delete(ref)
	}
	if isCached {
		s.cache.addChunk(ref, data)
	}
	writtenBytes.Add(float64(len(data)))
	return nil
}

func (s *Store) serveLoad(_ context.Context, _ *rpc.Conn, request *loadRequest) (*loadResponse, error) {
	if err := s.validateRange(request); err != nil {
		return nil, err
	}
	data, err := s.readLocal(request)
	return &loadResponse{data}, err
}

func (s *Store) validateRange(request *loadRequest) error {
	if size := uint64(request.Ref.Size); request.Offset > size || request.Length > size-request.Offset {
		return status.Errorf(status.InvalidArgument, "%d bytes at offset %d exceed the chunk's size %d", request.Length,
			request.Offset, size)
	}
	return request.Ref.Validate(s.node.ShardCount())
}

// readLocal returns status.NotFound if this node has no intact copy of the range.
func (s *Store) readLocal(request *loadRequest) ([]byte, error) {
	data, err := s.files.readRange(request.Ref, request.Offset, request.Length)
	switch {
	case err == nil:
		return data, nil
	case errors.Is(err, syscall.EMFILE), errors.Is(err, syscall.ENFILE), errors.Is(err, syscall.ENOMEM):
		return nil, status.Errorf(status.Overloaded, "read a chunk on node %d: %v", s.node.ID(), err)
	case !errors.Is(err, fs.ErrNotExist):
		if _, isKnown := s.damaged.LoadOrStore(request.Ref, true); !isKnown {
			damagedChunks.Inc()
			slog.Error("a chunk is damaged and will be fetched from another replica",
				"path", s.files.getPath(request.Ref), "error", err)
		}
	}
	return nil, status.Errorf(status.NotFound, "node %d has no intact copy of chunk %s", s.node.ID(), request.Ref.ID)
}

func (s *Store) isDamaged(ref chunkref.Ref) bool {
	_, found := s.damaged.Load(ref)
	return found
}

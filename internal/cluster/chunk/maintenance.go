package chunk

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// batchRefCount bounds the chunks of one request and of one local scan.
	batchRefCount     = 2048
	repairConcurrency = 8
	queryTimeout      = 3 * time.Second
	// inventoryDutyFactor keeps the comparison of files and records below 2% of one core.
	inventoryDutyFactor = 50
)

// inventory is the difference between the files and the local records of one shard.
type inventory struct {
	fileCount int
	byteCount uint64
	// unrecorded holds the files without a local record. The replica may be behind, so they need not be garbage.
	unrecorded refSet
	// missing maps each record without an intact file to its usage.
	missing      map[chunkref.Ref]chunkref.Usage
	unreferenced map[chunkref.Ref]chunkref.Usage
	// reclaimableBytes is byteCount without the files that only an unsaved handle holds.
	reclaimableBytes uint64
	// hasAllRecords is false if the replica cannot be read yet.
	hasAllRecords bool
}

func (s *Store) runMaintenance(ctx context.Context) {
	for delay := s.passInterval / 10; clock.Sleep(ctx, delay) == nil; {
		inventoryTime, err := s.runPass(ctx)
		if err != nil && ctx.Err() == nil {
			slog.Debug("chunk maintenance is incomplete", "error", err)
		}
		delay = min(max(s.passInterval, inventoryDutyFactor*inventoryTime), PinInterval)
	}
}

// runPass maintains every shard once, and returns the time that it spent on inventories.
func (s *Store) runPass(ctx context.Context) (inventoryTime time.Duration, failures error) {
	topology := s.node.Router().Topology()
	shardsWithFiles, err := s.files.listShards()
	if err != nil {
		return 0, err
	}
	s.missedInLastPass, s.missedInThisPass = s.missedInThisPass, refSet{}
	var result Status
	var reclaimableBytes uint64
	abandoned := refSet{}
	for shardID := statemachine.ShardID(1); int(shardID) <= topology.ShardCount(); shardID++ {
		isHolder := slices.Contains(topology.Shards[shardID].ListHolders(), s.node.ID())
		if !isHolder && !slices.Contains(shardsWithFiles, shardID) {
			continue
		}
		start := clock.Now()
		found, err := s.takeInventory(shardID, isHolder)
		inventoryTime += clock.Now() - start
		if err == nil {
			s.trackIdleChunks(shardID, found.unreferenced)
			result.FileCount += found.fileCount
			result.ByteCount += found.byteCount
			reclaimableBytes += found.reclaimableBytes
			result.MissingCount += s.repairChunks(ctx, found.missing, abandoned)
			s.early.excludeFiles(found.unrecorded)
			err = s.removeSurplusFiles(ctx, topology, shardID, found.unrecorded, isHolder)
		}
		failures = errors.Join(failures, err)
	}
	s.status.Store(&result)
	s.updateSpace(result.ByteCount, reclaimableBytes)
	s.abandoned.Store(&abandoned)
	storedBytes.Set(float64(result.ByteCount))
	missingChunks.Set(float64(result.MissingCount))
	return inventoryTime, errors.Join(failures, s.collectGarbage(ctx))
}

func (s *Store) takeInventory(shardID statemachine.ShardID, isHolder bool) (*inventory, error) {
	files, err := s.files.listChunks(shardID)
	if err != nil {
		return nil, err
	}
	found := &inventory{
		fileCount: len(files), unrecorded: files, missing: map[chunkref.Ref]chunkref.Usage{},
		unreferenced: map[chunkref.Ref]chunkref.Usage{},
	}
	for ref := range files {
		found.byteCount += uint64(ref.Size)
	}
	found.reclaimableBytes = found.byteCount
	if !isHolder {
		return found, nil
	}
	err = s.scanRecords(shardID, func(ref chunkref.Ref, usage chunkref.Usage) {
		if !files[ref] || s.isDamaged(ref) {
			found.missing[ref] = usage
		}
		if usage.ReferenceCount == 0 {
			found.unreferenced[ref] = usage
		}
		if files[ref] && usage.HasHolders && !usage.WasReferenced {
			found.reclaimableBytes -= uint64(ref.Size)
		}
		delete(files, ref)
	})
	found.hasAllRecords = err == nil
	return found, nil
}

// scanRecords visits the local records in batches, so that no read of the replica lasts long.
func (s *Store) scanRecords(shardID statemachine.ShardID, visit func(chunkref.Ref, chunkref.Usage)) error {
	var start chunkref.ID
	for hasMore := true; hasMore; {
		visitCount := 0
		hasMore = false
		err := s.node.ReadLocal(shardID, func(view *statemachine.View) {
			chunkref.Scan(view, start, func(ref chunkref.Ref, usage chunkref.Usage) bool {
				if visitCount++; visitCount > batchRefCount {
					start, hasMore = ref.ID, true
					return false
				}
				visit(ref, usage)
				return true
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// repairChunks fetches the missing chunks, and returns the number of referenced ones that it could not.
// It adds the unreferenced ones that it could not fetch to abandoned.
func (s *Store) repairChunks(ctx context.Context, missing map[chunkref.Ref]chunkref.Usage, abandoned refSet) int {
	var abandonedMutex sync.Mutex
	var failureCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(repairConcurrency)
	for ref, usage := range missing {
		if s.isProbablyInFlight(ref) {
			if usage.ReferenceCount != 0 {
				failureCount.Add(1)
			}
			continue
		}
		group.Go(func() error {
			err := s.repairChunk(ctx, ref)
			if err == nil {
				return nil
			}
			if usage.ReferenceCount == 0 {
				abandonedMutex.Lock()
				defer abandonedMutex.Unlock()
				abandoned[ref] = true
				return nil
			}
			failureCount.Add(1)
			return err
		})
	}
	if err := group.Wait(); err != nil && ctx.Err() == nil {
		slog.Warn("some chunks could not be repaired", "count", failureCount.Load(), "error", err)
	}
	return int(failureCount.Load())
}

// isProbablyInFlight reports whether this is the first pass to miss ref. Fetching a chunk that its
// writer is still sending would double the traffic.
func (s *Store) isProbablyInFlight(ref chunkref.Ref) bool {
	s.missedInThisPass[ref] = true
	return !s.missedInLastPass[ref]
}

func (s *Store) repairChunk(ctx context.Context, ref chunkref.Ref) error {
	if s.hasIntactFile(ref) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, remoteRequestTimeout)
	defer cancel()
	// Nobody waits for a repair, and an early second request would double the traffic on a link that is already slow.
	data, err := s.readAnyCopy(ctx, &loadRequest{ref, 0, uint64(ref.Size)}, remoteRequestTimeout/2)
	if err == nil {
		err = s.writeLocal(ctx, ref, data, false)
	}
	if err == nil {
		repairedChunks.Inc()
	}
	return err
}

func (s *Store) hasIntactFile(ref chunkref.Ref) bool {
	return !s.isDamaged(ref) && s.files.hasChunk(ref)
}

// removeSurplusFiles removes those candidates that the leader has no record of and, on a former
// replica, those that every current replica has.
func (s *Store) removeSurplusFiles(
	ctx context.Context, topology *membership.Topology, shardID statemachine.ShardID, candidates refSet, isHolder bool,
) error {
	for batch := range slices.Chunk(slices.Collect(maps.Keys(candidates)), batchRefCount) {
		surplus, err := s.findCollected(ctx, shardID, batch)
		if err == nil && !isHolder && topology.Shards[shardID].IsSettled() {
			var replicated []chunkref.Ref
			replicated, err = s.findReplicated(ctx, topology, shardID, batch)
			surplus = append(surplus, replicated...)
		}
		for _, ref := range surplus {
			if candidates[ref] {
				delete(candidates, ref)
				s.damaged.Delete(ref)
				err = errors.Join(err, s.files.removeChunk(ref))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) findCollected(
	ctx context.Context, shardID statemachine.ShardID, refs []chunkref.Ref,
) ([]chunkref.Ref, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	collected, err := chunkref.FindCollected.Call(ctx, s.node, shardID, &chunkref.RefList{Refs: refs})
	if err != nil {
		return nil, err
	}
	return collected.Refs, nil
}

// findReplicated returns those refs that every replica of shardID has.
func (s *Store) findReplicated(
	ctx context.Context, topology *membership.Topology, shardID statemachine.ShardID, refs []chunkref.Ref,
) ([]chunkref.Ref, error) {
	ctx, cancel := context.WithTimeout(ctx, remoteRequestTimeout)
	defer cancel()
	isMissing := refSet{}
	for _, node := range topology.Shards[shardID].Replicas {
		missing, err := membership.CallNode(ctx, s.node.Router(), node, findMissingMethod,
			&findMissingRequest{topology.Version, refs})
		if err != nil {
			return nil, err
		}
		for _, ref := range missing.Refs {
			isMissing[ref] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(refs), func(ref chunkref.Ref) bool { return isMissing[ref] }), nil
}

func (s *Store) serveFindMissing(
	_ context.Context, _ *rpc.Conn, request *findMissingRequest,
) (*chunkref.RefList, error) {
	if version := s.node.Router().Topology().Version; version != request.TopologyVersion {
		return nil, status.Errorf(status.Stale, "node %d has topology version %d, not %d", s.node.ID(), version,
			request.TopologyVersion)
	}
	return &chunkref.RefList{Refs: slices.DeleteFunc(slices.Clone(request.Refs), s.hasIntactFile)}, nil
}

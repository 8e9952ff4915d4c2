package chunk

import (
	"context"
	"fmt"
	"slices"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// checkCopies fails while this node lacks a chunk of a shard that it holds. It takes a new inventory,
// because the last maintenance pass can predate the records.
func (s *Store) checkCopies(ctx context.Context, isForRemoval bool) error {
	missing, err := s.listMissingCopies(ctx, isForRemoval)
	if err != nil {
		return fmt.Errorf("chunk copies are unknown: %w", err)
	}
	if count := shard.CountAfterCatchUp(ctx, func() int {
		missing = slices.DeleteFunc(missing, s.hasIntactFile)
		return len(missing)
	}); count > 0 {
		return fmt.Errorf("chunk copies to rebuild: %d", count)
	}
	return nil
}

// listMissingCopies includes unreferenced chunks, which an open handle may still save. Of those
// that could not be fetched, it includes the held ones if isForRemoval: the node to be removed may have them.
func (s *Store) listMissingCopies(ctx context.Context, isForRemoval bool) ([]chunkref.Ref, error) {
	if err := s.healthChecks.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.healthChecks.Release(1)
	topology, abandoned := s.node.Router().Topology(), *s.abandoned.Load()
	var missing []chunkref.Ref
	for shardID := statemachine.ShardID(1); int(shardID) <= topology.ShardCount(); shardID++ {
		if !slices.Contains(topology.Shards[shardID].Replicas, s.node.ID()) {
			continue
		}
		found, err := s.takeInventory(shardID, true)
		if err != nil {
			return nil, err
		}
		if !found.hasAllRecords {
			return nil, fmt.Errorf("shard %d has no replica here yet", shardID)
		}
		for ref, usage := range found.missing {
			if usage.ReferenceCount != 0 || isForRemoval && usage.IsHeld || !abandoned[ref] {
				missing = append(missing, ref)
			}
		}
	}
	return missing, nil
}

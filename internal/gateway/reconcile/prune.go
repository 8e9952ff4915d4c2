package reconcile

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// PruneSubdirectories returns once the subdirectories of parent whose keys object clients have all deleted are gone.
func (s *Service) PruneSubdirectories(ctx context.Context, parent model.InodeID) error {
	keyless, err := s.engine.ListKeylessSubdirectories(ctx, parent)
	for ; err == nil && len(keyless) > 0; keyless = keyless[1:] {
		err = engine.IgnoreStale(s.pruneDirectory(ctx, parent, keyless[0]))
	}
	return err
}

func (s *Service) pruneDirectory(ctx context.Context, parent, id model.InodeID) error {
	if err := s.ListDirectory(ctx, id, true); err != nil {
		return err
	}
	if err := s.PruneSubdirectories(ctx, id); err != nil {
		return err
	}
	return s.removeIfEmpty(ctx, parent, id)
}

// removeIfEmpty finishes the pending empty check of directory id, if it has one.
func (s *Service) removeIfEmpty(ctx context.Context, parent, id model.InodeID) error {
	bothPasses := &namespace.DirectoryList{Directories: []model.InodeID{id, id}}
	_, err := namespace.CheckEmptyDirectories.Call(ctx, s.node, id.Home(), bothPasses)
	// The removal takes three messages between the two shards.
	for count, source, target := 0, id.Home(), parent.Home(); err == nil &&
		count < 3; count, source, target = count+1, target, source {
		err = statemachine.FlushOutbox(ctx, s.node, source, target)
	}
	return err
}

package reconcile

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/dirlease"
	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
)

// SyncMarker returns once every host applies the attributes of the marker of prefix.
func (s *Service) SyncMarker(ctx context.Context, prefix string) error {
	entry, err := s.checkPath(ctx, keymap.EncodePrefix(prefix))
	if entry == nil || entry.Stat.Kind != model.KindDirectory {
		return err
	}
	return s.awaitDirectoryAttributes(ctx, model.FileRef{Location: entry.Location, Inode: entry.Stat.Inode})
}

// awaitDirectoryAttributes returns once no host has attributes of directory from before the last import of its marker.
func (s *Service) awaitDirectoryAttributes(ctx context.Context, directory model.FileRef) error {
	request := &dirlease.Recall{Shard: directory.Location.Directory.Home(), Directory: directory.Inode}
	if err := statemachine.FlushOutbox(ctx, s.node, directory.Inode.Home(), request.Shard); err != nil {
		return err
	}
	_, err := membership.CallShard(ctx, s.node.Router(), request.Shard, mountrpc.RecallIfChanged, request)
	return err
}

// GetDefaults returns the permissions of keys that have no ancestor with permissions of its own.
func (s *Service) GetDefaults() engine.Defaults { return s.engine.Defaults }

// FindDefaults returns what a new key below prefix inherits now.
func (s *Service) FindDefaults(ctx context.Context, prefix string) (engine.Defaults, error) {
	return s.engine.FindDefaults(ctx, prefix)
}

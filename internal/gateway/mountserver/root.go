package mountserver

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// createRoot creates the root directory if necessary, with the permissions that an earlier cluster has stored.
func (s *Server) createRoot(ctx context.Context, leader *shard.Leader) error {
	settings, exists := s.Root, false
	if err := leader.Read(ctx, func(view *statemachine.View) {
		exists = namespace.LoadEntry(view, model.RootRef.Location) != nil
	}); err != nil || exists {
		return err
	}
	// Until this cluster owns the prefix, another one can change those permissions.
	err := s.Syncer.Admit(ctx, leader.Shard)
	if err != nil {
		return err
	}
	permissions, err := s.Syncer.ReadRootPermissions(ctx)
	if err != nil {
		return err
	}
	if settings.HasOwnPermissions = permissions != nil; permissions != nil {
		protocol.SetPermissions.Copy(&settings.Attributes, permissions)
	}
	_, err = namespace.CreateRoot.Call(ctx, leader, leader.Shard, &settings)
	return err
}

package admin

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

var storePermissionsMethod = rpc.NewMethod[wire.Empty, wire.Empty](577, "admin.store_permissions")

func (s *Server) serveStorePermissions(ctx context.Context, _ *rpc.Conn, _ *wire.Empty) (*wire.Empty, error) {
	return nil, s.Syncer.StorePermissions(ctx)
}

// copyOriginalPermissions gives the conflict copy of request the present owner, group and mode of the file that it is
// about to replace. The copy has those from the time of the race.
func (s *Server) copyOriginalPermissions(ctx context.Context, id model.RequestID, request *resolveRequest) error {
	router, shardID := s.Node.Router(), request.Location.Directory.Home()
	var stats [2]model.Stat
	for index, name := range []string{request.Location.Name, request.Name} {
		reply, err := membership.CallShard(ctx, router, shardID, mountrpc.Lookup, &protocol.LookupRequest{
			Location: model.Location{Directory: request.Location.Directory, Name: name},
		})
		if err != nil || !reply.Found || reply.Snapshot.Stat.Kind != model.KindFile {
			return err
		}
		stats[index] = reply.Snapshot.Stat
	}
	permissions := stats[1].GetShownAttributes().GetPermissions()
	permissions.Mode = model.ClearPrivileges(permissions.Mode) // Any writer of the file can have made the copy.
	if permissions == stats[0].Attributes.GetPermissions() {
		return nil
	}
	_, err := membership.CallShard(ctx, router, shardID, mountrpc.SetAttributes, &protocol.SetAttributesRequest{
		ID: id, File: model.FileRef{Location: request.Location, Inode: stats[0].Inode},
		Mask: protocol.SetPermissions, Attributes: permissions,
	})
	return err
}

package mountserver

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

func (s *Server) readExtent(
	ctx context.Context, conn *rpc.Conn, request *protocol.ReadExtentRequest,
) (*protocol.Bytes, error) {
	if s.Node.IsWithdrawn() {
		return nil, status.Errorf(status.Unavailable, "gateway %d is impaired", s.Node.ID())
	}
	s.recordLoad(conn.Identity(), request)
	extent := &request.Extent
	if err := cmp.Or(checkTransferSize(extent.Length), extent.Validate(s.Node.ShardCount())); err != nil {
		return nil, err
	}
	if err := s.authorizeObject(ctx, conn.Identity(), request.File, extent.Object); err != nil {
		return nil, err
	}
	if request.RetainsObject {
		return &protocol.Bytes{}, s.retainObject(ctx, conn.Identity(), request)
	}
	data, err := s.Content.ReadExtent(ctx, extent)
	return &protocol.Bytes{Data: data}, err
}

// authorizeObject permits an object inside the host's prefix, or one that a file refers or referred to
// because it was moved there. object may be nil.
func (s *Server) authorizeObject(
	ctx context.Context, identity pki.Identity, file model.FileRef, object *model.ObjectRef,
) error {
	if object != nil && identity.RootSquash && isGuessable(object) {
		return new(makeOrigin(identity)).NewSquashError()
	}
	if object == nil || strings.HasPrefix(object.Key, identity.Prefix) {
		return nil
	}
	if err := s.checkLocation(file.Location); err != nil {
		return err
	}
	query := &namespace.FileQuery{Origin: makeOrigin(identity), File: file}
	result, err := namespace.FindFile(ctx, s.Node, query)
	switch status.GetCode(err) {
	case status.OK:
		hasObject := func(extent model.Extent) bool { return extent.Object != nil && *extent.Object == *object }
		if result.MovedObject == namespace.HashObject(object) ||
			slices.ContainsFunc(result.Reply.Snapshot.Extents, hasObject) {
			return nil
		}
	case status.NotFound, status.PermissionDenied: // The file can have left the prefix.
	default:
		return err
	}
	return s.authorizeRetiredObject(ctx, identity, query.File.Location.Directory.Home(), object)
}

// retainObject follows authorizeObject for request.
func (s *Server) retainObject(ctx context.Context, identity pki.Identity, request *protocol.ReadExtentRequest) error {
	object := request.Extent.Object
	if object == nil || strings.HasPrefix(object.Key, identity.Prefix) {
		return nil
	}
	if err := checkWritable(identity); err != nil {
		return err
	}
	_, err := namespace.RetainObject.Call(ctx, s.Node, request.GetShard(), &namespace.RetiredObjectQuery{
		Hash: namespace.HashObject(object), Prefix: identity.Prefix,
	})
	return err
}

func (s *Server) authorizeRetiredObject(
	ctx context.Context, identity pki.Identity, first statemachine.ShardID, object *model.ObjectRef,
) error {
	err := s.findRetiredObject(ctx, first, &namespace.RetiredObjectQuery{
		Hash: namespace.HashObject(object), Prefix: identity.Prefix,
	})
	if status.Is(err, status.NotFound) {
		return status.Errorf(status.PermissionDenied, "key %q is outside prefix %q of host %q", object.Key, identity.Prefix,
			identity.Name)
	}
	return err
}

// findRetiredObject asks every shard, starting at first, because the file can have had other directories.
func (s *Server) findRetiredObject(
	ctx context.Context, first statemachine.ShardID, query *namespace.RetiredObjectQuery,
) (err error) {
	shardCount := s.Node.ShardCount()
	for offset := range shardCount {
		shard := statemachine.ShardID((int(first)-1+offset)%shardCount + 1)
		if _, err = namespace.FindRetiredObject.Call(ctx, s.Node, shard, query); !status.Is(err, status.NotFound) {
			break
		}
	}
	return err
}

func (s *Server) writeChunk(
	ctx context.Context, conn *rpc.Conn, request *protocol.WriteChunkRequest,
) (*chunkref.Ref, error) {
	if err := cmp.Or(checkWritable(conn.Identity()), s.checkShard(request.GetShard()),
		checkTransferSize(uint64(len(request.Data)))); err != nil {
		return nil, err
	}
	s.recordLoad(conn.Identity(), request)
	ref, err := s.Chunks.WriteHeld(ctx, request.GetShard(), request.Data, uint64(request.Holder))
	return &ref, err
}

func (s *Server) pinChunks(ctx context.Context, _ *rpc.Conn, request *protocol.PinChunksRequest) (*wire.Empty, error) {
	for _, ref := range slices.Concat(request.Chunks, request.Released) {
		if err := s.checkShard(ref.Shard); err != nil {
			return nil, err
		}
	}
	return nil, s.Chunks.ChangeHolds(ctx, uint64(request.Holder), request.Chunks, request.Released)
}

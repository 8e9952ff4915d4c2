package mountserver

import (
	"context"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/versions"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

func (s *Server) registerVersions() {
	handleAtLeader(s, mountrpc.ListVersions, (*call).listVersions)
	handleAtLeader(s, mountrpc.FindVersion, (*call).findVersion)
	handleAtLeader(s, mountrpc.ReadVersion, (*call).readVersion)
	s.Node.Mux().LimitHostConcurrency(mountrpc.ListVersions.ID, maxListingsPerHost)
	s.Node.Mux().LimitHostConcurrency(mountrpc.FindVersion.ID, maxListingsPerHost)
	s.Node.Mux().LimitHostConcurrency(mountrpc.ReadVersion.ID, maxListingsPerHost)
}

// openHistory applies the limits of the host's certificate to request.
func (c *call) openHistory(ctx context.Context, request *protocol.History) (*versions.History, error) {
	directory, origin := request.Location.Directory, makeOrigin(c.identity)
	if request.User == 0 {
		return nil, status.Errorf(status.InvalidArgument, "a request for versions names no user")
	}
	err := c.checkLocation(request.Location)
	if err != nil {
		return nil, err
	}
	prefix, err := c.Syncer.GetPrefix(ctx, directory)
	if err != nil {
		return nil, err
	}
	if !strings.HasPrefix(prefix, origin.Prefix) {
		return nil, status.Errorf(status.PermissionDenied,
			"directory %d is outside prefix %q of host %q", directory, origin.Prefix, origin.Host)
	}
	_, err = c.authorizeDirectory(ctx, &origin, directory, model.AccessSearch)
	if err != nil {
		return nil, err
	}
	key := prefix + keymap.DecodeName(request.Location.Name)
	if len(key) > c.Root.KeyLimit {
		return nil, status.Errorf(status.NameTooLong, "key has %d bytes, the limit is %d", len(key), c.Root.KeyLimit)
	}
	uid := uint32(request.User - 1)
	if uid == 0 && origin.IsSquashed {
		uid = anonymousID
	}
	return versions.NewHistory(c.Bucket, key, uid), nil
}

func (c *call) listVersions(
	ctx context.Context, request *protocol.ListVersionsRequest,
) (*protocol.ListVersionsReply, error) {
	history, err := c.openHistory(ctx, &request.History)
	if err != nil {
		return nil, err
	}
	return history.ListPage(ctx, request.Cursor)
}

func (c *call) findVersion(ctx context.Context, request *protocol.VersionRequest) (*protocol.Version, error) {
	history, err := c.openHistory(ctx, &request.History)
	if err != nil {
		return nil, err
	}
	return history.FindVersion(ctx, request.Name)
}

func (c *call) readVersion(ctx context.Context, request *protocol.ReadVersionRequest) (*protocol.Bytes, error) {
	history, err := c.openHistory(ctx, &request.Version.History)
	if err != nil {
		return nil, err
	}
	object, err := history.AuthorizeRead(ctx, request.Version.Name, request.ETag)
	if err != nil || request.Length == 0 {
		return &protocol.Bytes{}, err
	}
	extent := &model.Extent{Object: object, SourceOffset: request.Offset, Length: request.Length}
	data, err := c.Content.ReadExtent(ctx, extent)
	return &protocol.Bytes{Data: data}, err
}

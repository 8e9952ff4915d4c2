package admin

import (
	"context"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
)

var directoryPathMethod = rpc.NewMethod[model.FileRef, pathRequest](719, "admin.directory_path")

// GetDirectoryPath returns the current path of a directory.
func (c *Client) GetDirectoryPath(ctx context.Context, directory model.InodeID) (string, error) {
	if directory == model.RootDirectory {
		return "", nil
	}
	reply, err := CallGateway(ctx, c, "", directoryPathMethod, &model.FileRef{Inode: directory})
	if err != nil {
		return "", err
	}
	return reply.Path, nil
}

func (s *Server) serveDirectoryPath(
	ctx context.Context, conn *rpc.Conn, directory *model.FileRef,
) (*pathRequest, error) {
	prefix, err := s.Syncer.GetPrefix(ctx, directory.Inode)
	if origin := (namespace.Origin{Host: conn.Identity().Name, Prefix: conn.Identity().Prefix}); err == nil {
		err = origin.CheckPrefix(prefix)
	}
	if err != nil {
		return nil, err
	}
	return &pathRequest{strings.Join(keymap.EncodePrefix(prefix), "/")}, nil
}

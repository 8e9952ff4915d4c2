package client

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// A save to a file that another host has moved out of this host's prefix becomes a conflict copy inside it.

// hasLeftPrefix reports whether file, or its directory, is now outside the prefix of the host's certificate.
func (c *Client) hasLeftPrefix(ctx context.Context, file model.FileRef) bool {
	if c.terms.Prefix == "" {
		return false
	}
	_, err := call(ctx, c, mountrpc.GetFile, &protocol.GetFileRequest{File: file})
	return status.Is(err, status.PermissionDenied) || isGone(err) && c.isOutsidePrefix(file.Location.Directory)
}

// findCopyDirectory returns directory if that is inside the prefix, and otherwise the root, which it restores if necessary.
func (c *Client) findCopyDirectory(directory model.InodeID) (model.InodeID, error) {
	if !c.isOutsidePrefix(directory) {
		return directory, nil
	}
	_, root, err := c.ResolveRoot(true)
	return root.Inode, err
}

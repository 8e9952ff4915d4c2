package client

import (
	"context"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// A save to a file that another host has moved out of this host's prefix becomes a conflict copy inside it.

// hasLeftPrefix reports whether file is now outside the prefix of the host's certificate, or can have been removed there.
func (c *Client) hasLeftPrefix(ctx context.Context, file model.FileRef) bool {
	if c.terms.Prefix == "" {
		return false
	}
	_, err := call(ctx, c, mountrpc.GetFile, &protocol.GetFileRequest{File: file})
	return status.Is(err, status.PermissionDenied) || isGone(err)
}

// findCopyDirectory returns directory if that is inside the prefix, and otherwise the root, which it restores if necessary.
func (c *Client) findCopyDirectory(directory model.InodeID) (model.InodeID, error) {
	if !c.isOutsidePrefix(directory) {
		return directory, nil
	}
	_, root, err := c.ResolveRoot(true)
	return root.Inode, err
}

// retainMovedObjects precedes the open of snapshot for an edit. A file that was moved into the prefix can still refer to
// an object outside it, and the gateway must permit that in a conflict copy even if the file leaves again.
func (c *Client) retainMovedObjects(ctx context.Context, file model.FileRef, snapshot *model.Snapshot) error {
	var retained model.ObjectRef
	for _, extent := range snapshot.Extents {
		if extent.Object == nil || strings.HasPrefix(extent.Object.Key, c.terms.Prefix) || *extent.Object == retained {
			continue
		}
		retained = *extent.Object
		request := &protocol.ReadExtentRequest{File: file, Extent: model.Extent{Length: 1, Object: extent.Object}, RetainsObject: true}
		if _, err := call(ctx, c, mountrpc.ReadExtent, request); err != nil {
			return err
		}
	}
	return nil
}

package client

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// LocateDirectory returns where a directory is now, however long ago it was renamed, and its attributes. It fails
// with status.NotFound if the directory has no name.
func (c *Client) LocateDirectory(directory model.InodeID) (model.Location, model.Stat, error) {
	ctx := c.getContext()
	// The directory's own shard hears of a rename late, so GetFile follows the forwarding records from there.
	recorded, err := call(ctx, c, mountrpc.LocateDirectory, &protocol.ReadDirectoryRequest{Directory: directory})
	var reply *protocol.FileReply
	if err == nil {
		reply, err = call(ctx, c, mountrpc.GetFile, &protocol.GetFileRequest{File: model.FileRef{Location: *recorded, Inode: directory}})
	}
	if isGone(err) {
		err = errNotFound
	}
	if err != nil {
		return model.Location{}, model.Stat{}, err
	}
	return reply.Location, reply.Snapshot.Stat, nil
}

// ListPathNames returns the names that lead from the Root to location.
func (c *Client) ListPathNames(location model.Location) (names []string, err error) {
	for names = []string{location.Name}; location.Directory != c.Root().Inode; names = slices.Insert(names, 0, location.Name) {
		if location.Directory == model.RootDirectory || len(names) > keymap.MaxKeyBytes {
			return nil, status.Errorf(status.NotFound, "%q is not below the mounted directory", names[len(names)-1])
		}
		if location, _, err = c.LocateDirectory(location.Directory); err != nil {
			return nil, err
		}
	}
	return names, nil
}

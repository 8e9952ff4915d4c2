package client

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// LocateFile returns where ref is now. It follows renames.
func (c *Client) LocateFile(ref model.FileRef) (model.FileRef, error) {
	reply, err := call(c.getContext(), c, mountrpc.GetFile, &protocol.GetFileRequest{File: ref})
	if err != nil {
		return ref, err
	}
	return model.FileRef{Location: reply.Location, Inode: ref.Inode}, nil
}

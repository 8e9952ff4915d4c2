package mountserver

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

func (c *call) getSyncState(ctx context.Context, request *protocol.GetFileRequest) (*protocol.SyncState, error) {
	file, err := c.getFile(ctx, &protocol.GetFileRequest{File: request.File})
	if err != nil {
		return nil, err
	}
	entry, err := namespace.GetEntry.Call(ctx, c.Node, file.Location.Directory.Home(), &file.Location)
	if err != nil {
		return nil, err
	}
	if entry.Stat.Inode != request.File.Inode {
		return nil, status.Errorf(status.NotFound, "inode %d has just lost its name", request.File.Inode)
	}
	prefix, err := c.Syncer.GetPrefix(ctx, file.Location.Directory)
	switch source := entry.Sync.Source; {
	case err != nil:
		return nil, err
	case entry.Unsaved:
		return &protocol.SyncState{State: "unsaved"}, nil
	case entry.Sync.HasExported(prefix+keymap.DecodeName(file.Location.Name), entry.Change):
		return &protocol.SyncState{State: "synchronized", Version: string(source.Version)}, nil
	case source != nil && entry.Sync.HasExported(source.Key, entry.Change):
		return &protocol.SyncState{State: "moving"}, nil
	}
	return &protocol.SyncState{State: "exporting"}, nil
}

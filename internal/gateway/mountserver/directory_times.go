package mountserver

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// applyEntryChanges gives the directory in reply the times that its entry will have once each Touch in transit has
// arrived.
func (c *call) applyEntryChanges(ctx context.Context, reply *protocol.FileReply) error {
	stat := &reply.Snapshot.Stat
	directory, err := c.getDirectory(ctx, namespace.Origin{}, stat.Inode)
	if err != nil || directory.TouchTime == 0 || directory.TouchTime == stat.ChangeTime {
		return err
	}
	entry, err := namespace.GetEntry.Call(ctx, c.Node, reply.Location.Directory.Home(), &reply.Location)
	if err == nil && entry.Stat.Inode == stat.Inode {
		entry.ApplyTouchTime(directory.TouchTime)
		stat.Attributes.ModifyTime, stat.ChangeTime = entry.Stat.Attributes.ModifyTime, entry.Stat.ChangeTime
	}
	return err
}

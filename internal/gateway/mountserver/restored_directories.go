package mountserver

import (
	"context"
	"log/slog"
	"strconv"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/version"
)

// updateFormerPermissions replaces the permissions in attributes, which the host last saw, with the last ones of the
// directory id that it restores. If no shard has those any more, only the owner keeps access.
func (c *call) updateFormerPermissions(ctx context.Context, id model.InodeID, attributes *model.Attributes) error {
	if id.Home() == 0 || version.GetActive() < 5 {
		return nil
	}
	err := c.checkShard(id.Home())
	if err != nil {
		return err
	}
	last, err := c.findPresentPermissions(ctx, id)
	if last == nil && err == nil {
		last, err = c.findRemovedPermissions(ctx, id)
	}
	if err != nil {
		return err
	}
	if last == nil {
		last = new(*attributes)
		last.Mode &^= 0o077
	}
	if last.GetPermissions() != attributes.GetPermissions() {
		slog.Info("a restored directory gets its last permissions instead of those that the host has seen", "audit", true,
			"host", c.identity.Name, "mode", strconv.FormatUint(uint64(last.Mode), 8), "uid", last.UID, "gid", last.GID)
	}
	protocol.SetPermissions.Copy(attributes, last)
	return nil
}

// findPresentPermissions returns those of directory id if it has only moved, and otherwise nil.
func (c *call) findPresentPermissions(ctx context.Context, id model.InodeID) (*model.Attributes, error) {
	query := &namespace.DirectoryQuery{Request: protocol.ReadDirectoryRequest{Directory: id}}
	directory, err := namespace.GetDirectory.Call(ctx, c.Node, id.Home(), query)
	var found *bucketsync.EntrySummaries
	if err == nil {
		found, err = bucketsync.GetSummary.Call(ctx, c.Node, directory.Location.Directory.Home(), &directory.Location)
	}
	switch {
	case status.Is(err, status.Stale), status.Is(err, status.NotFound):
		return nil, nil
	case err != nil || len(found.Entries) == 0 || found.Entries[0].Stat.Inode != id || found.Entries[0].NeedsMetadata:
		return nil, err
	}
	return &found.Entries[0].Stat.Attributes, nil
}

// findRemovedPermissions returns those with which directory id left its last name, or nil.
func (c *call) findRemovedPermissions(ctx context.Context, id model.InodeID) (last *model.Attributes, _ error) {
	for index := range c.Node.ShardCount() {
		found, err := namespace.GetRemovedDirectory.Call(ctx, c.Node, statemachine.ShardID(index+1),
			&model.FileRef{Inode: id})
		switch {
		case status.Is(err, status.NotFound):
		case err != nil:
			return nil, err
		case last == nil || found.ModifyTime > last.ModifyTime:
			last = found
		}
	}
	return last, nil
}

package mountserver

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

func (c *call) locateDirectory(ctx context.Context, request *protocol.ReadDirectoryRequest) (*model.Location, error) {
	err := c.checkDirectoryID(ctx, request.Directory)
	if err == nil {
		err = c.preparePrefixCheck(ctx, request.Directory)
	}
	if err != nil {
		return nil, err
	}
	directory, err := c.getDirectory(ctx, makeOrigin(c.identity), request.Directory)
	if err != nil {
		return nil, err
	}
	return &directory.Location, nil
}

// checkDirectoryID refuses an id that no directory has had, for whose record a query would wait until its timeout. The
// caller can know a real id only after its allocator has sent that record.
func (c *call) checkDirectoryID(ctx context.Context, id model.InodeID) error {
	leader := c.term.leader
	var loadErr error
	load := func(view *statemachine.View) { _, loadErr = namespace.LoadDirectory(view, id) }
	err := leader.Read(ctx, load)
	if err != nil || !status.Is(loadErr, status.Pending) {
		return err
	}
	if allocator := id.Allocator(); allocator > 0 && int(allocator) <= c.Node.ShardCount() {
		err = statemachine.FlushOutbox(ctx, c.Node, allocator, leader.Shard)
	}
	if err == nil {
		err = leader.Read(ctx, load)
	}
	if err == nil && status.Is(loadErr, status.Pending) {
		return status.Errorf(status.InvalidArgument, "no directory has had id %d", id)
	}
	return err
}

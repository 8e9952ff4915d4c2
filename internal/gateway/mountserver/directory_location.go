package mountserver

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

func (c *call) locateDirectory(ctx context.Context, request *protocol.ReadDirectoryRequest) (*model.Location, error) {
	if err := c.preparePrefixCheck(ctx, request.Directory); err != nil {
		return nil, err
	}
	directory, err := c.getDirectory(ctx, makeOrigin(c.identity), request.Directory)
	if err != nil {
		return nil, err
	}
	return &directory.Location, nil
}

package mountserver

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// pollImport admits the hosts whose rename of the directory could start the same import.
func (c *call) pollImport(ctx context.Context, request *protocol.ImportRequest) (*protocol.ImportReply, error) {
	err := checkWritable(c.identity)
	if err == nil {
		err = c.preparePrefixCheck(ctx, request.Directory)
	}
	if err == nil {
		_, err = c.getDirectory(ctx, makeOrigin(c.identity), request.Directory)
	}
	if err != nil {
		return nil, err
	}
	return c.Syncer.PollImport(ctx, request.Directory)
}

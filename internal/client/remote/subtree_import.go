package remote

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// AwaitImport returns once the subtree of directory is imported. Each progress restarts its timeout. It asks
// isAbandoned about twice a second.
func (c *Client) AwaitImport(directory model.InodeID, isAbandoned func() bool) error {
	ctx, request := c.NewCallContext(), &protocol.ImportRequest{Directory: directory}
	for stepCount := uint64(0); ; {
		reply, err := Call(ctx, c, mountrpc.PollImport, request)
		switch {
		case err != nil || reply.IsDone:
			return err
		case isAbandoned():
			return status.Errorf(status.Unavailable, "the caller has ended during the import of directory %d", directory)
		case reply.StepCount != stepCount:
			ctx, stepCount = c.NewCallContext(), reply.StepCount
		}
	}
}

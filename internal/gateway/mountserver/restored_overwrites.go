package mountserver

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/version"
)

// restoreOverwriteID gives the save request of an NFS host the OverwriteID that a takeover has lost. Cluster version 4
// applies a waiting change of permissions only to a save with that id.
func (c *call) restoreOverwriteID(ctx context.Context, request *protocol.SaveRequest) error {
	if version.GetActive() >= 5 || !c.isNFSHost() || request.OwnsOverwrite || request.Withdraw {
		return nil
	}
	return c.term.leader.Read(ctx, func(view *statemachine.View) {
		id := namespace.FindLostOverwriteID(view, request)
		if id != 0 {
			request.OverwriteID, request.OwnsOverwrite = id, true
		}
	})
}

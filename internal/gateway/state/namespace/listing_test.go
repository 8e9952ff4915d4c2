package namespace_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// waitingCaller delivers messages only while a call is pending.
type waitingCaller struct {
	*host
	waitCount int
}

func (c *waitingCaller) Call(
	ctx context.Context, shard statemachine.ShardID, id statemachine.OperationID, request wire.Message,
) (wire.Message, error) {
	if response, err := c.host.Call(ctx, shard, id, request); !status.Is(err, status.Pending) {
		return response, err
	}
	c.waitCount++
	c.DeliverAll()
	return c.host.Call(ctx, shard, id, request)
}

func TestListingReflectsOutcomesOfRenamesInProgress(t *testing.T) {
	h := newSimulation(t).addHost("h0")
	inbox := h.createRemoteDirectory()
	h.createFile(locate(root, "c"), "occupied")
	for _, name := range []string{"a", "b", "c", "x", "y"} {
		h.createFile(locate(inbox, name), name)
	}
	entries := h.listDirectory(inbox)
	for index, name := range []string{"a", "c", "x"} {
		request := protocol.RenameRequest{
			ID: h.newID(), Source: locate(inbox, name), Target: locate(root, name), NoReplace: true,
		}
		request.ID.Slot = uint16(index)
		_, err := namespace.Rename.Call(t.Context(), h, inbox.Home(),
			&namespace.RenameCommand{Origin: h.origin, Request: request})
		require.NoError(t, err)
	}

	caller := &waitingCaller{host: h}
	page, err := namespace.ReadDirectory(t.Context(), caller, namespace.DirectoryQuery{
		Request: protocol.ReadDirectoryRequest{Directory: inbox, Limit: 100},
	})
	require.NoError(t, err)
	require.Equal(t, &protocol.ReadDirectoryReply{
		Entries: []protocol.DirectoryEntry{entries[1], entries[2], entries[4]},
	}, page)
	require.Equal(t, 1, caller.waitCount)
}

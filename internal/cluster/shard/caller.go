package shard

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

var executeMethod = rpc.NewMethod[executeRequest, executeResponse](52, "shard.execute")

// GetLeader returns the Leader of shard if this node leads it, and otherwise status.NotLeader with a hint.
func (n *Node) GetLeader(shard statemachine.ShardID) (*Leader, error) {
	if int(shard) > n.ShardCount() {
		return nil, status.Errorf(status.InvalidArgument, "shard %d exceeds the shard count %d", shard, n.ShardCount())
	}
	if leader := n.leaders[shard].Load(); leader != nil && n.isOpen() {
		return leader, nil
	}
	return nil, n.newNotLeaderError(shard)
}

func (n *Node) newNotLeaderError(shard statemachine.ShardID) error {
	err := &status.Error{Code: status.NotLeader, Message: fmt.Sprintf("node %d does not lead shard %d", n.ID(), shard)}
	if n.isOpen() {
		if hint := n.runtime.GetLeader(shard); hint != n.ID() {
			err.Detail = hint
		}
	}
	return err
}

// ListLeaders returns the Leader of each data shard that this node leads.
func (n *Node) ListLeaders() []*Leader {
	var leaders []*Leader
	for shard := 1; shard <= n.ShardCount() && n.isOpen(); shard++ {
		if leader := n.leaders[shard].Load(); leader != nil {
			leaders = append(leaders, leader)
		}
	}
	return leaders
}

// ReadLocal runs read on this node's replica of shard, which can be behind. It fails if there is none.
// It fetches no page: if it fails for that reason, read has run without some rows.
func (n *Node) ReadLocal(shard statemachine.ShardID, read func(*statemachine.View)) error {
	if !n.isOpen() {
		return status.Errorf(status.Unavailable, "node %d is starting", n.ID())
	}
	var faults []statemachine.Fault
	err := n.runtime.ReadLocal(shard, func(reader kv.Reader) { faults = n.newView(reader, shard).RunRead(read) })
	if len(faults) > 0 {
		return &statemachine.FaultError{Faults: faults}
	}
	return err
}

func (n *Node) newView(reader kv.Reader, shard statemachine.ShardID) *statemachine.View {
	return n.config.Registry.NewView(reader, shard, n.ShardCount(), n.getPageSource(), nil)
}

// Call implements statemachine.Caller.
func (n *Node) Call(
	ctx context.Context, shard statemachine.ShardID, id statemachine.OperationID, request wire.Message,
) (wire.Message, error) {
	var response wire.Message
	err := n.router.Route(ctx, shard, func(conn *rpc.Conn) (err error) {
		if !conn.IsLocal() {
			response, err = executeRemotely(ctx, conn, n.config.Registry, shard, id, request)
			return err
		}
		leader, err := n.GetLeader(shard)
		if err == nil {
			response, err = leader.Call(ctx, shard, id, request)
		}
		return err
	})
	return response, err
}

func executeRemotely(ctx context.Context, conn *rpc.Conn, registry *statemachine.Registry,
	shard statemachine.ShardID, id statemachine.OperationID, request wire.Message) (wire.Message, error) {
	handler, err := registry.GetHandler(id)
	if err != nil {
		return nil, err
	}
	reply, err := executeMethod.Call(ctx, conn, &executeRequest{shard, id, wire.Encode(request)})
	if err != nil {
		return nil, err
	}
	response := handler.NewResponse()
	if _, err := response.UnmarshalMsg(reply.Payload); err != nil {
		return nil, fmt.Errorf("decode the response of %s: %w", handler.Name, err)
	}
	return response, nil
}

func (n *Node) serveExecute(ctx context.Context, conn *rpc.Conn, encoded *executeRequest) (*executeResponse, error) {
	leader, err := n.GetLeader(encoded.Shard)
	if err != nil {
		return nil, err
	}
	handler, request, err := n.config.Registry.DecodeRequest(encoded.ID, encoded.Payload)
	if err != nil {
		return nil, err
	}
	role := conn.Identity().Role
	if role == pki.RoleViewer && !slices.Contains(n.viewerQueries, encoded.ID) ||
		role != pki.RoleNode && handler.Apply != nil && encoded.Shard != statemachine.SystemShard {
		return nil, status.Errorf(status.PermissionDenied, "a certificate with role %s may not run %s on shard %d", role,
			handler.Name, encoded.Shard)
	}
	response, err := leader.Call(ctx, encoded.Shard, encoded.ID, request)
	if handler.Apply != nil && encoded.Shard == statemachine.SystemShard {
		slog.Info("cluster changed", "audit", true, "by", conn.Identity().Name, "operation", handler.Name,
			"request", request, "error", err)
	}
	if err != nil {
		return nil, err
	}
	return &executeResponse{wire.Encode(response)}, nil
}

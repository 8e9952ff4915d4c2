package resolver

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/dirlease"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

var resolveName = rpc.NewMethod[protocol.LookupRequest, protocol.LookupReply](830, "resolver.resolve_name")

// term is what the resolvers of all gateways use of one term of a shard's leader.
type term struct {
	leader          *shard.Leader
	directoryLeases *dirlease.Table[*rpc.Conn]
}

// ServeTerm answers the lookups for the shard of leader, with grants from leases, until stop is called.
func (r *Resolver) ServeTerm(leader *shard.Leader, leases *dirlease.Table[*rpc.Conn]) (stop func()) {
	return r.terms.AddTerm(leader, &term{leader, leases})
}

func (r *Resolver) serveName(
	ctx context.Context, conn *rpc.Conn, request *protocol.LookupRequest,
) (*protocol.LookupReply, error) {
	t, err := r.terms.GetTerm(r.node, request.GetShard())
	if err != nil {
		return nil, err
	}
	counter := t.directoryLeases.GetCounter()
	query := &namespace.FileQuery{
		Origin: namespace.Origin{NamesChecked: true}, File: model.FileRef{Location: request.Location}, IsStat: true,
	}
	result, err := namespace.Lookup.Call(ctx, t.leader, request.GetShard(), query)
	if err != nil && !status.Is(err, status.NotFound) {
		return nil, err
	}
	reply := &protocol.LookupReply{Found: err == nil}
	var directory model.InodeID
	if reply.Found {
		if reply.Snapshot.Stat = result.Reply.Snapshot.Stat; reply.Snapshot.Stat.Kind == model.KindDirectory {
			directory = reply.Snapshot.Stat.Inode
		}
	}
	reply.Lease = t.directoryLeases.Grant(conn, request.Lease, directory, counter)
	return reply, nil
}

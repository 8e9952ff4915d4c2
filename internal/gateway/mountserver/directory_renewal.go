package mountserver

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/dirlease"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// endedContext makes a read of a shard fail instead of waiting.
var endedContext = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

func (s *Server) renewDirectories(
	_ context.Context, conn *rpc.Conn, request *dirlease.RenewalRequest,
) (*dirlease.RenewalReply, error) {
	grants, err := s.grantRenewals(conn, request.Renewals)
	return &dirlease.RenewalReply{Grants: grants}, err
}

// grantRenewals never waits, so a shard without a quorum delays no other.
func (s *Server) grantRenewals(conn *rpc.Conn, renewals []dirlease.Renewal) ([]*dirlease.Grant, error) {
	if len(renewals) == 0 {
		return nil, nil
	}
	if len(renewals) > s.Node.ShardCount() {
		return nil, status.Errorf(status.InvalidArgument,
			"the request has %d renewals for %d shards", len(renewals), s.Node.ShardCount())
	}
	grants := make([]*dirlease.Grant, len(renewals))
	isHost := conn.Identity().Role != pki.RoleNode
	for index, renewal := range renewals {
		if isHost && s.Syncer.IsShardStale(renewal.Shard) { // The lookups of a host must check the bucket.
			continue
		}
		term, err := s.getServingTerm(renewal.Shard)
		if err == nil && term.leader.Read(endedContext, func(*statemachine.View) {}) == nil {
			grants[index] = new(term.directories.Grant(conn, renewal.Version, 0, 0))
		}
	}
	return grants, nil
}

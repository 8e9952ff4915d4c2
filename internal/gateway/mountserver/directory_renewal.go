package mountserver

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/api/dirlease"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// renewalTimeout bounds how long a shard without a quorum delays the renewals of the others.
const renewalTimeout = 20 * time.Millisecond

func (s *Server) renewDirectories(ctx context.Context, conn *rpc.Conn, request *dirlease.RenewalRequest) (*dirlease.RenewalReply, error) {
	if count := len(request.Renewals); count > s.Node.ShardCount() {
		return nil, status.Errorf(status.InvalidArgument, "the request has %d renewals for %d shards", count, s.Node.ShardCount())
	}
	reply := &dirlease.RenewalReply{Grants: make([]*dirlease.Grant, len(request.Renewals))}
	if s.isFeedStale() {
		return reply, nil
	}
	ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
	defer cancel()
	for index, renewal := range request.Renewals {
		term, err := s.getServingTerm(renewal.Shard)
		if err == nil && term.leader.Read(ctx, func(*statemachine.View) {}) == nil {
			reply.Grants[index] = new(term.directories.Grant(conn, renewal.Version, 0, 0))
		}
	}
	return reply, nil
}

// isFeedStale asks about a location that is never checked.
func (s *Server) isFeedStale() bool { return s.Syncer.NeedsCheck(model.Location{}) }

package mountserver

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// roundInterval is the least time between two rounds, each of which costs two messages per shard.
const roundInterval = 4 * time.Second

// readClock returns the boot clock of the leader of a stamp's shard.
var readClock = rpc.NewMethod[namespace.ClockQuery, namespace.ClockReading](485, "mountserver.read_clock")

func (s *Server) readLeaderClock(_ context.Context, _ *rpc.Conn, query *namespace.ClockQuery) (*namespace.ClockReading, error) {
	term, err := s.getTerm(query.Stamp.Shard)
	if err != nil {
		return nil, err
	}
	return &namespace.ClockReading{
		Term: term.leader.Term, TermStart: int64(term.start), Uptime: int64(clock.Now()), Node: s.Node.ID(),
		PeerUptime: int64(term.leader.BoundNodeClock(query.Peer, time.Duration(query.Stamp.Uptime))),
	}, nil
}

// orderWrites orders two writes that no round separates.
func (s *Server) orderWrites(ctx context.Context, pair *namespace.WritePair) (*namespace.WriteOrder, error) {
	objectClock, err := membership.CallShard(ctx, s.Node.Router(), pair.Object.Shard, readClock, &namespace.ClockQuery{Stamp: pair.Object})
	if err != nil {
		return nil, err
	}
	fileClock, err := membership.CallShard(ctx, s.Node.Router(), pair.File.Shard, readClock, &namespace.ClockQuery{Stamp: pair.File, Peer: objectClock.Node})
	if err != nil {
		return nil, err
	}
	return &namespace.WriteOrder{Pair: *pair, IsObjectOlder: pair.OrderByAge(objectClock, fileClock)}, nil
}

// startRounds proposes namespace.StartRounds unless it has applied.
func startRounds(ctx context.Context, leader *shard.Leader) error {
	var hasRounds bool
	err := leader.Read(ctx, func(view *statemachine.View) { hasRounds = namespace.HasRounds(view) })
	if err == nil && !hasRounds {
		_, err = namespace.StartRounds.Call(ctx, leader, leader.Shard, &wire.Empty{})
	}
	return err
}

// advanceRounds runs for each term of each shard. After a failure the next interval tries again.
func advanceRounds(ctx context.Context, leader *shard.Leader) {
	for leader.Shard == model.RootDirectory.Home() && clock.Sleep(ctx, roundInterval) == nil {
		var isDue bool
		if leader.ReadLocal(func(view *statemachine.View) { isDue = namespace.IsRoundDue(view) }) == nil && isDue {
			_, _ = namespace.AdvanceRound.Call(ctx, leader, leader.Shard, &wire.Empty{})
		}
	}
}

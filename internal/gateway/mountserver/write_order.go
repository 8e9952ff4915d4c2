package mountserver

import (
	"context"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	// roundInterval is the least time between two rounds, each of which costs two messages per shard.
	roundInterval = 4 * time.Second
	// formerLeaderTimeout bounds the delay of a rename by a gateway that does not answer.
	formerLeaderTimeout = time.Second
	maxLedTermCount     = 16
)

var (
	// readClock returns the boot clock of the leader of a stamp's shard.
	readClock = rpc.NewMethod[namespace.ClockQuery, namespace.ClockReading](485, "mountserver.read_clock")
	// readFormerClock fails unless the process has led the term of the stamp.
	readFormerClock = rpc.NewMethod[namespace.ClockQuery, namespace.ClockReading](870, "mountserver.read_former_clock")
)

// ledTerms holds the latest terms of each shard whose commands have readings of this process's clock.
type ledTerms struct {
	mutex   sync.Mutex
	byShard map[statemachine.ShardID][]uint64
}

func (l *ledTerms) recordTerm(_ context.Context, leader *shard.Leader) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	terms := l.byShard[leader.Shard]
	l.byShard[leader.Shard] = append(terms[max(0, len(terms)+1-maxLedTermCount):], leader.Term)
}

func (l *ledTerms) hasTerm(stamp *namespace.Stamp) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Contains(l.byShard[stamp.Shard], stamp.Term)
}

func (s *Server) registerWriteOrder() {
	led := &ledTerms{byShard: map[statemachine.ShardID][]uint64{}}
	s.Node.OnLeader(led.recordTerm)
	rpc.Handle(s.Node.Mux(), readClock, pki.RoleNode, s.readLeaderClock)
	rpc.Handle(s.Node.Mux(), readFormerClock, pki.RoleNode,
		func(_ context.Context, _ *rpc.Conn, query *namespace.ClockQuery) (*namespace.ClockReading, error) {
			if !led.hasTerm(&query.Stamp) {
				return nil, status.Errorf(status.NotFound, "this process has not led term %d of shard %d", query.Stamp.Term,
					query.Stamp.Shard)
			}
			return s.readOwnClock(query, query.Stamp.Term, 0), nil
		})
}

func (s *Server) readLeaderClock(
	_ context.Context, _ *rpc.Conn, query *namespace.ClockQuery,
) (*namespace.ClockReading, error) {
	term, err := s.getTerm(query.Stamp.Shard)
	if err != nil {
		return nil, err
	}
	return s.readOwnClock(query, term.leader.Term, term.start), nil
}

func (s *Server) readOwnClock(
	query *namespace.ClockQuery, term uint64, termStart time.Duration,
) *namespace.ClockReading {
	return &namespace.ClockReading{
		Term: term, TermStart: int64(termStart), Uptime: int64(clock.Now()), Node: s.Node.ID(),
		PeerUptime: int64(s.Node.BoundNodeClock(query.Peer, time.Duration(query.Stamp.Uptime))),
	}
}

// ClockReader reads the boot clocks of the leaders of any shard.
type ClockReader struct{ Node *shard.Node }

// readStampClock reads the clock that made the stamp of query if its process still runs, and otherwise the current
// leader's.
func (r ClockReader) readStampClock(ctx context.Context, query *namespace.ClockQuery) (*namespace.ClockReading, error) {
	router := r.Node.Router()
	reading, err := membership.CallShard(ctx, router, query.Stamp.Shard, readClock, query)
	if err != nil || reading.Term == query.Stamp.Term {
		return reading, err
	}
	holders := router.Topology().Shards[query.Stamp.Shard].ListHolders()
	for _, reply := range membership.CallNodes(ctx, router, holders, formerLeaderTimeout, readFormerClock, query) {
		if reply.Err == nil {
			return reply.Response, nil
		}
	}
	return reading, nil
}

// OrderWrites orders two writes that no round separates.
func (r ClockReader) OrderWrites(ctx context.Context, pair *namespace.WritePair) (*namespace.WriteOrder, error) {
	objectClock, err := r.readStampClock(ctx, &namespace.ClockQuery{Stamp: pair.Object})
	if err != nil {
		return nil, err
	}
	fileClock, err := r.readStampClock(ctx, &namespace.ClockQuery{Stamp: pair.File, Peer: objectClock.Node})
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

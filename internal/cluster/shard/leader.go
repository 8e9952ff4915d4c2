package shard

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

var ledShardGauge = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "duplexfs_shards_led",
	Help: "Shards that this node leads.",
})

// Leader is one term of leadership of one shard. As a statemachine.Caller it is bound to that term:
// once the term has ended, calls to its shard fail with status.NotLeader or status.Unavailable.
type Leader struct {
	Shard statemachine.ShardID
	Term  uint64

	node    *Node
	ctx     context.Context
	cancel  context.CancelFunc
	start   time.Time
	signals signalTable
	mailbox *mailbox
	barrier commitBarrier

	readLeases *readLeaseTable

	// usage is nil on a node without a PageStore.
	usage           *statemachine.Usage
	eviction        evictionState
	backgroundLoads *semaphore.Weighted
	// isServing is final once started is closed.
	isServing atomic.Bool
	started   chan struct{}

	isChangingReplicas atomic.Bool
	lastTransferAge    atomic.Int64 // a time.Duration since start

	mutex       sync.Mutex
	subscribers []func(event any) // copied on write
}

func startLeader(node *Node, shard statemachine.ShardID, term uint64) *Leader {
	leader := &Leader{Shard: shard, Term: term, node: node, start: time.Now(), started: make(chan struct{})}
	leader.ctx, leader.cancel = context.WithCancel(context.Background())
	leader.mailbox = newMailbox(leader)
	leader.readLeases = newReadLeaseTable(clock.Now() + statemachine.MaxReadLease)
	leader.eviction.initialize()
	if node.pages != nil {
		leader.usage, leader.backgroundLoads = &statemachine.Usage{}, semaphore.NewWeighted(maxBackgroundLoads)
	}
	workers := node.leaderWorkers
	if shard == statemachine.SystemShard {
		workers = []func(context.Context, *Leader){node.runController}
	}
	node.leaderTasks.Go(func() {
		if <-node.opened; !leader.startService() {
			return
		}
		ledShardGauge.Inc()
		defer ledShardGauge.Dec()
		for _, work := range workers {
			node.leaderTasks.Go(func() { work(leader.ctx, leader) })
		}
		leader.mailbox.run(leader.ctx)
	})
	return leader
}

// Context ends with the term.
func (l *Leader) Context() context.Context { return l.ctx }

// ShardCount implements statemachine.Caller.
func (l *Leader) ShardCount() int { return l.node.ShardCount() }

// Call implements statemachine.Caller. A call to another shard is routed as Node.Call is.
func (l *Leader) Call(
	ctx context.Context, shard statemachine.ShardID, id statemachine.OperationID, request wire.Message,
) (wire.Message, error) {
	return l.CallWithUrgency(ctx, shard, id, request, false)
}

// CallWithUrgency is Call. With isUrgent, a command for the leader's own shard never waits to share a round.
func (l *Leader) CallWithUrgency(
	ctx context.Context, shard statemachine.ShardID, id statemachine.OperationID, request wire.Message, isUrgent bool,
) (wire.Message, error) {
	if shard != l.Shard {
		return l.node.Call(ctx, shard, id, request)
	}
	if l.IsSuspended() {
		return nil, l.newSuspendedError()
	}
	handler, err := l.node.config.Registry.GetHandler(id)
	if err == nil && handler.Apply != nil {
		err = handler.CheckCommand(request, l.ShardCount())
	}
	if err != nil {
		return nil, err
	}
	for {
		sequence := l.signals.sequence.Load()
		var response wire.Message
		if handler.Read != nil {
			response, err = l.runQuery(ctx, handler, request)
		} else {
			response, err = l.runCommand(ctx, id, request, isUrgent)
		}
		if !status.Is(err, status.Pending) {
			return response, err
		}
		select {
		case <-l.signals.watch(statemachine.Signal(status.GetDetail(err)), sequence):
		case <-l.ctx.Done():
			return nil, l.node.newNotLeaderError(shard)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (l *Leader) runQuery(
	ctx context.Context, handler *statemachine.Handler, request wire.Message,
) (response wire.Message, err error) {
	if err := l.barrier.awaitOverdue(ctx); err != nil {
		return nil, err
	}
	if readErr := l.readAfterPreviews(ctx, func(view *statemachine.View) {
		response, err = handler.Read(view, request)
	}); readErr != nil {
		return nil, readErr
	}
	return response, err
}

func (l *Leader) runCommand(
	ctx context.Context, id statemachine.OperationID, request wire.Message, isUrgent bool,
) (wire.Message, error) {
	result, err := l.applyCommand(ctx, id, request, isUrgent)
	if err == nil {
		err = l.AwaitReadLeases(ctx)
	}
	if err != nil {
		return nil, err
	}
	return result.response, result.err
}

// Read runs read on state that includes every command that completed before the call. Unlike a query, it
// can miss a previewed command. If it needs evicted rows, read runs several times, and only the last run is valid.
func (l *Leader) Read(ctx context.Context, read func(*statemachine.View)) error {
	var scope statemachine.Scope
	err := l.readState(ctx, read, func(view *statemachine.View) { scope = view.Scope })
	if err != nil {
		return err
	}
	return l.readLeases.awaitScope(ctx, scope)
}

// ReadLocal runs read on state that includes every published event, without checking leadership.
func (l *Leader) ReadLocal(read func(*statemachine.View)) error {
	return l.node.ReadLocal(l.Shard, read)
}

// Subscribe passes each later Txn.Emit event of this term to receive, in apply order. receive must
// not block. A worker subscribes first and then reads the state, so that it misses nothing.
func (l *Leader) Subscribe(receive func(event any)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.subscribers = append(slices.Clip(l.subscribers), receive)
}

func (l *Leader) publishEffects(txn *statemachine.Txn, isUrgent bool) {
	l.eviction.recordCommand(txn.GetSizeChange())
	for _, signal := range txn.Signals {
		l.signals.raise(signal)
	}
	l.publishEvents(txn.Events, isUrgent)
}

func (l *Leader) publishEvents(events []any, isUrgent bool) {
	if len(events) == 0 {
		return
	}
	l.mutex.Lock()
	subscribers := l.subscribers
	l.mutex.Unlock()
	for _, event := range events {
		switch typed := event.(type) {
		case statemachine.MessageQueued:
			l.mailbox.enqueue(typed, isUrgent)
		case statemachine.DirtySetChanged:
			l.mailbox.requestDrain()
		case statemachine.SuspensionChanged:
			l.node.replaceLeader(l.Shard, startLeader(l.node, l.Shard, l.Term))
		default:
			for _, receive := range subscribers {
				receive(event)
			}
		}
	}
}

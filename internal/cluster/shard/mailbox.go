package shard

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	// flushInterval is the longest delay of a lazy message or of a trim.
	flushInterval = 500 * time.Millisecond
	// maxQueuedBytes bounds the memory of one outbox. Beyond it, messages are read from the state.
	maxQueuedBytes = 1 << 20
	// envelopeOverheadBytes is counted for each queued message, in addition to its payload.
	envelopeOverheadBytes = 48
	deliveryRetryDelay    = 100 * time.Millisecond
)

var flushPhase = rand.N(flushInterval)

// mailbox moves the messages of one led shard to their targets. The outbox in the state is the
// truth; the queues in memory only save reading it back.
type mailbox struct {
	leader *Leader
	// needsFlush is signalled when an outbox has lazy or delivered messages.
	needsFlush chan struct{}
	// needsDrain is set when the dirty sets of the shard can have ids.
	needsDrain atomic.Bool

	mutex    sync.Mutex
	outboxes map[statemachine.ShardID]*outbox
}

type outbox struct {
	target      statemachine.ShardID
	queue       []statemachine.Envelope
	queuedBytes int
	// needsRead is set when the state may hold undelivered messages that queue lacks.
	needsRead bool
	isSending bool
	// isUrgent is the statemachine.Delivery.IsUrgent of queue.
	isUrgent bool
	// Invariant: the target has applied every message up to delivered, and trimmed <= delivered.
	delivered, trimmed uint64
}

func newMailbox(leader *Leader) *mailbox {
	return &mailbox{leader: leader, needsFlush: make(chan struct{}, 1), outboxes: map[statemachine.ShardID]*outbox{}}
}

// run resumes the deliveries of earlier terms, and then flushes on demand until ctx ends.
func (m *mailbox) run(ctx context.Context) {
	var positions []statemachine.OutboxPosition
	var hasSkipped bool
	readMailboxes := func(view *statemachine.View) {
		positions, hasSkipped = statemachine.ListOutboxes(view), statemachine.HasSkippedMessages(view)
		if statemachine.HasDirtyIDs(view) {
			m.requestDrain()
		}
	}
	for m.leader.ReadLocal(readMailboxes) != nil {
		if clock.Sleep(ctx, deliveryRetryDelay) != nil {
			return
		}
	}
	if hasSkipped {
		// After a failure the messages stay stored for the next leader.
		go func() { _, _ = m.leader.applyCommand(ctx, statemachine.RetrySkipped.ID, &wire.Empty{}, false) }()
	}
	m.mutex.Lock()
	for _, position := range positions {
		box := m.getOutboxLocked(position.Target)
		box.delivered, box.needsRead = max(box.delivered, position.Sequence), true
		m.startSenderLocked(box, false)
	}
	m.mutex.Unlock()
	for {
		select {
		case <-m.needsFlush:
		case <-ctx.Done():
			return
		}
		// The shards of a node flush at the same instants, so that they share calls. Nodes do not, which spreads the work.
		if clock.Sleep(ctx, flushInterval-(clock.Now()+flushPhase)%flushInterval) != nil {
			return
		}
		m.drainDirtySets(ctx)
		m.flushOutboxes()
	}
}

// requestDrain does not block.
func (m *mailbox) requestDrain() {
	m.needsDrain.Store(true)
	m.requestFlush()
}

// drainDirtySets queues the messages for the ids that were added before the call. Later ids, and those of a failed
// command, wait for the next flush.
func (m *mailbox) drainDirtySets(ctx context.Context) {
	for hasIDs := m.needsDrain.Swap(false); hasIDs; {
		result, err := m.leader.applyCommand(ctx, statemachine.DrainDirtySets.ID, &wire.Empty{}, false)
		if err != nil {
			m.requestDrain()
			return
		}
		hasIDs = slices.Contains(result.txn.Events, any(statemachine.DirtySetChanged{}))
	}
}

func (m *mailbox) getOutboxLocked(target statemachine.ShardID) *outbox {
	box := m.outboxes[target]
	if box == nil {
		box = &outbox{target: target}
		m.outboxes[target] = box
	}
	return box
}

func (m *mailbox) requestFlush() {
	select {
	case m.needsFlush <- struct{}{}:
	default:
	}
}

// enqueue does not block. isUrgent is that of the command that has sent message.
func (m *mailbox) enqueue(message statemachine.MessageQueued, isUrgent bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	box := m.getOutboxLocked(message.Target)
	box.isUrgent = box.isUrgent || isUrgent && !message.Lazy
	if box.needsRead = box.needsRead || box.queuedBytes > maxQueuedBytes; !box.needsRead {
		box.queue = append(box.queue, message.Envelope)
		box.queuedBytes += len(message.Envelope.Payload) + envelopeOverheadBytes
	}
	if message.Lazy && box.queuedBytes < maxQueuedBytes/4 {
		m.requestFlush()
	} else {
		m.startSenderLocked(box, false)
	}
}

// flushOutboxes sends the lazy messages and deletes the delivered ones. A trim that fails is made up
// for by a later trim or by the next leader.
func (m *mailbox) flushOutboxes() {
	var trims []statemachine.OutboxPosition
	m.mutex.Lock()
	for _, box := range m.outboxes {
		m.startSenderLocked(box, true)
		if box.trimmed < box.delivered {
			box.trimmed = box.delivered
			trims = append(trims, statemachine.OutboxPosition{Target: box.target, Sequence: box.delivered})
		}
	}
	m.mutex.Unlock()
	if len(trims) > 0 {
		m.leader.submitCommand(statemachine.TrimOutboxes.ID, &statemachine.OutboxPositions{Positions: trims}, false)
	}
}

func (m *mailbox) startSenderLocked(box *outbox, isLazy bool) {
	if !box.isSending && (box.needsRead || len(box.queue) > 0) {
		box.isSending = true
		go m.sendUntilEmpty(m.leader.ctx, box, isLazy)
	}
}

// sendUntilEmpty keeps one delivery in flight. Messages that arrive meanwhile form the next one.
func (m *mailbox) sendUntilEmpty(ctx context.Context, box *outbox, isLazy bool) {
	for ; ; isLazy = false {
		m.mutex.Lock()
		envelopes, needsRead, delivered, isUrgent := box.queue, box.needsRead, box.delivered, box.isUrgent
		box.queue, box.queuedBytes, box.needsRead, box.isUrgent = nil, 0, false, false
		if len(envelopes) == 0 && !needsRead {
			box.isSending = false
			m.mutex.Unlock()
			return
		}
		m.mutex.Unlock()

		delivery := &statemachine.Delivery{Source: m.leader.Shard, Envelopes: envelopes, IsUrgent: isUrgent}
		position := &statemachine.OutboxPosition{Target: box.target, Sequence: delivered}
		var err error
		if needsRead {
			if delivery, err = statemachine.ReadOutbox.Call(ctx, m.leader, m.leader.Shard, position); err == nil &&
				len(delivery.Envelopes) == 0 {
				continue
			}
		}
		if err == nil {
			err = m.leader.AwaitReadLeases(ctx)
		}
		if err == nil {
			position, err = m.leader.node.deliverMessages(ctx, box.target, delivery, isLazy)
		}
		if err != nil {
			if clock.Sleep(ctx, deliveryRetryDelay) != nil {
				return
			}
			slog.Debug("message delivery failed", "source", m.leader.Shard, "target", box.target, "error", err)
		}

		m.mutex.Lock()
		if err == nil {
			box.delivered = max(box.delivered, position.Sequence)
		}
		hasReachedQueue := len(box.queue) > 0 && box.queue[0].Sequence <= box.delivered+1
		if err != nil || (needsRead && !hasReachedQueue) ||
			box.delivered < delivery.Envelopes[len(delivery.Envelopes)-1].Sequence {
			box.needsRead = true
		}
		m.mutex.Unlock()
		m.requestFlush()
	}
}

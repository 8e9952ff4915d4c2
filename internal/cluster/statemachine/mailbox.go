package statemachine

import (
	"encoding/binary"
	"errors"
	"fmt"

	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	tableOutbox   = 0x01 // target, sequence: Envelope
	tableSent     = 0x02 // target: last sequence sent
	tableReceived = 0x03 // source: last sequence applied
	tableTrimmed  = 0x04 // target: last sequence deleted
	tableSkipped  = 0x05 // source, sequence: Envelope that failed, for RetrySkipped

	maxDeliveryBytes = 1 << 20
)

// The operations with which the leader of a source shard moves its messages.
var (
	// ReadOutbox returns the next messages after a position, on the source shard.
	ReadOutbox = NewQuery[OutboxPosition, Delivery](1, "mailbox.read")
	// Deliver applies messages on the target shard. It skips duplicates and stops at a gap.
	Deliver = NewCommand[Delivery, OutboxPosition](2, "mailbox.deliver")
	// TrimOutbox deletes delivered messages on the source shard.
	TrimOutbox = NewCommand[OutboxPosition, wire.Empty](3, "mailbox.trim")
	// DeliverBatch and TrimOutboxes run Deliver and TrimOutbox for several shards in one command.
	DeliverBatch = NewCommand[Deliveries, OutboxPositions](833, "mailbox.deliver_batch")
	TrimOutboxes = NewCommand[OutboxPositions, wire.Empty](834, "mailbox.trim_outboxes")
)

// Message declares a one-way command from one state machine to another. Messages apply exactly
// once, and in order for each pair of source and target shard, across crashes and leader changes.
type Message[Request any] struct{ command Command[Request, wire.Empty] }

// MessageQueued is the event emitted for each message to another shard.
type MessageQueued struct {
	Target   ShardID
	Envelope Envelope
	// Lazy permits a delay of a fraction of a second, so that the message shares a delivery.
	Lazy bool
}

// NewMessage declares a message. *Request is a wire.Message type.
func NewMessage[Request any](id OperationID, name string) Message[Request] {
	return Message[Request]{NewCommand[Request, wire.Empty](id, name)}
}

// Handle registers apply, which must be deterministic.
func (m Message[Request]) Handle(registry *Registry, apply func(*Txn, *Request)) {
	m.command.Handle(registry, func(txn *Txn, request *Request) (*wire.Empty, error) {
		apply(txn, request)
		return nil, nil
	})
	registry.handlers[m.command.ID].IsMessage = true
}

// Send queues request for target and takes ownership of it. A message to the sender's own shard
// applies directly after the current command, atomically with it.
func (m Message[Request]) Send(txn *Txn, target ShardID, request *Request) {
	m.send(txn, target, request, false)
}

// SendLazily is Send for a message that no caller waits for.
func (m Message[Request]) SendLazily(txn *Txn, target ShardID, request *Request) {
	m.send(txn, target, request, true)
}

func (m Message[Request]) send(txn *Txn, target ShardID, request *Request, lazy bool) {
	if target == txn.Shard {
		txn.local = append(txn.local, localMessage{m.command.ID, wire.AsMessage(request)})
		return
	}
	envelope := Envelope{
		Sequence: kv.Increment(txn, kv.MakeKey(tableSent, uint64(target))),
		ID:       m.command.ID,
		Payload:  wire.Encode(wire.AsMessage(request)),
	}
	kv.SetRecord(txn, kv.MakeKey(tableOutbox, uint64(target), envelope.Sequence), &envelope)
	txn.Emit(MessageQueued{target, envelope, lazy})
}

// Broadcast sends request to every data shard. The handler must not modify request.
func (m Message[Request]) Broadcast(txn *Txn, request *Request) {
	for shard := 1; shard <= txn.ShardCount; shard++ {
		m.Send(txn, ShardID(shard), request)
	}
}

// ListOutboxes returns the trimmed position of each outbox that holds messages.
func ListOutboxes(reader kv.Reader) []OutboxPosition {
	var positions []OutboxPosition
	kv.ScanPrefix(reader, []byte{tableSent}, func(key, value []byte) bool {
		target := binary.BigEndian.Uint64(key[1:])
		trimmed := kv.GetUint64(reader, kv.MakeKey(tableTrimmed, target))
		if trimmed < binary.BigEndian.Uint64(value) {
			positions = append(positions, OutboxPosition{ShardID(target), trimmed})
		}
		return true
	})
	return positions
}

func registerMailbox(registry *Registry) {
	ReadOutbox.Handle(registry, registry.readOutbox)
	Deliver.Handle(registry, applyDelivery)
	TrimOutbox.Handle(registry, trimOutbox)
	DeliverBatch.Handle(registry, applyDeliveries)
	TrimOutboxes.Handle(registry, trimOutboxes)
	RetrySkipped.Handle(registry, retrySkipped)
	DrainDirtySets.Handle(registry, registry.drainDirtySets)
}

// compactPayload encodes a large message again. Cluster version 2 has stored messages that no command can carry in
// their encoding.
func (r *Registry) compactPayload(envelope *Envelope) {
	if len(envelope.Payload) <= maxDeliveryBytes {
		return
	}
	if _, request, err := r.DecodeRequest(envelope.ID, envelope.Payload); err == nil {
		envelope.Payload = wire.Encode(request)
	}
}

func (r *Registry) readOutbox(view *View, after *OutboxPosition) (*Delivery, error) {
	delivery := &Delivery{Source: view.Shard}
	byteCount := 0
	start := kv.MakeKey(tableOutbox, uint64(after.Target), after.Sequence+1)
	view.Scan(start, kv.MakeKey(tableOutbox, uint64(after.Target)+1), func(_, value []byte) bool {
		envelope := kv.DecodeRecord[Envelope](value)
		r.compactPayload(envelope)
		delivery.Envelopes = append(delivery.Envelopes, *envelope)
		byteCount += envelope.Msgsize()
		return byteCount < maxDeliveryBytes
	})
	return delivery, nil
}

func applyDelivery(txn *Txn, delivery *Delivery) (*OutboxPosition, error) {
	key := kv.MakeKey(tableReceived, uint64(delivery.Source))
	received := kv.GetUint64(txn, key)
	for index, envelope := range delivery.Envelopes {
		if envelope.Sequence != received+1 {
			continue
		}
		_, err := txn.Apply(envelope.ID, envelope.Payload)
		fault, isFault := errors.AsType[*FaultError](err)
		if isFault { // The repetition of the delivery continues here.
			fault.addLaterFaults(txn, delivery.Envelopes[index+1:])
			kv.SetUint64(txn, key, received)
			return nil, fault
		}
		if err != nil {
			// A retry would fail in the same way, and block every later message of the source.
			txn.Defects = append(txn.Defects,
				fmt.Errorf("skipped message %d from shard %d: %w", envelope.Sequence, delivery.Source, err))
			kv.SetRecord(txn, kv.MakeKey(tableSkipped, uint64(delivery.Source), envelope.Sequence), &envelope)
		}
		received++
	}
	kv.SetUint64(txn, key, received)
	return &OutboxPosition{txn.Shard, received}, nil
}

// addLaterFaults runs envelopes without effect, so that one load serves many messages.
func (e *FaultError) addLaterFaults(txn *Txn, envelopes []Envelope) {
	savepoint, defectCount := txn.GetSavepoint(), len(txn.Defects)
	for index := 0; index < min(len(envelopes), maxFaultCount) && len(e.Faults) < maxFaultCount; index++ {
		_, err := txn.Apply(envelopes[index].ID, envelopes[index].Payload)
		later, isFault := errors.AsType[*FaultError](err)
		if isFault {
			e.Faults = append(e.Faults, later.Faults...)
		}
	}
	txn.RevertTo(savepoint)
	txn.Defects = txn.Defects[:defectCount]
}

func applyDeliveries(txn *Txn, batch *Deliveries) (*OutboxPositions, error) {
	reply := &OutboxPositions{Positions: make([]OutboxPosition, len(batch.Deliveries))}
	for index := range batch.Deliveries {
		position, err := applyDelivery(txn, &batch.Deliveries[index])
		if err != nil {
			return nil, err
		}
		reply.Positions[index] = *position
	}
	return reply, nil
}

func trimOutboxes(txn *Txn, batch *OutboxPositions) (*wire.Empty, error) {
	for index := range batch.Positions {
		if _, err := trimOutbox(txn, &batch.Positions[index]); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

func trimOutbox(txn *Txn, position *OutboxPosition) (*wire.Empty, error) {
	key := kv.MakeKey(tableTrimmed, uint64(position.Target))
	trimmed := kv.GetUint64(txn, key)
	if sent := kv.GetUint64(txn, kv.MakeKey(tableSent, uint64(position.Target))); position.Sequence > sent {
		return nil, status.Errorf(status.InvalidArgument, "sequence %d exceeds the %d messages sent to shard %d",
			position.Sequence, sent, position.Target)
	}
	for ; trimmed < position.Sequence; trimmed++ {
		txn.Delete(kv.MakeKey(tableOutbox, uint64(position.Target), trimmed+1))
	}
	kv.SetUint64(txn, key, trimmed)
	return nil, nil
}

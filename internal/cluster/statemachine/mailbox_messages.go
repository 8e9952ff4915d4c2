package statemachine

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Envelope Delivery Deliveries OutboxPosition OutboxPositions
//msgp:replace ShardID with:uint32
//msgp:replace OperationID with:uint16

// Envelope is one message in an outbox.
type Envelope struct {
	// Sequence counts from 1, without gaps, for each pair of source and target shard.
	Sequence uint64
	ID       OperationID
	Payload  []byte `msg:",zerocopy"`
}

// Delivery is a run of consecutive messages from one shard.
type Delivery struct {
	Source    ShardID
	Envelopes []Envelope
	// IsUrgent means that an urgent command has sent one of the messages. It affects only the pacing of the delivery.
	IsUrgent bool
}

// OutboxPosition states that Target has applied the messages up to Sequence.
type OutboxPosition struct {
	Target   ShardID
	Sequence uint64
}

// Deliveries is the request of DeliverBatch.
type Deliveries struct{ Deliveries []Delivery }

// OutboxPositions is the response of DeliverBatch and the request of TrimOutboxes.
type OutboxPositions struct{ Positions []OutboxPosition }

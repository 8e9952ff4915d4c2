package feed

import (
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/s3sim/objects"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple Handle Message receiveRequest receiveResponse Update updateRequest shardRequest eventCount
//msgp:replace statemachine.ShardID with:uint32

// Handle identifies a message. It stays valid across leader changes.
type Handle struct {
	Shard statemachine.ShardID
	// ID is twice the event's number, plus 1 for an injected duplicate.
	ID uint64
}

// Message is one delivery of an event.
type Message struct {
	Handle Handle
	Event  objects.Event
	// Time is when the event was committed, in Unix nanoseconds.
	Time         int64
	ReceiveCount int
	// SendTime is when the message entered the queue, after the injected delay. Like FirstReceiveTime
	// it is in Unix nanoseconds.
	SendTime, FirstReceiveTime int64
}

// Update deletes a message, or hides it for Visibility from now.
type Update struct {
	Handle     Handle
	IsDelete   bool
	Visibility time.Duration
}

type shardRequest struct{ Shard statemachine.ShardID }

type receiveRequest struct {
	Shard      statemachine.ShardID
	Limit      int
	Visibility time.Duration
}

type receiveResponse struct {
	Messages []Message
	HasMore  bool
}

type updateRequest struct {
	Shard   statemachine.ShardID
	Updates []Update
}

type eventCount struct{ Count int64 }

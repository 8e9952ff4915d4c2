package shard

import (
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/replication"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// The operations in this range belong to the simulated store and to synchronization with the bucket.
// They involve bucket requests, which take longer than the delay of pacing.
const (
	firstPacedOperation statemachine.OperationID = 200
	lastPacedOperation  statemachine.OperationID = 399
)

func isForegroundOperation(id statemachine.OperationID) bool {
	switch id {
	case statemachine.TrimOutboxes.ID, statemachine.DeliverBatch.ID, statemachine.DrainDirtySets.ID,
		statemachine.ReservePages.ID, statemachine.EvictRows.ID, statemachine.LoadRows.ID, statemachine.ForgetPages.ID:
		return false
	}
	return id < firstPacedOperation || id > lastPacedOperation
}

// selectPriority puts every command that no file operation waits for in the background.
func selectPriority(id statemachine.OperationID, request wire.Message) replication.Priority {
	isForeground := isForegroundOperation(id)
	delivery, isDelivery := request.(*statemachine.Delivery)
	if isDelivery {
		isForeground = slices.ContainsFunc(delivery.Envelopes, func(envelope statemachine.Envelope) bool {
			return isForegroundOperation(envelope.ID)
		})
	}
	switch {
	case isForeground && isDelivery && delivery.IsUrgent:
		return replication.PriorityUrgent
	case isForeground:
		return replication.PriorityForeground
	}
	return replication.PriorityBackground
}

func (l *Leader) submitCommand(id statemachine.OperationID, request wire.Message, isUrgent bool) *replication.Proposal {
	priority := replication.PriorityUrgent
	if !isUrgent {
		priority = selectPriority(id, request)
	}
	command := encodeCommand(id, l.ShardCount(), request)
	var proposal *replication.Proposal
	l.barrier.addCommand(func(uptime time.Duration) <-chan struct{} {
		setCommandUptime(command, uptime)
		proposal = l.node.runtime.Submit(l.Shard, l.Term, command, priority)
		return proposal.Done()
	})
	return proposal
}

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

func isUrgentOperation(id statemachine.OperationID) bool {
	switch id {
	case statemachine.TrimOutboxes.ID, statemachine.DeliverBatch.ID, statemachine.DrainDirtySets.ID:
		return false
	}
	return id < firstPacedOperation || id > lastPacedOperation
}

// submitCommand paces every command that no file operation waits for.
func (l *Leader) submitCommand(id statemachine.OperationID, request wire.Message) *replication.Proposal {
	isUrgent := isUrgentOperation(id)
	if delivery, ok := request.(*statemachine.Delivery); ok {
		isUrgent = slices.ContainsFunc(delivery.Envelopes, func(envelope statemachine.Envelope) bool { return isUrgentOperation(envelope.ID) })
	}
	submit := l.node.runtime.SubmitPaced
	if isUrgent {
		submit = l.node.runtime.Submit
	}
	command := encodeCommand(id, l.ShardCount(), request)
	var proposal *replication.Proposal
	l.barrier.addCommand(func(uptime time.Duration) <-chan struct{} {
		setCommandUptime(command, uptime)
		proposal = submit(l.Shard, l.Term, command)
		return proposal.Done()
	})
	return proposal
}

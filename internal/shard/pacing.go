package shard

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/machine"
	"duplexfs.dev/duplexfs/internal/replication"
	"duplexfs.dev/duplexfs/internal/wire"
)

// The operations in this range belong to the simulated store and to synchronization with the bucket.
// They involve bucket requests, which take longer than the delay of pacing.
const (
	firstPacedOperation machine.OperationID = 200
	lastPacedOperation  machine.OperationID = 399
)

func isUrgentOperation(id machine.OperationID) bool {
	return id != machine.TrimOutbox.ID && (id < firstPacedOperation || id > lastPacedOperation)
}

// submitCommand paces every command that no file operation waits for.
func (l *Leader) submitCommand(id machine.OperationID, request wire.Message) *replication.Proposal {
	isUrgent := isUrgentOperation(id)
	if delivery, ok := request.(*machine.Delivery); ok {
		isUrgent = slices.ContainsFunc(delivery.Envelopes, func(envelope machine.Envelope) bool { return isUrgentOperation(envelope.ID) })
	}
	submit := l.node.host.SubmitPaced
	if isUrgent {
		submit = l.node.host.Submit
	}
	return submit(l.Shard, l.Term, encodeCommand(id, l.ShardCount(), request))
}

package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// checkDeadline returns nil if request id may take effect in this command, and otherwise the result
// with which its host can set a new deadline.
func checkDeadline(txn *statemachine.Txn, id *model.RequestID) *Result {
	now := model.ShardTime{Shard: txn.Shard, Term: txn.Term, Uptime: txn.Uptime}
	if id.IsValidAt(now) {
		return nil
	}
	return &Result{Step: StepRetry, Reply: protocol.FileReply{Outcome: protocol.OutcomeLate, Clock: now}}
}

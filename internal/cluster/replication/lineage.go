package replication

import (
	"go.etcd.io/raft/v3/raftpb"

	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// Commands from before version.FirstRolling can have other effects now, so replicas that replay one log from
// different checkpoints can reach different states. A lineage names the replicas whose states agree:
//
//  1. A replica that opens the state of an earlier version starts a lineage of its own.
//  2. A leader sends its lineage in the otherwise unused RejectHint of each append and heartbeat.
//  3. A follower of another lineage refuses entries until it has installed the leader's snapshot.
//
// A command therefore commits only on a majority of one lineage, which every later leader then has.

// upgradeRecord performs step 1. The record becomes durable together with the first state that
// clusterVersion produces, and a restart before that repeats the same replay.
func (s *storedReplica) upgradeRecord(clusterVersion uint32) {
	if s.record.Version != clusterVersion {
		s.record.Version, s.record.Lineage = clusterVersion, s.record.ID
		s.metadata.Replica = wire.Encode(s.record)
	}
}

func (r *replica) sharesLineage(fromLeader *raftpb.Message) bool {
	return fromLeader.GetRejectHint() == r.lineage
}

// admitAppend performs step 3. A leader whose commit index precedes this log has no snapshot that the
// log could continue. Neither has it a command of this version, so it may commit what it has.
func (r *replica) admitAppend(request *raftpb.Message) bool {
	return r.sharesLineage(request) || request.GetCommit() < r.log.baseIndex
}

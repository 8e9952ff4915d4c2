package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// One voter replaces another through joint consensus. Adding it first would give a zone that has both of them
// half of the votes. Every majority of all voters is also a joint quorum, so code that knows only that set is safe.

func (m *membership) isJoint() bool { return m.Outgoing != 0 }

// listVoters returns the ids of the voters other than excluded.
func (m *membership) listVoters(excluded uint64) (ids []uint64) {
	for _, each := range m.Members {
		if !each.IsLearner && each.ID != excluded {
			ids = append(ids, each.ID)
		}
	}
	return ids
}

// findReplacedVoter returns the voter whose replacement by the only learner reaches Target, or 0. For an even
// Target it returns 0, since a joint quorum is then larger than a majority of all voters.
func (m *membership) findReplacedVoter() uint64 {
	voters := m.listVoters(0)
	if len(m.Target)%2 == 0 || len(voters) != len(m.Target) || len(m.Members) != len(voters)+1 {
		return 0
	}
	surplus := slices.DeleteFunc(voters, func(id uint64) bool { return slices.Contains(m.Target, getNodeID(id)) })
	if len(surplus) != 1 {
		return 0
	}
	return surplus[0]
}

// makeJointEntry returns the change that replaces the voter outgoing by the learner incoming.
func (m membership) makeJointEntry(incoming, outgoing uint64) *raftpb.ConfChangeV2 {
	m.Members, m.Incoming, m.Outgoing = slices.Clone(m.Members), incoming, outgoing
	m.findNode(getNodeID(incoming)).IsLearner = false
	return &raftpb.ConfChangeV2{
		Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(),
		Changes: []*raftpb.ConfChangeSingle{
			{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &incoming},
			{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &outgoing},
		},
		Context: wire.Encode(&m),
	}
}

// makeJointExit returns the change that ends a joint configuration, and so removes m.Outgoing.
func (m membership) makeJointExit() *raftpb.ConfChangeV2 {
	m.Members = slices.DeleteFunc(slices.Clone(m.Members), func(each member) bool { return each.ID == m.Outgoing })
	m.Incoming, m.Outgoing = 0, 0
	return &raftpb.ConfChangeV2{Context: wire.Encode(&m)}
}

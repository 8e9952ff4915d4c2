package membership

import (
	"math"
	"slices"

	"duplexfs.dev/duplexfs/internal/platform/status"
)

// Validate implements statemachine.Validator.
func (m *Member) Validate(int) error {
	if m.ID == 0 || m.ID > math.MaxUint32 || m.State > StateRemoved {
		return status.Errorf(status.InvalidArgument, "a member has id %d and state %d, expected id 1 to %d and state 0 to %d",
			m.ID, uint8(m.State), uint32(math.MaxUint32), uint8(StateRemoved))
	}
	return nil
}

// Validate implements statemachine.Validator. It checks what routers and the controller index by.
func (t *Topology) Validate(shardCount int) error {
	if t.ShardCount() != shardCount || t.ReplicaCount < 1 || t.ReplicaCount > MaxReplicaCount {
		return status.Errorf(status.InvalidArgument,
			"the topology has %d shards and replica count %d, expected %d shards and 1 to %d",
			t.ShardCount(), t.ReplicaCount, shardCount, MaxReplicaCount)
	}
	for index, member := range t.Members {
		if err := member.Validate(shardCount); err != nil {
			return err
		}
		if index > 0 && member.ID <= t.Members[index-1].ID {
			return status.Errorf(status.InvalidArgument, "member %d follows member %d", member.ID, t.Members[index-1].ID)
		}
	}
	isUnknown := func(id NodeID) bool { return t.GetMember(id) == nil }
	for shard, placement := range t.Shards {
		if len(placement.Replicas) == 0 || isUnknown(placement.Leader) ||
			slices.ContainsFunc(placement.ListHolders(), isUnknown) {
			return status.Errorf(status.InvalidArgument, "placement %+v of shard %d has no replica or names an unknown node",
				placement, shard)
		}
	}
	return nil
}

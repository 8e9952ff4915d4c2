// Package membership owns the membership of a cluster, as a state machine on the system shard, and the
// routing of calls to nodes and shard leaders.
package membership

import (
	"cmp"
	"slices"

	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/version"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// NodeID identifies a node. 0 is no node.
type NodeID = uint64

func (s MemberState) String() string { return [...]string{"active", "draining", "removed"}[s] }

// RankFaults orders nodes from the best leader, with 0, to the worst.
func (m *Member) RankFaults() int {
	switch {
	case m.IsDown || m.HasCutLink:
		return 3
	case m.IsImpaired:
		return 2
	case m.IsSlow || m.IsDegraded:
		return 1
	}
	return 0
}

// ShardCount returns the number of data shards.
func (t *Topology) ShardCount() int { return max(len(t.Shards)-1, 0) }

// GetClusterVersion returns the version in which the nodes act. A cluster from before version.FirstRolling has none.
func (t *Topology) GetClusterVersion() int { return max(t.ClusterVersion, version.FirstRolling) }

// GetFirstNodeID returns the least node id of site. So a host of an earlier site, whose inode numbers mean other files
// here, takes no node for one of its own, even at the same address.
func GetFirstNodeID(site uint64) NodeID {
	const idsPerSite = 1000
	return site*idsPerSite + 1
}

// Clone returns a deep copy that the caller may modify.
func (t *Topology) Clone() *Topology { return kv.DecodeRecord[Topology](wire.Encode(t)) }

// GetMember returns the member with id, or nil.
func (t *Topology) GetMember(id NodeID) *Member {
	if index, found := t.findMember(id); found {
		return &t.Members[index]
	}
	return nil
}

// AddMember inserts member, whose id must be new.
func (t *Topology) AddMember(member Member) {
	index, _ := t.findMember(member.ID)
	t.Members = slices.Insert(t.Members, index, member)
}

func (t *Topology) findMember(id NodeID) (int, bool) {
	return slices.BinarySearchFunc(t.Members, id, func(member Member, id NodeID) int { return cmp.Compare(member.ID, id) })
}

// ListNodes returns the ids of the members that are not removed.
func (t *Topology) ListNodes() []NodeID {
	var ids []NodeID
	for _, member := range t.Members {
		if member.State != StateRemoved {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// IsUp reports whether id is a member that is believed to be running.
func (t *Topology) IsUp(id NodeID) bool {
	member := t.GetMember(id)
	return member != nil && member.State != StateRemoved && !member.IsDown
}

// CountActiveNodes returns the number of members in StateActive, whether up or down.
func (t *Topology) CountActiveNodes() int {
	count := 0
	for _, member := range t.Members {
		if member.State == StateActive {
			count++
		}
	}
	return count
}

// CountReplicas returns the number of shards that id holds or should hold.
func (t *Topology) CountReplicas(id NodeID) int {
	count := 0
	for _, placement := range t.Shards {
		if slices.Contains(placement.Voters, id) || slices.Contains(placement.Replicas, id) {
			count++
		}
	}
	return count
}

// AddRevocation inserts revocation unless its serial is already revoked.
func (t *Topology) AddRevocation(revocation Revocation) {
	if index, found := t.findRevocation(revocation.Serial); !found {
		t.Revocations = slices.Insert(t.Revocations, index, revocation)
	}
}

// IsRevoked reports whether the certificate with serial is revoked.
func (t *Topology) IsRevoked(serial string) bool {
	_, found := t.findRevocation(serial)
	return found
}

func (t *Topology) findRevocation(serial string) (int, bool) {
	return slices.BinarySearchFunc(t.Revocations, serial, func(entry Revocation, serial string) int {
		return cmp.Compare(entry.Serial, serial)
	})
}

// AuthorizePeer returns status.Fenced for a removed node and status.PermissionDenied for a revoked
// certificate.
func (t *Topology) AuthorizePeer(identity pki.Identity) error {
	if member := t.GetMember(identity.NodeID); member != nil && member.State == StateRemoved {
		return newRemovedError(member.ID)
	}
	if identity.NodeID != 0 && identity.NodeID < GetFirstNodeID(t.Site) {
		return status.Errorf(status.PermissionDenied, "%s belongs to a site before site %d", identity.Name, t.Site)
	}
	if t.IsRevoked(identity.Serial) || t.IsRevoked(identity.Issuer) || t.isNameRevoked(identity) {
		return status.Errorf(status.PermissionDenied, "certificate %s of %s is revoked", identity.Serial, identity.Name)
	}
	return nil
}

func newRemovedError(id NodeID) error {
	return status.Errorf(status.Fenced, "node %d was removed from the cluster", id)
}

// IsSettled reports whether no replica of the shard is being added or removed.
func (p *Placement) IsSettled() bool { return slices.Equal(p.Replicas, p.Voters) }

// ListHolders returns the voters, followed by the nodes that are becoming voters. The caller must
// not modify the result.
func (p *Placement) ListHolders() []NodeID {
	holders := slices.Clip(p.Voters)
	for _, id := range p.Replicas {
		if !slices.Contains(holders, id) {
			holders = append(holders, id)
		}
	}
	return holders
}

package replication

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple member membership replicaRecord hardState identity incarnation witness witnessList
//msgp:vartuple founding foundingGroup hello snapshotHeader

// member is one replica of a group.
type member struct {
	// ID is the Raft id: a serial number that the group never reuses, shifted left by 32, plus the node id.
	ID uint64
	// Disk binds the replica to one disk of the node.
	Disk      uint64
	IsLearner bool
}

// membership is the replicated configuration of a group.
type membership struct {
	// Target lists the nodes that should be voters.
	Target     []uint64
	Members    []member
	LastSerial uint64
	// Incoming and Outgoing are 0 except in a joint configuration. Each is then a voter in only one of its halves.
	Incoming, Outgoing uint64
}

// replicaRecord is stored atomically with the applied state of a replica.
type replicaRecord struct {
	ID         uint64
	Disk       uint64
	Membership membership
	// Version is the cluster version that produced the state, or 0 for version 1.
	Version uint32
	// Lineage is equal on replicas whose states agree; see lineage.go.
	Lineage uint64
}

// hardState is the log register of a group.
type hardState struct {
	Replica   uint64
	Term      uint64
	Vote      uint64
	Commit    uint64
	LastIndex uint64
	// IsRemoved prevents a delayed snapshot from creating Replica again.
	IsRemoved bool
}

// identity is the log register that identifies a disk and its history.
type identity struct {
	Disk uint64
	// Incarnations lists the most recent starts of the process, oldest first.
	Incarnations []incarnation
}

// incarnation is one run of the process.
type incarnation struct {
	ID uint64
	// FirstSequence is the first log batch that it wrote.
	FirstSequence uint64
}

// witness states that another node has reported log batch Sequence as durable.
type witness struct {
	Disk        uint64
	Incarnation uint64
	Sequence    uint64
}

// witnessList is the log register of another node: one witness for each recent disk, newest last.
type witnessList struct {
	Witnesses []witness
}

// founding is the initial configuration of a cluster. Every node stores it.
type founding struct {
	ClusterID uint64
	Groups    []foundingGroup
}

type foundingGroup struct {
	Group      uint32
	Membership membership
}

// hello is the first message in each direction of a connection.
type hello struct {
	Version     uint32
	Node        uint64
	IsSnapshot  bool
	Disk        uint64
	Incarnation uint64
	Founding    *founding
	// Witnesses describes the receiver.
	Witnesses []witness
}

// snapshotHeader precedes the data of a snapshot.
type snapshotHeader struct {
	Group      uint32
	Replica    uint64
	LeaderTerm uint64
	Index      uint64
	Term       uint64
	Membership membership
	Lineage    uint64
}

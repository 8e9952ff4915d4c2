package namespace

import "duplexfs.dev/duplexfs/internal/api/model"

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple ObjectWrite WritePair WriteOrder ClockQuery ClockReading Rounds RoundNumber RemovedDirectory

// ObjectWrite is the last import of a name.
type ObjectWrite struct {
	Stamp Stamp
	// Object is nil if it is empty or has a conflict copy already.
	Object        *model.ObjectRef
	Kind          model.Kind
	Attributes    model.Attributes
	NeedsMetadata bool
	// IsExport means that a gateway wrote the version, before a recovery or in an earlier cluster.
	IsExport bool
	// Directory is the directory that recorded a row of tableVacantWrite, or 0.
	Directory model.InodeID
	// Revision is the ImportRevision of a moved write, whose Stamp has only Inode.
	Revision model.Revision
	// Vacated is the previous object write, if a file program had taken that from the key. See vacated_writes.go.
	Vacated *ObjectWrite
	// VacatedExpiry is when the write stops counting as the Vacated of a later one, in Unix nanoseconds, or 0.
	VacatedExpiry int64
	// IsRetained means that Object has a retained copy.
	IsRetained bool
	// ImportRevision is the revision that the import gave the inode of Stamp, or 0 if that is unknown.
	ImportRevision model.Revision
	// VacatedDeadline is VacatedExpiry on the leader's boot clock, or nil.
	VacatedDeadline *model.ShardTime
}

// RemovedDirectory has the fields of DirectorySync that outlive a directory.
type RemovedDirectory struct {
	VacantWriteOwner model.InodeID
	VacantWriteEra   uint64
}

// WritePair holds the stamps of an object write and of the beginning of a file write.
type WritePair struct {
	Object, File Stamp
	// IsFileImported means that File is the import of the source of a rename. The write began after
	// that, and at most maxRenameDuration ago.
	IsFileImported bool
}

// WriteOrder is the result of WritePair.OrderByAge.
type WriteOrder struct {
	Pair          WritePair
	IsObjectOlder bool
	// Previous is the answer before this one for the same request, or nil.
	Previous *WriteOrder
}

// ClockQuery asks the leader of the shard of Stamp for a ClockReading. Peer is a node id, or 0.
type ClockQuery struct {
	Stamp Stamp
	Peer  uint64
}

// ClockReading is the boot clock of the leader of Term, in nanoseconds.
type ClockReading struct {
	Term uint64
	// TermStart follows every command of an earlier term.
	TermStart int64
	Uptime    int64
	Node      uint64
	// PeerUptime is a time that the boot clock of ClockQuery.Peer had reached at ClockQuery.Stamp, or 0.
	PeerUptime int64
}

// Rounds is one shard's state of the logical clock.
type Rounds struct {
	Current   uint64
	Requested uint64
	// Only the root's shard uses the next three. Target is the highest round that any shard has requested.
	Target           uint64
	Announced        uint64
	UnconfirmedCount int
	// IndexOffset is added to each Stamp.Index on any shard. A recovery raises it, because a surviving log can be shorter
	// than the lost one.
	IndexOffset uint64
}

// RoundNumber is the payload of the messages about one round.
type RoundNumber struct{ Number uint64 }

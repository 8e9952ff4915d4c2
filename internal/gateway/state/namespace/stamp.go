package namespace

import (
	"cmp"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
)

// WriteTimeResolution is the resolution of the times that S3 reports.
const WriteTimeResolution = time.Second

const (
	// maxRenameDuration is the default timeout of a file operation.
	maxRenameDuration = time.Minute
	// maxUploadDuration exceeds the day after which the recommended lifecycle rule aborts a multipart upload.
	maxUploadDuration = 7 * 24 * time.Hour
)

func makeStamp(txn *statemachine.Txn) *Stamp {
	rounds := getRounds(txn)
	stamp := &Stamp{
		Shard: txn.Shard, Index: rounds.IndexOffset + txn.Index, Term: txn.Term, Uptime: txn.Uptime, Round: rounds.Current,
	}
	if stamp.Round == 0 {
		stamp.Time = txn.Time
	}
	return stamp
}

// measureObjectAge returns a lower bound of the age of an imported version. It holds unless the
// bucket's clock has jumped and the gateway's is wrong in the same direction.
func measureObjectAge(txn *statemachine.Txn, request *keytable.Import) time.Duration {
	age := time.Duration(min(txn.Time, cmp.Or(request.StoreTime, request.WriteTime))-request.WriteTime) -
		WriteTimeResolution
	// Its WriteTime is the start of the upload.
	if keytable.IsMultipartETag(request.Version.ETag) && txn.ClusterVersion >= 3 {
		age -= maxUploadDuration
	}
	return max(0, age)
}

// OrderLogically reports whether the object write preceded the beginning of the file write, as far
// as the stamps alone tell.
func (p *WritePair) OrderLogically() (isObjectOlder, isKnown bool) {
	object, file := &p.Object, &p.File
	isSameShard := object.Shard == file.Shard
	switch {
	case p.IsFileImported && isSameShard && object.Index == file.Index: // one listing or one batch of events
		return true, true
	case file.Age > 0:
		return false, false
	case object.Round+roundDistance <= file.Round:
		return true, true
	case p.IsFileImported:
		isObjectOlder = isSameShard && object.Index < file.Index
		return isObjectOlder, isObjectOlder
	case isSameShard && file.Index == 0: // an open is no command
		isObjectOlder = cmp.Or(cmp.Compare(object.Term, file.Term), cmp.Compare(object.Uptime, file.Uptime)) < 0
		return isObjectOlder, isObjectOlder || object.Age == 0
	case isSameShard:
		return object.Index < file.Index, object.Index < file.Index || object.Age == 0
	}
	return false, false
}

// OrderByAge reports whether boot clocks prove that the object write preceded the beginning of the
// file write. objectClock and fileClock are of the shards of the two, and were read in that order, the
// second with the node of the first as its peer.
func (p *WritePair) OrderByAge(objectClock, fileClock *ClockReading) bool {
	if objectClock.Term < p.Object.Term {
		return false
	}
	importUptime := p.Object.Uptime
	if objectClock.Term > p.Object.Term {
		importUptime = objectClock.TermStart
	}
	objectAge := objectClock.Uptime - importUptime + int64(p.Object.Age)
	if p.IsFileImported && objectAge > int64(maxRenameDuration) {
		return true
	}
	if fileClock.Term != p.File.Term {
		return false
	}
	// A PeerUptime beyond the peer's own reading is from before a reboot.
	if began := fileClock.PeerUptime; began > 0 && began <= objectClock.Uptime &&
		importUptime-int64(p.Object.Age) < began-int64(p.File.Age) {
		return true
	}
	// Otherwise the ages decide. As for leases, the rates of two clocks may differ by 10%.
	return objectAge/10*9 > fileClock.Uptime-p.File.Uptime+int64(p.File.Age)
}

// IsSameImport reports whether s and other, which may be nil, identify one import.
func (s *Stamp) IsSameImport(other *Stamp) bool {
	return other != nil && s.Shard == other.Shard && s.Term == other.Term && s.Index == other.Index &&
		cmp.Or(s.OriginalInode, s.Inode) == cmp.Or(other.OriginalInode, other.Inode)
}

// transferTo returns the stamp of the same import, for the inode that has taken over its content.
func (s Stamp) transferTo(txn *statemachine.Txn, inode model.InodeID) Stamp {
	if txn.ClusterVersion >= 4 { // An older log has answers that must equal its stamps.
		s.OriginalInode = cmp.Or(s.OriginalInode, s.Inode)
	}
	s.Inode = inode
	return s
}

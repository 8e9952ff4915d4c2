package namespace

import (
	"cmp"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
)

// WriteTimeResolution is the resolution of the times that S3 reports.
const WriteTimeResolution = time.Second

func makeStamp(txn *statemachine.Txn) *Stamp {
	stamp := &Stamp{Shard: txn.Shard, Index: txn.Index, Term: txn.Term, Uptime: txn.Uptime, Round: getRounds(txn).Current}
	if stamp.Round == 0 {
		stamp.Time = txn.Time
	}
	return stamp
}

// measureObjectAge returns a lower bound of the age of an imported version. It holds unless the
// bucket's clock has jumped and the gateway's is wrong in the same direction.
func measureObjectAge(txn *statemachine.Txn, request *keytable.Import) time.Duration {
	return max(0, time.Duration(min(txn.Time, cmp.Or(request.StoreTime, request.WriteTime))-request.WriteTime)-WriteTimeResolution)
}

// OrderLogically reports whether the object write preceded the beginning of the file write, as far
// as the stamps alone tell.
func (p *WritePair) OrderLogically() (isObjectOlder, isKnown bool) {
	object, file := &p.Object, &p.File
	switch {
	case object.Round+roundDistance <= file.Round:
		return true, true
	case object.Shard == file.Shard && file.Index == 0: // an open is no command
		isObjectOlder = cmp.Or(cmp.Compare(object.Term, file.Term), cmp.Compare(object.Uptime, file.Uptime)) < 0
		return isObjectOlder, isObjectOlder || object.Age == 0
	case object.Shard == file.Shard:
		return object.Index < file.Index, object.Index < file.Index || object.Age == 0
	}
	return false, false
}

// OrderByAge reports whether boot clocks prove that the object write preceded the beginning of the
// file write. objectClock and fileClock are of the shards of the two, and were read in that order, the
// second with the node of the first as its peer.
func (p *WritePair) OrderByAge(objectClock, fileClock *ClockReading) bool {
	if fileClock.Term != p.File.Term || objectClock.Term < p.Object.Term {
		return false
	}
	importUptime := p.Object.Uptime
	if objectClock.Term > p.Object.Term {
		importUptime = objectClock.TermStart
	}
	// A PeerUptime beyond the peer's own reading is from before a reboot.
	if began := fileClock.PeerUptime; began > 0 && began <= objectClock.Uptime && importUptime-int64(p.Object.Age) < began {
		return true
	}
	// Otherwise the ages decide. As for leases, the rates of two clocks may differ by 10%.
	return (objectClock.Uptime-importUptime+int64(p.Object.Age))/10*9 > fileClock.Uptime-p.File.Uptime
}

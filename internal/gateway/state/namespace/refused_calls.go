package namespace

import (
	"encoding/binary"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// A gateway records each change of a name that an NFS host has retransmitted in the session of another gateway. The
// record links the attempts of that request, however many gateways fail before one answers it.

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple CallAttempt RefusedCall RefusedCallList

const (
	tableRefusedCall = 0x7e // host, digest: RefusedCall
	// RefusedCallLifetime is far longer than a takeover.
	RefusedCallLifetime = 2 * time.Minute
	maxRefusedCallCount = 4096
	// maxAttemptCount bounds the call ids of one record.
	maxAttemptCount = 64
)

// CallAttempt is one attempt of a request. Host and Digest identify the request apart from its session.
type CallAttempt struct{ Host, Digest, CallID uint64 }

// RefusedCall has the attempts of a request that were retransmitted. RepetitionID is the call id of the attempt after
// those, or 0 until that has arrived.
type RefusedCall struct {
	CallIDs      []uint64
	RepetitionID uint64
	Time         int64
}

// RefusedCallList is the response of ListRefusedCalls.
type RefusedCallList struct{ Digests []uint64 }

var (
	// RecordRefusal precedes the refusal of the session of an attempt.
	RecordRefusal = statemachine.NewCommand[CallAttempt, wire.Empty](1344, "namespace.record_refusal")
	// RecordRepetition returns the earlier attempts of a request, or none if another call has been its repetition.
	RecordRepetition = statemachine.NewCommand[CallAttempt, RefusedCall](1345, "namespace.record_repetition")
	// ListRefusedCalls returns the requests of CallAttempt.Host that have yet to be repeated.
	ListRefusedCalls = statemachine.NewQuery[CallAttempt, RefusedCallList](1346, "namespace.list_refused_calls")
)

func registerRefusedCalls(registry *statemachine.Registry) {
	RecordRefusal.Handle(registry, recordRefusal)
	RecordRepetition.Handle(registry, recordRepetition)
	ListRefusedCalls.Handle(registry, listRefusedCalls)
}

func (a *CallAttempt) makeKey() []byte { return kv.MakeKey(tableRefusedCall, a.Host, a.Digest) }

func (r *RefusedCall) hasExpired(now int64) bool { return now-r.Time > int64(RefusedCallLifetime) }

func (r *RefusedCall) isRepeatedByOther(attempt *CallAttempt) bool {
	return r.RepetitionID != 0 && r.RepetitionID != attempt.CallID
}

func recordRefusal(txn *statemachine.Txn, attempt *CallAttempt) (*wire.Empty, error) {
	remainingCount := sweepRefusedCalls(txn)
	record := kv.GetRecord[RefusedCall](txn, attempt.makeKey())
	switch {
	case record == nil && remainingCount >= maxRefusedCallCount:
		return nil, status.Errorf(status.NoSpace, "shard %d has %d refused NFS calls", txn.Shard, remainingCount)
	case record != nil && slices.Contains(record.CallIDs, attempt.CallID): // A gateway that was paused reports it late.
		return nil, nil
	case record == nil || record.isRepeatedByOther(attempt):
		record = &RefusedCall{}
	}
	callIDs := append(record.CallIDs[:min(len(record.CallIDs), maxAttemptCount-1)], attempt.CallID)
	kv.SetRecord(txn, attempt.makeKey(), &RefusedCall{CallIDs: callIDs, Time: txn.Time})
	return nil, nil
}

func sweepRefusedCalls(txn *statemachine.Txn) (remainingCount int) {
	var expired []string
	kv.ScanPrefix(txn, []byte{tableRefusedCall}, func(key, value []byte) bool {
		if kv.DecodeRecord[RefusedCall](value).hasExpired(txn.Time) {
			expired = append(expired, string(key))
		} else {
			remainingCount++
		}
		return true
	})
	for _, key := range expired {
		txn.Delete([]byte(key))
	}
	return remainingCount
}

func recordRepetition(txn *statemachine.Txn, attempt *CallAttempt) (*RefusedCall, error) {
	record := kv.GetRecord[RefusedCall](txn, attempt.makeKey())
	if record == nil || record.hasExpired(txn.Time) || record.isRepeatedByOther(attempt) {
		return &RefusedCall{}, nil
	}
	record.RepetitionID = attempt.CallID
	kv.SetRecord(txn, attempt.makeKey(), record)
	return record, nil
}

func listRefusedCalls(view *statemachine.View, query *CallAttempt) (*RefusedCallList, error) {
	list, prefix := &RefusedCallList{}, kv.MakeKey(tableRefusedCall, query.Host)
	kv.ScanPrefix(view, prefix, func(key, value []byte) bool {
		if kv.DecodeRecord[RefusedCall](value).RepetitionID == 0 {
			list.Digests = append(list.Digests, binary.BigEndian.Uint64(key[len(prefix):]))
		}
		return true
	})
	return list, nil
}

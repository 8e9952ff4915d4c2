package namespace

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/locks"
	"duplexfs.dev/duplexfs/internal/platform/failpoint"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// A lease's home broadcasts three messages in turn: registered, fenced and, once every shard has
// confirmed the fence, retired. The last frees the locks, because no shard can then accept a write of
// their holder. While a shard is unreachable, each other shard frees its own (lock_expiry.go).

// LeaseAcquired is the event emitted on the home of a new lease.
type LeaseAcquired struct{ Lease LeaseRecord }

// LeaseEnded is the event emitted on the home of a lease that is being fenced.
type LeaseEnded struct{ Epoch model.LeaseEpoch }

// GetLease returns the record of epoch, or nil.
func GetLease(reader kv.Reader, epoch model.LeaseEpoch) *LeaseRecord {
	return kv.GetRecord[LeaseRecord](reader, kv.MakeKey(tableLease, uint64(epoch)))
}

func putLease(txn *statemachine.Txn, lease *LeaseRecord) {
	kv.SetRecord(txn, kv.MakeKey(tableLease, uint64(lease.Epoch)), lease)
}

func wasRegistered(reader kv.Reader, epoch model.LeaseEpoch) bool {
	return epoch.Counter() <= kv.GetUint64(reader, kv.MakeKey(tableRegisteredLease, uint64(epoch.Home())))
}

func makeLeaseSignal(epoch model.LeaseEpoch) statemachine.Signal {
	return makeSlotSignal(model.RequestID{Epoch: epoch})
}

func newFencedError(epoch model.LeaseEpoch) error {
	return status.Errorf(status.Fenced, "lease epoch %d has expired", epoch)
}

// CheckLease returns nil if epoch is a live lease of host.
func CheckLease(reader kv.Reader, epoch model.LeaseEpoch, host string) error {
	return checkLeaseRecord(reader, GetLease(reader, epoch), epoch, host)
}

// checkLeaseRecord is CheckLease for lease, the record of epoch or nil.
func checkLeaseRecord(reader kv.Reader, lease *LeaseRecord, epoch model.LeaseEpoch, host string) error {
	switch {
	case lease == nil && !wasRegistered(reader, epoch):
		return statemachine.NewPending(makeLeaseSignal(epoch), "the lease is being registered")
	case lease != nil && lease.Host != host:
		return status.Errorf(status.PermissionDenied, "lease epoch %d does not belong to host %q", epoch, host)
	case (lease == nil || lease.Fenced) && !failpoint.IsDisabled(failpoint.Fencing):
		return newFencedError(epoch)
	}
	return nil
}

func acquireLease(txn *statemachine.Txn, request *LeaseRecord) (*LeaseRecord, error) {
	lease := &LeaseRecord{
		Epoch: model.MakeLeaseEpoch(txn.Shard, kv.Increment(txn, []byte{tableLeaseCounter})), Host: request.Host,
		Duration: request.Duration,
	}
	lease.HasDeadlines, lease.IsClaimed = request.HasDeadlines, request.IsClaimed
	leaseRegistered.Broadcast(txn, lease)
	txn.Emit(LeaseAcquired{*lease})
	return lease, nil
}

func registerLease(txn *statemachine.Txn, lease *LeaseRecord) {
	locks.CreateLeaseIndex(txn)
	putLease(txn, lease)
	kv.SetUint64(txn, kv.MakeKey(tableRegisteredLease, uint64(lease.Epoch.Home())), lease.Epoch.Counter())
	txn.Raise(makeLeaseSignal(lease.Epoch))
	if txn.Get(makeActivityKey(lease.Epoch)) != nil {
		recordLockActivity(txn, lease.Epoch)
	}
}

func refuseRenewals(txn *statemachine.Txn, request *protocol.LeaseRequest) (*LeaseRecord, error) {
	lease := GetLease(txn, request.Epoch)
	if lease == nil {
		return &LeaseRecord{}, nil
	}
	lease.RefusesRenewals = true
	putLease(txn, lease)
	return lease, nil
}

func expireLease(txn *statemachine.Txn, request *protocol.LeaseRequest) (*wire.Empty, error) {
	if lease := GetLease(txn, request.Epoch); lease != nil && !lease.isEnding() && request.Epoch.Home() == txn.Shard {
		leaseFenced.Broadcast(txn, request)
		txn.Emit(LeaseEnded{request.Epoch})
	}
	return nil, nil
}

func fenceLease(txn *statemachine.Txn, request *protocol.LeaseRequest) {
	locks.CreateLeaseIndex(txn)
	lease := GetLease(txn, request.Epoch)
	for _, lockSet := range locks.LoadByLease(txn, request.Epoch) {
		lease.HeldLock = lease.HeldLock || lease.HasDeadlines && lockSet.MayHoldLock(lease.Epoch)
	}
	lease.IsFenceLocal = false
	fenceLocally(txn, lease)
	fenceConfirmed.Send(txn, request.Epoch.Home(), &FenceOutcome{lease.Epoch, lease.HeldLock, lease.HeldName})
}

// isEnding reports whether the lease's home has begun to fence it on every shard.
func (l *LeaseRecord) isEnding() bool { return l.Fenced && !l.IsFenceLocal }

func fenceLocally(txn *statemachine.Txn, lease *LeaseRecord) {
	entries := listProvisionalEntries(txn, lease.Epoch)
	lease.Fenced = true
	lease.HeldName = lease.HeldName || lease.HasDeadlines && slices.ContainsFunc(entries, (*Entry).isExclusiveName)
	putLease(txn, lease)
	for _, entry := range entries {
		settleProvisional(txn, entry)
	}
}

func confirmFence(txn *statemachine.Txn, request *FenceOutcome) {
	lease := GetLease(txn, request.Epoch)
	lease.ConfirmedShards++
	lease.HeldLock, lease.HeldName = lease.HeldLock || request.HeldLock, lease.HeldName || request.HeldName
	putLease(txn, lease)
	if lease.ConfirmedShards == txn.ShardCount {
		leaseRetired.Broadcast(txn, &FenceOutcome{lease.Epoch, lease.HeldLock, lease.HeldName})
	}
}

func retireLease(txn *statemachine.Txn, request *FenceOutcome) {
	if lease := GetLease(txn, request.Epoch); lease.HasDeadlines {
		lease.HeldLock, lease.HeldName = request.HeldLock, request.HeldName
		retireResults(txn, lease)
	} else {
		kv.DeletePrefix(txn, kv.MakeKey(tableSlot, uint64(request.Epoch)), model.SlotCount)
	}
	txn.Delete(kv.MakeKey(tableLease, uint64(request.Epoch)))
	txn.Delete(makeActivityKey(request.Epoch))
	keepDrafts(txn, request.Epoch)
	deleteStoredViews(txn, request.Epoch)
	txn.Delete(makeReservationKey(request.Epoch))
	for _, entry := range listProvisionalEntries(txn, request.Epoch) {
		settleProvisional(txn, entry)
	}
	for _, location := range listLeaseDependentLocations(txn) {
		abandonRetiredOverwrite(txn, location)
	}
	for _, lockSet := range locks.LoadByLease(txn, request.Epoch) {
		if dropRetiredLocks(txn, lockSet) {
			commitLocks(txn, lockSet)
		}
	}
}

// dropRetiredLocks removes the locks and waiters of retired leases, and reports whether any existed.
func dropRetiredLocks(reader kv.Reader, lockSet *locks.Set) bool {
	return lockSet.DropLeases(func(epoch model.LeaseEpoch) bool {
		return GetLease(reader, epoch) == nil && wasRegistered(reader, epoch)
	})
}

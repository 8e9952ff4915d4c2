package namespace

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/locks"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// The home of a claimed host's leases records which client has claimed it last. A new claimant adopts the lease if that
// is live. Each shard then refuses the sequence numbers of the earlier client, and only then lists its inventory, so
// that nothing can change that afterwards.

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple ClaimCommand ClaimRecord InventoryQuery

const (
	tableClaim = 0x68 // key, host name: ClaimRecord
	// A claim deletes those of the next claimSweepCount records that are older than claimLifetime and have no lease.
	claimLifetime   = 7 * 24 * time.Hour
	claimSweepCount = 4
	// inventoryPageBytes ends a reply after the draft that exceeds it.
	inventoryPageBytes = 4 << 20
)

// ClaimCommand is the request of ClaimHost. Lease is that of AcquireLease.
type ClaimCommand struct {
	Claim protocol.HostClaim
	Lease LeaseRecord
}

// ClaimRecord is the last claim of a host.
type ClaimRecord struct {
	Boot, Claimant uint64
	Epoch          model.LeaseEpoch
	Time           int64
}

// InventoryQuery is the request of ListInventory.
type InventoryQuery struct {
	Host    string
	Request protocol.InventoryRequest
}

var (
	// ClaimHost is AcquireLease that adopts the live lease of the same run of the host.
	ClaimHost = statemachine.NewCommand[ClaimCommand, LeaseRecord](1161, "namespace.claim_host")
	// ListInventory returns the locks, the never-saved files and the drafts that a lease has on the shard.
	ListInventory = statemachine.NewQuery[InventoryQuery, protocol.Inventory](1162, "namespace.list_inventory")
	// CheckStandby fails if the lease has been fenced, or has something else than locks that excludes other hosts.
	CheckStandby = statemachine.NewQuery[protocol.LeaseRequest, wire.Empty](1343, "namespace.check_standby")

	leaseAdopted = statemachine.NewMessage[protocol.LeaseRequest](1163, "namespace.lease_adopted")
)

func registerAdoption(registry *statemachine.Registry) {
	ClaimHost.Handle(registry, claimHost)
	ListInventory.Handle(registry, listInventory)
	CheckStandby.Handle(registry, checkStandby)
	FindLockHolder.Handle(registry, findLockHolder)
	StoreViews.Handle(registry, storeViews)
	registerRefusedCalls(registry)
	registerReservations(registry)
	leaseAdopted.Handle(registry, recordAdoption)
}

func claimHost(txn *statemachine.Txn, command *ClaimCommand) (lease *LeaseRecord, err error) {
	claim := &command.Claim
	key := append(kv.MakeKey(tableClaim, claim.Key), command.Lease.Host...)
	previous := kv.GetRecord[ClaimRecord](txn, key)
	if previous != nil {
		if claim.IsReplacement && previous.Claimant != claim.Claimant {
			return nil, status.Errorf(status.Stale, "another gateway now serves host %q", command.Lease.Host)
		}
		lease = GetLease(txn, previous.Epoch)
	}
	switch {
	case lease == nil:
		lease, err = acquireLease(txn, &command.Lease)
	case lease.Fenced || lease.RefusesRenewals || previous.Boot != claim.Boot || claim.IsReplacement:
		_, _ = expireLease(txn, &protocol.LeaseRequest{Epoch: lease.Epoch}) // never fails
		lease, err = acquireLease(txn, &command.Lease)
	case previous.Claimant != claim.Claimant:
		lease.AdoptionCount++
		leaseAdopted.Broadcast(txn, &protocol.LeaseRequest{Epoch: lease.Epoch, AdoptionCount: lease.AdoptionCount})
	}
	if err != nil {
		return nil, err
	}
	sweepClaims(txn, key)
	kv.SetRecord(txn, key, &ClaimRecord{claim.Boot, claim.Claimant, lease.Epoch, txn.Time})
	return lease, nil
}

func checkStandby(view *statemachine.View, request *protocol.LeaseRequest) (*wire.Empty, error) {
	lease := GetLease(view, request.Epoch)
	if lease == nil || lease.Fenced || lease.RefusesRenewals {
		return nil, newFencedError(request.Epoch)
	}
	hasName := slices.ContainsFunc(listProvisionalEntries(view, lease.Epoch), (*Entry).isExclusiveName)
	if hasName || len(loadReservations(view, lease.Epoch).Reservations) > 0 {
		return nil, status.Errorf(status.WouldBlock, "lease epoch %d excludes other hosts", lease.Epoch)
	}
	return nil, nil
}

func sweepClaims(txn *statemachine.Txn, start []byte) {
	var outdated []string
	visitedCount := 0
	txn.Scan(start, []byte{tableClaim + 1}, func(key, value []byte) bool {
		record := kv.DecodeRecord[ClaimRecord](value)
		if txn.Time-record.Time > int64(claimLifetime) && GetLease(txn, record.Epoch) == nil {
			outdated = append(outdated, string(key))
		}
		visitedCount++
		return visitedCount < claimSweepCount
	})
	for _, key := range outdated {
		txn.Delete([]byte(key))
	}
}

// recordAdoption also withdraws the queued requests of the earlier client, whose grants nobody would learn of.
func recordAdoption(txn *statemachine.Txn, request *protocol.LeaseRequest) {
	lease := GetLease(txn, request.Epoch)
	lease.AdoptionCount = request.AdoptionCount
	putLease(txn, lease)
	txn.Raise(makeLeaseSignal(lease.Epoch))
	for _, lockSet := range locks.LoadByLease(txn, lease.Epoch) {
		if lockSet.Destination == 0 && lockSet.DropWaiters(lease.Epoch) {
			commitLocks(txn, lockSet)
		}
	}
}

// checkRequestLease is CheckLease that also refuses the requests of a client from which the lease has been adopted.
func checkRequestLease(reader kv.Reader, id *model.RequestID, host string) error {
	lease := GetLease(reader, id.Epoch)
	err := checkLeaseRecord(reader, lease, id.Epoch, host)
	if err == nil && lease != nil && id.Sequence < protocol.GetFirstSequence(lease.AdoptionCount) {
		return NewAdoptedError(id.Epoch)
	}
	return err
}

// NewAdoptedError returns the error for a client that has lost epoch to another.
func NewAdoptedError(epoch model.LeaseEpoch) error {
	message := fmt.Sprintf("another gateway has adopted lease epoch %d", epoch)
	return &status.Error{Code: status.Fenced, Message: message, Detail: protocol.DetailAdopted}
}

func isAdoptedError(err error) bool {
	return err != nil && status.Is(err, status.Fenced) && status.GetDetail(err) == protocol.DetailAdopted
}

func listInventory(view *statemachine.View, query *InventoryQuery) (*protocol.Inventory, error) {
	request, inventory := &query.Request, &protocol.Inventory{}
	epoch := request.Lease.Epoch
	err := CheckLease(view, epoch, query.Host)
	switch lease := GetLease(view, epoch); {
	case err != nil || lease == nil:
		return inventory, err
	case lease.AdoptionCount < request.Lease.AdoptionCount:
		return nil, statemachine.NewPending(makeLeaseSignal(epoch), "the lease is being adopted")
	case lease.AdoptionCount > request.Lease.AdoptionCount:
		return nil, NewAdoptedError(epoch)
	}
	if request.LastDraftID == 0 {
		addLocksAndNames(view, epoch, inventory)
		inventory.StoredViews = listStoredViews(view, epoch)
		err = addNameChanges(view, epoch, inventory)
	}
	if err != nil {
		return nil, err
	}
	byteCount := 0
	start, end := makeDraftKey(epoch, request.LastDraftID), kv.MakeKey(tableDraft, uint64(epoch)+1)
	view.Scan(append(start, 0), end, func(_, value []byte) bool {
		inventory.More = byteCount > inventoryPageBytes
		if !inventory.More {
			byteCount += len(value)
			inventory.Drafts = append(inventory.Drafts, kv.DecodeRecord[StagedDraft](slices.Clone(value)).describe())
		}
		return !inventory.More
	})
	return inventory, nil
}

func addLocksAndNames(reader kv.Reader, epoch model.LeaseEpoch, inventory *protocol.Inventory) {
	for _, lockSet := range locks.LoadByLease(reader, epoch) {
		lockSet.VisitLocks(func(lock model.Lock, isWaiting bool) {
			if lock.Epoch == epoch && !isWaiting {
				inventory.Locks = append(inventory.Locks, protocol.HeldLock{File: lockSet.File, Lock: lock})
			}
		})
	}
	for _, entry := range listProvisionalEntries(reader, epoch) {
		if entry.Unsaved {
			file := model.FileRef{Location: entry.location, Inode: entry.Stat.Inode}
			inventory.CreatedFiles = append(inventory.CreatedFiles,
				protocol.CreatedFile{File: file, IsExclusive: entry.isExclusiveName()})
		}
	}
}

// addNameChanges waits for a rename between shards, whose outcome the host can ask for.
func addNameChanges(reader kv.Reader, epoch model.LeaseEpoch, inventory *protocol.Inventory) (err error) {
	prefix := kv.MakeKey(tableSlot, uint64(epoch))
	kv.ScanPrefix(reader, prefix, func(key, value []byte) bool {
		result := kv.DecodeRecord[Result](value)
		switch {
		case result.CallID == 0 || result.Code != status.OK || result.Step == StepRetry:
		case result.Step == StepInProgress:
			id := model.RequestID{Epoch: epoch, Slot: uint16(binary.BigEndian.Uint64(key[len(prefix):]))}
			err = statemachine.NewPending(makeSlotSignal(id), "a request of the lease waits for another shard")
		case result.Reply.Outcome != protocol.OutcomeLate:
			applied := protocol.AppliedCall{CallID: result.CallID, Inode: result.Reply.Snapshot.Stat.Inode}
			if result.Reply.Outcome == protocol.OutcomeApplied {
				applied.Revision = result.Reply.Snapshot.Stat.Revision
			}
			inventory.AppliedCalls = append(inventory.AppliedCalls, applied)
		}
		return err == nil
	})
	return err
}

// getCallID returns the Result.CallID of command.
func getCallID(command Mutation) uint64 {
	switch command := command.(type) {
	case *CreateCommand:
		return command.Request.CallID
	case *LinkCommand:
		return command.Request.CallID
	case *RemoveCommand:
		return command.Request.CallID
	case *RenameCommand:
		return command.Request.CallID
	case *SaveCommand:
		request := &command.Request
		if !request.IsDraftOnly() && !request.Provisional && !request.OnlyRetains && request.Resume == 0 {
			return request.DraftID
		}
	}
	return 0
}

// describe separates the changes of d from their base again.
func (d *StagedDraft) describe() protocol.Draft {
	request := d.Command.Request
	content := request.Writes
	request.Retained, request.Unfinished, request.Writes = d.Retained, d.WasUnfinished, nil
	request.BaseSnapshot.Extents = content.Clip(0, d.Retained)
	for bounds := range slices.Chunk(d.WriteBounds, 2) {
		request.Writes = append(request.Writes, content.Clip(bounds[0], bounds[1])...)
	}
	return protocol.Draft{Request: request, RenameCount: d.RenameCount}
}

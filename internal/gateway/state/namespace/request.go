package namespace

import (
	"cmp"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	tableRetiredLease = 0x58 // the count of retired leases; index modulo retiredLeaseCount: epoch
	// retiredLeaseCount is the number of retired leases whose results are kept.
	retiredLeaseCount = 4096
)

// Mutation is a command that a host requested.
type Mutation interface {
	// GetHeader returns the origin, the request id and the location that selects the shard.
	GetHeader() (*Origin, model.RequestID, *model.Location)
}

func (c *CreateCommand) GetHeader() (*Origin, model.RequestID, *model.Location) {
	return &c.Origin, c.Request.ID, &c.Request.Location
}

func (c *SaveCommand) GetHeader() (*Origin, model.RequestID, *model.Location) {
	return &c.Origin, c.Request.ID, &c.Request.File.Location
}

func (c *SetAttributesCommand) GetHeader() (*Origin, model.RequestID, *model.Location) {
	return &c.Origin, c.Request.ID, &c.Request.File.Location
}

func (c *RemoveCommand) GetHeader() (*Origin, model.RequestID, *model.Location) {
	return &c.Origin, c.Request.ID, &c.Request.Location
}

func (c *RenameCommand) GetHeader() (*Origin, model.RequestID, *model.Location) {
	return &c.Origin, c.Request.ID, &c.Request.Source
}

func (c *LockCommand) GetHeader() (*Origin, model.RequestID, *model.Location) {
	return &c.Origin, c.Request.ID, &c.Request.File.Location
}

// applyOnce adds the deduplication of retries and the lease and deadline checks to a mutation. Failures
// are remembered too, so that a delayed duplicate cannot succeed after the host was told of a failure.
// A failure changes nothing else.
// Results outlive their lease, so status.Fenced means that the mutation never applied.
func applyOnce[M Mutation](
	apply func(*statemachine.Txn, M) (*Result, error),
) func(*statemachine.Txn, M) (*Result, error) {
	return func(txn *statemachine.Txn, command M) (*Result, error) {
		origin, id, _ := command.GetHeader()
		leaseErr := checkRequestLease(txn, &id, origin.Host)
		if leaseErr != nil && !isFormerHolder(txn, id.Epoch, origin.Host) {
			return nil, leaseErr
		}
		if stored := getResult(txn, id); stored != nil && stored.Sequence >= id.Sequence {
			if stored.Sequence > id.Sequence && isAdoptedError(leaseErr) {
				return nil, leaseErr // The adopter has reused the slot, and its host will ask there.
			}
			if stored.Sequence > id.Sequence {
				return nil, newSupersededError(id)
			}
			if stored.Step != StepRetry || origin.Attempt < stored.NextAttempt {
				return stored, nil
			}
		}
		if leaseErr != nil {
			return nil, leaseErr
		}
		if late := checkDeadline(txn, &id); late != nil {
			late.NextAttempt = origin.Attempt
			return late, nil
		}
		savepoint, eventCount := txn.GetSavepoint(), len(txn.Events)
		result, err := apply(txn, command)
		// Later entries of an older log count the ids and messages of its failed commands.
		if err != nil && txn.ClusterVersion >= 4 {
			txn.RevertTo(savepoint)
		}
		retry := requireCurrentPrefix(origin, txn.Events[eventCount:])
		if retry != nil {
			txn.RevertTo(savepoint)
			result = retry
		}
		switch {
		case isTransient(err):
			return nil, err
		case err != nil:
			result = newFailure(err)
		case result.Step == StepPrepare:
			return result, nil
		}
		result.Sequence, result.NextAttempt = id.Sequence, origin.Attempt+1
		result.CallID = getCallID(command)
		kv.SetRecord(txn, makeSlotKey(id), result)
		return result, nil
	}
}

// finishRequest replaces the StepInProgress result of id, unless the lease or the slot has moved on.
func finishRequest(txn *statemachine.Txn, id model.RequestID, result *Result) {
	if stored := getResult(txn, id); stored != nil && stored.Sequence == id.Sequence {
		result.Sequence, result.NextAttempt, result.CallID = stored.Sequence, stored.NextAttempt, stored.CallID
		kv.SetRecord(txn, makeSlotKey(id), result)
	}
	txn.Raise(makeSlotSignal(id))
}

func awaitResult(view *statemachine.View, id *model.RequestID) (*Result, error) {
	stored := getResult(view, *id)
	switch {
	case stored == nil:
		return nil, newFencedError(id.Epoch)
	case stored.Sequence != id.Sequence:
		return nil, newSupersededError(*id)
	case stored.Step == StepInProgress:
		return nil, statemachine.NewPending(makeSlotSignal(*id), "the request waits for another shard")
	}
	return stored, nil
}

// retireResults keeps the results of a retired lease, in place of those of the oldest one.
func retireResults(txn *statemachine.Txn, lease *LeaseRecord) {
	key := kv.MakeKey(tableRetiredLease, kv.Increment(txn, []byte{tableRetiredLease})%retiredLeaseCount)
	if oldest := kv.GetUint64(txn, key); oldest != 0 {
		kv.DeletePrefix(txn, kv.MakeKey(tableSlot, oldest), model.SlotCount+1)
	}
	kv.SetUint64(txn, key, uint64(lease.Epoch))
	kv.SetRecord(txn, kv.MakeKey(tableSlot, uint64(lease.Epoch)), lease)
}

// findLease is GetLease that also returns a retired lease whose results are kept.
func findLease(reader kv.Reader, epoch model.LeaseEpoch) *LeaseRecord {
	return cmp.Or(GetLease(reader, epoch), kv.GetRecord[LeaseRecord](reader, kv.MakeKey(tableSlot, uint64(epoch))))
}

// isFormerHolder reports whether host may read the results of epoch, which has expired.
func isFormerHolder(reader kv.Reader, epoch model.LeaseEpoch, host string) bool {
	lease := findLease(reader, epoch)
	return lease != nil && lease.Host == host
}

func getResult(reader kv.Reader, id model.RequestID) *Result {
	return kv.GetRecord[Result](reader, makeSlotKey(id))
}

func makeSlotKey(id model.RequestID) []byte {
	return kv.MakeKey(tableSlot, uint64(id.Epoch), uint64(id.Slot))
}

func makeSlotSignal(id model.RequestID) statemachine.Signal {
	return ^statemachine.Signal(uint64(id.Epoch)*model.SlotCount + uint64(id.Slot))
}

func newSupersededError(id model.RequestID) error {
	return status.Errorf(status.InvalidArgument, "slot %d has a request after sequence %d", id.Slot, id.Sequence)
}

func isTransient(err error) bool {
	code := status.GetCode(err)
	return code == status.Pending || code == status.Unlisted || code == status.NeedsExport
}

func newFailure(err error) *Result {
	result := &Result{Code: status.GetCode(err), Message: err.Error()}
	if isTransient(err) {
		result.Step = StepRetry
	}
	return result
}

func newResult(outcome protocol.Outcome, entry *Entry) *Result {
	result := &Result{Reply: protocol.FileReply{Outcome: outcome}}
	if entry != nil {
		result.Reply.Location, result.Reply.Snapshot.Stat = entry.location, entry.getVisibleStat()
	}
	return result
}

// newChangeResult is newResult for a change of entry, which is nil or in directory.
func newChangeResult(outcome protocol.Outcome, directory *Directory, entry *Entry) *Result {
	result := newResult(outcome, entry)
	if entry != nil {
		result.Prefix = directory.Prefix
	}
	return result
}

// requirePreparation returns the StepPrepare result if entry is a directory that still needs it.
func requirePreparation(origin *Origin, entry *Entry) *Result {
	if !entry.IsDirectory() || origin.PreparedDirectory == entry.Stat.Inode {
		return nil
	}
	result := newResult(protocol.OutcomeApplied, entry)
	result.Step = StepPrepare
	return result
}

// GetError returns the error that r holds, or nil.
func (r *Result) GetError() error {
	if r.Code == status.OK {
		return nil
	}
	return &status.Error{Code: r.Code, Message: r.Message}
}

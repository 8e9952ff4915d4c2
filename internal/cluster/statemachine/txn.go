package statemachine

import (
	"fmt"
	"runtime/debug"

	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// LogPosition describes the log entry that is being applied. It is equal on every replica.
type LogPosition struct {
	Shard      ShardID
	ShardCount int
	// Term is the Raft term of the entry, and so identifies the leader that proposed it.
	Term uint64
	// Index is the Raft index of the entry. Commands of one batch share it.
	Index uint64
	// Time is the proposer's wall clock in Unix nanoseconds. It can jump in either direction.
	Time int64
	// Uptime is the proposer's boot clock in nanoseconds. It is comparable only within one Term.
	Uptime int64
	// ClusterVersion is the proposer's version.GetActive. A command must have exactly the effects of that version,
	// because a replica can have that build. For a few seconds after a finalization, both versions alternate.
	// Below version.FirstRolling it must only allocate the same ids and send as many messages to each other shard,
	// because later entries and the logs of other shards refer to them by number.
	ClusterVersion int
}

// Signal names a condition that an operation waits for. Collisions only cause spurious retries.
type Signal uint64

// NewPending returns a status.Pending error. The Caller runs the operation again once a command on
// the same shard raises signal.
func NewPending(signal Signal, reason string) error {
	return &status.Error{Code: status.Pending, Message: reason, Detail: uint64(signal)}
}

// Txn is the state that the commands of one log entry change.
type Txn struct {
	kv.Txn
	LogPosition
	// Signals and Events collect the effects for the leader's memory. Followers discard them.
	Signals     []Signal
	Events      []any
	EarlyEvents []any
	// ChangedScopes may have duplicates.
	ChangedScopes []Scope
	// Defects describes each command that panicked and each message that was skipped. Both are bugs.
	Defects []error

	registry *Registry
	reverter kv.Reverter
	local    []localMessage
	paged    pagedTxn
}

type localMessage struct {
	id      OperationID
	request wire.Message
}

// NewTxn returns the Txn for one log entry. state has the resident rows.
func (r *Registry) NewTxn(state kv.Txn, position LogPosition) *Txn {
	reverter, canRevert := state.(kv.Reverter)
	if !canRevert {
		undo := &kv.UndoTxn{Txn: state}
		state, reverter = undo, undo
	}
	txn := &Txn{Txn: state, LogPosition: position, registry: r, reverter: reverter}
	txn.paged = pagedTxn{pagedReader: pagedReader{resident: state, registry: r}, writer: state, term: position.Term}
	if r.HasPagedTables() {
		txn.Txn = &txn.paged
	}
	return txn
}

// SetUsage makes t record its use of rows, which only a leader needs.
func (t *Txn) SetUsage(usage *Usage) { t.paged.usage = usage }

// GetSizeChange returns the growth of the resident rows of paged tables, in bytes. It is 0 without a Usage.
func (t *Txn) GetSizeChange() int64 { return t.paged.sizeChange }

// View returns the state for code that queries share.
func (t *Txn) View() *View { return &View{Reader: t.Txn, Shard: t.Shard, ShardCount: t.ShardCount} }

// Raise wakes the operations that wait for signal, once the writes of this entry are visible.
func (t *Txn) Raise(signal Signal) { t.Signals = append(t.Signals, signal) }

// Emit passes event to the workers of the shard's leader, once the writes of this entry are
// visible. Events are lost at a leader change, so a new leader recovers its work from the state.
func (t *Txn) Emit(event any) { t.Events = append(t.Events, event) }

// EmitEarly is Emit before any query can see the writes of this entry. The command can still be rolled back.
func (t *Txn) EmitEarly(event any) { t.EarlyEvents = append(t.EarlyEvents, event) }

// RecordChange keeps the leader from revealing this entry while a read lease on scope lasts.
func (t *Txn) RecordChange(scope Scope) {
	if count := len(t.ChangedScopes); count == 0 || t.ChangedScopes[count-1] != scope {
		t.ChangedScopes = append(t.ChangedScopes, scope)
	}
}

// Savepoint identifies the effects of a Txn so far.
type Savepoint struct {
	writes, signalCount, eventCount, earlyEventCount, localCount int
	sizeChange                                                   int64
}

// GetSavepoint returns the argument with which RevertTo undoes all later effects.
func (t *Txn) GetSavepoint() Savepoint {
	return Savepoint{
		t.reverter.GetSavepoint(), len(t.Signals), len(t.Events), len(t.EarlyEvents), len(t.local), t.paged.sizeChange,
	}
}

// RevertTo undoes the writes, messages, signals and events after savepoint, which the running handler has taken.
func (t *Txn) RevertTo(savepoint Savepoint) {
	t.reverter.RevertTo(savepoint.writes)
	t.Signals, t.Events = t.Signals[:savepoint.signalCount], t.Events[:savepoint.eventCount]
	t.EarlyEvents, t.paged.sizeChange = t.EarlyEvents[:savepoint.earlyEventCount], savepoint.sizeChange
	t.local = t.local[:min(savepoint.localCount, len(t.local))]
}

// Apply runs one encoded command, and then every message that it sent to its own shard.
//
// A command that panics has no effect and fails with status.Internal. Every replica would otherwise stop at that
// entry, at each start. One that needs evicted rows has no effect and fails with a *FaultError.
func (t *Txn) Apply(id OperationID, payload []byte) (response wire.Message, err error) {
	savepoint := t.GetSavepoint()
	defer func() {
		cause, faults := recover(), t.paged.faults
		if cause != nil || len(faults) > 0 {
			t.RevertTo(savepoint)
			t.local, t.paged.faults = nil, nil
		}
		if len(faults) > 0 { // The missing rows also explain a panic.
			response, err = nil, &FaultError{faults}
		} else if cause != nil {
			response, err = nil, status.Errorf(status.Internal, "operation %d was rolled back after a panic: %v", id, cause)
			t.Defects = append(t.Defects, fmt.Errorf("%w\n%s", err, debug.Stack()))
		}
	}()
	handler, request, err := t.registry.DecodeRequest(id, payload)
	if err != nil {
		return nil, err
	}
	if handler.Apply == nil {
		return nil, status.Errorf(status.InvalidArgument, "operation %s is not a command", handler.Name)
	}
	response, err = handler.Apply(t, request)
	for len(t.local) > 0 && len(t.paged.faults) == 0 {
		message := t.local[0]
		t.local = t.local[1:]
		if _, err := t.registry.handlers[message.id].Apply(t, message.request); err != nil {
			panic(fmt.Sprintf("message %d: %v", message.id, err))
		}
	}
	return response, err
}

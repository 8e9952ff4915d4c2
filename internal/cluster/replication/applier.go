package replication

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"duplexfs.dev/duplexfs/internal/cluster/replication/state"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	// maxApplyQueueBytes is the backlog at which further committed entries wait in the log.
	maxApplyQueueBytes = 2 << 20
	// followerWakeBytes is the backlog at which a follower applies without waiting for the next tick.
	followerWakeBytes = 128 << 10
	taskOverheadBytes = 128
	// maxApplyBatchBytes bounds the backlog whose writes are published together, while reads wait.
	maxApplyBatchBytes = 256 << 10
)

type taskKind uint8

const (
	taskApplyEntry taskKind = iota
	taskStartTerm
	taskEndTerm
	taskAcknowledge
	taskExit
)

type applyTask struct {
	kind        taskKind
	term, index uint64
	// An entry has encoded commands, with their proposals on the leader, or the next replicaRecord.
	commands  []byte
	proposals []*Proposal
	record    []byte
	// responses belongs to taskAcknowledge.
	responses []*raftpb.Message
	byteCount int64
}

// applier runs the state machine of one replica, so that its disk reads block no other group.
type applier struct {
	replica      *replica
	wake         chan struct{}
	exited       chan struct{}
	queuedBytes  atomic.Int64
	appliedIndex atomic.Uint64
	writeSets    writeSetQueue
	// results has those of the commands of the running batch.
	results []any
	// heldTasks and tickIndex belong to the loop. tickIndex is dispatchedIndex at the previous tick.
	heldTasks []applyTask
	tickIndex uint64
	// appliedIndex has been stalledIndex, with a backlog, for stalledTicks. Both belong to the loop.
	stalledIndex uint64
	stalledTicks int

	mutex sync.Mutex
	tasks []applyTask
}

func newApplier(r *replica) *applier {
	a := &applier{replica: r, wake: make(chan struct{}, 1), exited: make(chan struct{})}
	a.appliedIndex.Store(r.dispatchedIndex)
	return a
}

// dispatchCommitted queues committed entries. Raft counts them as applied at once, unless the applier lags.
func (r *replica) dispatchCommitted(request *raftpb.Message) {
	for _, entry := range request.Entries {
		r.dispatchEntry(entry)
	}
	queuedBytes := r.applier.queuedBytes.Load()
	if queuedBytes < maxApplyQueueBytes {
		r.acknowledgeApplied(r.dispatchedIndex, request.Responses)
	} else {
		r.applier.enqueue(applyTask{kind: taskAcknowledge, index: r.dispatchedIndex, responses: request.Responses})
	}
	if r.leadership == nil {
		r.log.evictThrough(r.dispatchedIndex)
	}
	if r.leadership != nil || queuedBytes >= maxApplyQueueBytes/2 {
		r.applier.wakeIfQueued()
	} else if queuedBytes >= followerWakeBytes {
		r.applier.releaseTasks(r.applier.writeSets.lastReceivedIndex)
	}
}

func (r *replica) hasApplyBacklog() bool { return r.acknowledgedIndex < r.dispatchedIndex }

func (r *replica) acknowledgeApplied(index uint64, responses []*raftpb.Message) {
	r.acknowledgedIndex = max(r.acknowledgedIndex, index)
	r.deliverResponses(responses)
}

func (r *replica) dispatchEntry(entry *raftpb.Entry) {
	r.dispatchedIndex = entry.GetIndex()
	task := applyTask{
		term: entry.GetTerm(), index: entry.GetIndex(), byteCount: int64(taskOverheadBytes + len(entry.Data)),
	}
	current := r.leadership
	isOwnEntry := current != nil && current.term == task.term
	switch {
	case entry.GetType() != raftpb.EntryNormal:
		r.applyMembershipChange(entry)
		task.record = wire.Encode(r.getRecord())
	case isOwnEntry && len(entry.Data) > 0:
		task.proposals, current.proposed[0] = current.proposed[0], nil
		task.commands, current.proposed = entry.Data, current.proposed[1:]
	default:
		task.commands = entry.Data
	}
	r.applier.enqueue(task)
	if isOwnEntry && !current.isAnnounced {
		current.isAnnounced = true
		r.applier.enqueue(applyTask{kind: taskStartTerm, term: task.term})
	}
}

func (a *applier) enqueue(task applyTask) {
	a.queuedBytes.Add(task.byteCount)
	a.heldTasks = append(a.heldTasks, task)
}

func (a *applier) wakeIfQueued() { a.releaseTasks(math.MaxUint64) }

// tick lets an entry wait one tick for its write set, which can follow the commit index.
func (a *applier) tick() {
	a.releaseTasks(max(a.tickIndex, a.writeSets.lastReceivedIndex))
	a.tickIndex = a.replica.dispatchedIndex
}

// releaseTasks starts the held tasks through the entry at lastIndex.
func (a *applier) releaseTasks(lastIndex uint64) {
	count := 0
	for count < len(a.heldTasks) && a.heldTasks[count].index <= lastIndex {
		count++
	}
	if count == 0 {
		return
	}
	a.mutex.Lock()
	a.tasks = append(a.tasks, a.heldTasks[:count]...)
	a.mutex.Unlock()
	a.heldTasks = slices.Delete(a.heldTasks, 0, count)
	sendWakeup(a.wake)
}

func (a *applier) run() {
	defer close(a.exited)
	r := a.replica
	var tasks []applyTask
	for range a.wake {
		a.mutex.Lock()
		tasks, a.tasks = a.tasks, tasks[:0]
		a.mutex.Unlock()
		for index := 0; index < len(tasks); index++ {
			switch task := &tasks[index]; task.kind {
			case taskApplyEntry:
				batch := takeEntryBatch(tasks[index:])
				a.applyEntries(batch)
				index += len(batch) - 1
			case taskStartTerm, taskEndTerm:
				r.runtime.config.StateMachine.SetLeadership(r.group, task.term, task.kind == taskStartTerm)
			case taskAcknowledge:
				applied, responses := task.index, task.responses
				r.runtime.postEvent(func() { r.acknowledgeApplied(applied, responses) })
			case taskExit:
				return
			}
		}
		clear(tasks)
	}
}

// takeEntryBatch returns the entries at the start of tasks, whose first task is one.
func takeEntryBatch(tasks []applyTask) []applyTask {
	var byteCount int64
	for index := range tasks {
		if tasks[index].kind != taskApplyEntry || byteCount >= maxApplyBatchBytes {
			return tasks[:index]
		}
		byteCount += tasks[index].byteCount
	}
	return tasks
}

func (a *applier) applyEntries(tasks []applyTask) {
	r := a.replica
	isApplied := r.partition.UpdateEach(len(tasks), func(index int, txn kv.Txn, metadata *state.Metadata) {
		a.applyEntry(&tasks[index], txn, metadata)
	}, func() {
		for _, result := range a.results {
			r.runtime.config.StateMachine.Reveal(r.group, result)
		}
	})
	clear(a.results)
	a.results = a.results[:0]
	for index := range tasks {
		task := &tasks[index]
		if !isApplied {
			failProposals(task.proposals, errClosed)
			continue
		}
		a.appliedIndex.Store(task.index)
		a.queuedBytes.Add(-task.byteCount)
		position := Position{r.group, task.term, task.index}
		for _, proposal := range task.proposals {
			r.runtime.config.StateMachine.Publish(position, proposal.priority, proposal.result)
			close(proposal.done)
		}
	}
}

func (a *applier) applyEntry(task *applyTask, txn kv.Txn, metadata *state.Metadata) {
	r := a.replica
	machine := r.runtime.config.StateMachine
	position := Position{r.group, task.term, task.index}
	writes, hasWrites := a.writeSets.takeWrites(position)
	if hasWrites && task.proposals == nil && r.runtime.config.WriteCheck == NoComparison {
		state.ApplyWrites(txn, writes, task.commands)
		writeSetCount.Inc()
	} else if task.proposals == nil {
		for command := range splitCommands(task.commands) {
			a.results = append(a.results, machine.Apply(txn, position, command))
		}
		if hasWrites {
			r.runtime.config.WriteCheck.checkWrites(txn, position, task.commands, writes)
		}
	}
	for _, proposal := range task.proposals {
		proposal.result = machine.Apply(txn, position, proposal.command)
		a.results = append(a.results, proposal.result)
	}
	if task.proposals != nil {
		r.workCount.Add(uint64(a.writeSets.recordWrites(position, txn, task.commands)))
	}
	metadata.Index, metadata.Term = task.index, task.term
	if task.record != nil {
		metadata.Replica = task.record
	}
}

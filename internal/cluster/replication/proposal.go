package replication

import (
	"context"
	"encoding/binary"
	"iter"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// MaxCommandBytes is the size limit of one command.
	MaxCommandBytes = 32 << 20
	// maxEntryBytes is the size up to which commands share an entry: (length u32 | command)...
	maxEntryBytes      = 512 << 10
	commandHeaderBytes = 4
)

// Proposal is a command on its way into the log.
type Proposal struct {
	command  []byte
	term     uint64
	priority Priority
	result   any
	err      error
	done     chan struct{}
	// appendTime is set for the first proposal of each entry.
	appendTime time.Duration
}

// proposalQueue holds the proposals of a replica until the next round of the loop.
type proposalQueue struct {
	mutex     sync.Mutex
	proposals []*Proposal
	byteCount int
	closed    bool
}

// Submit proposes command, and takes ownership of it, without blocking. The command is applied in
// term or never. Commands that are applied keep the order of their Submit calls.
func (rt *Runtime) Submit(group GroupID, term uint64, command []byte, priority Priority) *Proposal {
	proposal := &Proposal{command: command, term: term, priority: priority, done: make(chan struct{})}
	r, _, err := rt.getLeaderLease(group, proposal.term)
	if err == nil {
		err = r.enqueueProposal(proposal)
	}
	if err != nil {
		failProposals([]*Proposal{proposal}, err)
	}
	return proposal
}

// Wait returns the result of StateMachine.Apply. After status.Unavailable, which includes the end of
// ctx, the command may still be applied. After any other error it never is.
func (p *Proposal) Wait(ctx context.Context) (any, error) {
	select {
	case <-p.done:
		return p.result, p.err
	case <-ctx.Done():
		return nil, status.Errorf(status.Unavailable, "wait for a command to commit: %v", ctx.Err())
	}
}

// Done is closed once Wait no longer blocks.
func (p *Proposal) Done() <-chan struct{} { return p.done }

func failProposals(proposals []*Proposal, err error) {
	for _, proposal := range proposals {
		proposal.err = err
		close(proposal.done)
	}
}

func (r *replica) enqueueProposal(proposal *Proposal) error {
	queue := &r.proposals
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	switch {
	case len(proposal.command) > MaxCommandBytes:
		return status.Errorf(status.TooLarge, "a command of %d bytes exceeds the limit of %d", len(proposal.command),
			MaxCommandBytes)
	case queue.closed:
		return r.runtime.newNotLeaderError(r.group)
	case queue.byteCount > maxUncommittedBytes:
		return r.newOverloadedError()
	}
	queue.proposals = append(queue.proposals, proposal)
	queue.byteCount += commandHeaderBytes + len(proposal.command)
	r.runtime.scheduleProposal(r, len(queue.proposals) == 1, proposal.priority)
	return nil
}

func (r *replica) newOverloadedError() error {
	return status.Errorf(status.Overloaded, "group %d has too many uncommitted bytes", r.group)
}

// proposeQueued packs the queued commands into entries. On a stopped replica it fails them and closes the queue.
func (r *replica) proposeQueued() {
	queue := &r.proposals
	queue.mutex.Lock()
	proposals := queue.proposals
	queue.proposals, queue.byteCount, queue.closed = nil, 0, r.stopped
	queue.mutex.Unlock()

	for len(proposals) > 0 {
		count, byteCount := 0, 0
		for count < len(proposals) && byteCount < maxEntryBytes && proposals[count].term == proposals[0].term {
			byteCount += commandHeaderBytes + len(proposals[count].command)
			count++
		}
		if err := r.proposeEntry(proposals[:count], byteCount); err != nil {
			failProposals(proposals[:count], err)
		}
		proposals = proposals[count:]
	}
}

func (r *replica) proposeEntry(proposals []*Proposal, byteCount int) error {
	current := r.leadership
	if current == nil || current.term != proposals[0].term || current.transferTicks > 0 {
		return r.runtime.newNotLeaderError(r.group)
	}
	data := slices.Grow(r.runtime.entryBuffer[:0], byteCount)
	for _, proposal := range proposals {
		data = appendCommand(data, proposal.command)
	}
	if cap(data) <= 2*maxEntryBytes {
		r.runtime.entryBuffer = data
	}
	if r.runtime.writer.isBacklogged || r.raft.Propose(data) != nil {
		return r.newOverloadedError()
	}
	proposalCount.Add(float64(len(proposals)))
	entryCount.Inc()
	r.runtime.countCommands(len(proposals))
	r.allowDeferral(proposals)
	proposals[0].appendTime = r.runtime.now
	current.proposed = append(current.proposed, proposals)
	r.markReady()
	return nil
}

func appendCommand(data, command []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(data, uint32(len(command))), command...)
}

func splitCommands(data []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for len(data) > 0 {
			end := commandHeaderBytes + binary.LittleEndian.Uint32(data)
			if !yield(data[commandHeaderBytes:end:end]) {
				return
			}
			data = data[end:]
		}
	}
}

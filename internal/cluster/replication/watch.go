package replication

import (
	"bytes"
	"context"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"duplexfs.dev/duplexfs/internal/cluster/replication/state"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// An entry is committed once a majority of the voters has stored it in the entry's own term. A client
// that asks each replica learns that as soon as the leader does. See journal/decisions/lock-handover.md.

const (
	maxWatchCount = 64
	// maxWatchedEntryCount bounds the search for an entry that preceded its watch, and the length of a preview.
	maxWatchedEntryCount = 64
)

// StoredEntry says that one replica has an entry on its disk.
type StoredEntry struct {
	Position
	Replica uint64
	// Voters is set only by the leader, and only if it can preview the entry. Done is then closed once
	// the entry has applied or the term has ended.
	Voters []uint64
	Done   <-chan struct{}

	tag []byte
	// unapplied ends with this entry.
	unapplied []*raftpb.Entry
}

type entryWatch struct {
	ctx    context.Context
	tag    []byte
	stored chan *StoredEntry
}

// AwaitStored returns once this node has stored an uncommitted entry of group with a command that contains tag.
func (rt *Runtime) AwaitStored(ctx context.Context, group GroupID, tag []byte) (*StoredEntry, error) {
	watch := &entryWatch{ctx, tag, make(chan *StoredEntry, 1)}
	rt.postEvent(func() {
		if r := rt.getReplicas()[group]; r != nil && !r.stopped {
			r.addWatch(watch)
		}
	})
	select {
	case stored := <-watch.stored:
		return stored, nil
	case <-ctx.Done():
		return nil, status.Errorf(status.Unavailable, "wait for an entry of group %d: %v", group, ctx.Err())
	}
}

func (r *replica) addWatch(watch *entryWatch) {
	for index := r.dispatchedIndex +
		1; index <= min(r.log.getLastIndex(), r.dispatchedIndex+maxWatchedEntryCount); index++ {
		if r.matchWatch(watch, r.log.getSlot(index).cached) {
			return
		}
	}
	if r.notifyWatches(nil); len(r.watches) < maxWatchCount {
		r.watches = append(r.watches, watch)
	}
}

// notifyWatches follows the addition of entries, and of the hard state that came with them, to the log.
func (r *replica) notifyWatches(entries []*raftpb.Entry) {
	r.watches = slices.DeleteFunc(r.watches, func(watch *entryWatch) bool {
		return watch.ctx.Err() != nil ||
			slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool { return r.matchWatch(watch, entry) })
	})
}

func (r *replica) matchWatch(watch *entryWatch, entry *raftpb.Entry) bool {
	if entry.GetTerm() != r.hardState.Term || !bytes.Contains(entry.GetData(), watch.tag) {
		return false
	}
	stored := &StoredEntry{Position: Position{r.group, entry.GetTerm(), entry.GetIndex()}, Replica: r.id, tag: watch.tag}
	if current := r.leadership; current != nil && current.term == stored.Term && !current.isChangingMembership {
		r.preparePreview(stored)
		for _, remote := range r.remotes { // The fastest followers make the majority.
			remote.sendDeferred()
		}
	}
	r.runtime.runWhenBatchIsDurable(r.log.getSlot(stored.Index).sequence, func() { watch.stored <- stored })
	return true
}

func (r *replica) preparePreview(stored *StoredEntry) {
	applied := r.applier.appliedIndex.Load()
	if applied < r.log.baseIndex || stored.Index-applied > maxWatchedEntryCount {
		return
	}
	for index := applied + 1; index <= stored.Index; index++ {
		entry := r.log.getSlot(index).cached
		if entry == nil || entry.GetType() != raftpb.EntryNormal {
			return
		}
		stored.unapplied = append(stored.unapplied, entry)
	}
	for _, proposal := range slices.Concat(r.leadership.proposed...) {
		if bytes.Contains(proposal.command, stored.tag) {
			stored.Voters, stored.Done = r.membership.listVoters(0), proposal.Done()
			return
		}
	}
}

// ReplayUnapplied passes apply the commands that follow the state of reader, which comes from Runtime.Read, up
// to the one with the tag. It reports whether it reached that one.
func (e *StoredEntry) ReplayUnapplied(reader kv.Reader, apply func(Position, []byte)) bool {
	for _, entry := range e.unapplied {
		if entry.GetIndex() <= state.GetAppliedIndex(reader) {
			continue
		}
		for command := range splitCommands(entry.GetData()) {
			if apply(Position{e.Group, entry.GetTerm(), entry.GetIndex()}, command); entry.GetIndex() == e.Index &&
				bytes.Contains(command, e.tag) {
				return true
			}
		}
	}
	return false
}

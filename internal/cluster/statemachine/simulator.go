package statemachine

import (
	"context"
	"maps"
	"slices"

	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/version"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// Simulator runs state machines in memory and lets a test choose the order of message delivery.
// As a Caller it returns status.Pending instead of waiting. It is not safe for concurrent use.
type Simulator struct {
	// States is indexed by ShardID.
	States []*kv.Memory
	// ClusterVersion, Term, Time and Uptime are passed to each command; a test may change them.
	ClusterVersion int
	Term           uint64
	Time           int64
	Uptime         int64
	// Events and ChangedScopes collect those of every command until the test clears them.
	Events        []any
	ChangedScopes []Scope

	// Pages is the store of evicted rows, by PageObject.ID. FaultCount counts the attempts that needed one.
	Pages      map[uint64]*PageContent
	FaultCount int

	registry *Registry
	index    uint64
	// lastPageID is that of the last PageObject.
	lastPageID uint64
}

// Link is a pair of shards with undelivered messages.
type Link struct{ Source, Target ShardID }

// NewSimulator returns a simulator with shardCount empty data shards and the system shard.
func NewSimulator(registry *Registry, shardCount int) *Simulator {
	simulator := &Simulator{registry: registry, ClusterVersion: version.Cluster, Term: 1, Time: 1}
	simulator.Pages = map[uint64]*PageContent{}
	for range shardCount + 1 {
		simulator.States = append(simulator.States, kv.NewMemory())
	}
	return simulator
}

// Clone returns an independent copy, for exhaustive search.
func (s *Simulator) Clone() *Simulator {
	clone := *s
	clone.Events, clone.ChangedScopes = slices.Clone(s.Events), slices.Clip(s.ChangedScopes)
	clone.Pages = maps.Clone(s.Pages)
	clone.States = make([]*kv.Memory, len(s.States))
	for index, state := range s.States {
		clone.States[index] = state.Clone()
	}
	return &clone
}

// ShardCount implements Caller.
func (s *Simulator) ShardCount() int { return len(s.States) - 1 }

// Call implements Caller.
func (s *Simulator) Call(_ context.Context, shard ShardID, id OperationID, request wire.Message) (wire.Message, error) {
	handler, err := s.registry.GetHandler(id)
	if err != nil {
		return nil, err
	}
	if handler.Read != nil {
		var response wire.Message
		s.Read(shard, func(view *View) { response, err = handler.Read(view, request) })
		return response, err
	}
	if err := handler.CheckCommand(request, s.ShardCount()); err != nil {
		return nil, err
	}
	return s.runCommand(shard, id, request)
}

// Update runs apply as one log entry of shard. Unlike a replica, it panics on a defect.
func (s *Simulator) Update(shard ShardID, apply func(*Txn)) {
	s.index++
	position := LogPosition{shard, s.ShardCount(), s.Term, s.index, s.Time, s.Uptime, s.ClusterVersion}
	txn := s.registry.NewTxn(s.States[shard], position)
	if apply(txn); len(txn.Defects) > 0 {
		panic(txn.Defects[0])
	}
	s.Events, s.ChangedScopes = append(s.Events, txn.Events...), append(s.ChangedScopes, txn.ChangedScopes...)
}

// ListLinks returns the links that have undelivered messages.
func (s *Simulator) ListLinks() []Link {
	var links []Link
	for source, state := range s.States {
		for _, position := range ListOutboxes(state) {
			links = append(links, Link{ShardID(source), position.Target})
		}
	}
	return links
}

// DeliverNext delivers the oldest message of link, which must come from ListLinks.
func (s *Simulator) DeliverNext(link Link) {
	source := s.States[link.Source]
	sequence := kv.GetUint64(source, kv.MakeKey(tableTrimmed, uint64(link.Target))) + 1
	envelope := kv.GetRecord[Envelope](source, kv.MakeKey(tableOutbox, uint64(link.Target), sequence))
	delivery := &Delivery{Source: link.Source, Envelopes: []Envelope{*envelope}}
	_, _ = s.runCommand(link.Target, Deliver.ID, delivery)
	s.Update(link.Source, func(txn *Txn) { _, _ = trimOutbox(txn, &OutboxPosition{link.Target, sequence}) })
}

// DeliverAll drains dirty sets and delivers messages until neither remains.
func (s *Simulator) DeliverAll() {
	for hasWork := true; hasWork; {
		hasWork = false
		for shard, state := range s.States {
			if HasDirtyIDs(state) {
				hasWork = true
				_, _ = DrainDirtySets.Call(context.Background(), s, ShardID(shard), &wire.Empty{})
			}
		}
		for _, link := range s.ListLinks() {
			hasWork = true
			s.DeliverNext(link)
		}
	}
}

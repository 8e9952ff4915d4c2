package reconcile

import (
	"context"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

// Beyond Config.EagerImportRate, the events of new versions wait for their shard's next batch. Those of one key then
// share one import, and a new key needs no request to the bucket. See journal/decisions/imports-from-events.md.

const (
	// deferredEventDelay leaves half of the 1 s in which a write should reach the other side.
	deferredEventDelay    = 500 * time.Millisecond
	maxDeferredEventCount = 4096
	// newKeyBatchLength bounds the time for which one command keeps the lookups of its shard waiting.
	newKeyBatchLength = 64
	// eagerImportBurst is the time for which unused capacity of Config.EagerImportRate is kept.
	eagerImportBurst = 10 * time.Second
)

type deferredEvents = workqueue.Batcher[awaitedHints, struct{}]

func (t *term) newDeferredEvents() *deferredEvents {
	flush := func(events []awaitedHints) ([]struct{}, error) {
		t.importDeferredEvents(events)
		return nil, nil // Each event has its own waiter.
	}
	return workqueue.NewBatcher(deferredEventDelay, maxDeferredEventCount, flush)
}

// startEvents is scheduler.startHints for hints that no file operation waits for.
func (t *term) startEvents(keys []engine.KeyHints) *hintCall {
	call, events := newHintCall(keys)
	events = slices.DeleteFunc(events, func(event awaitedHints) bool {
		isDeferred := event.Hints.Trusted != nil && !t.service.eagerImportLimiter.Allow()
		if isDeferred {
			t.deferredEvents.Add(event)
		}
		return isDeferred
	})
	t.scheduler.queueHints(events, false)
	return call
}

func (t *term) importDeferredEvents(events []awaitedHints) {
	ctx, cancel := context.WithTimeout(t.leader.Context(), hintTimeout)
	defer cancel()
	// A key with several versions needs its history in any case.
	eventCounts := make(map[string]int, len(events))
	for index := range events {
		eventCounts[events[index].Key]++
	}
	var single, repeated []awaitedHints
	for _, event := range events {
		if eventCounts[event.Key] == 1 && !t.service.workers.areImportsStopped() {
			single = append(single, event)
		} else {
			repeated = append(repeated, event)
		}
	}
	t.scheduler.queueHints(repeated, false)
	var batches []newKeyBatch
	for events := range slices.Chunk(single, newKeyBatchLength) {
		batches = append(batches, t.selectNewKeys(ctx, events))
	}
	for _, batch := range batches {
		t.importNewKeys(ctx, batch)
	}
}

// newKeyBatch has the keys that were selected among events, or nil.
type newKeyBatch struct {
	events []awaitedHints
	keys   *engine.NewKeys
}

// selectNewKeys starts the import of each other key of events, which takes longer. After a failure that is all of them.
func (t *term) selectNewKeys(ctx context.Context, events []awaitedHints) newKeyBatch {
	keys := make([]engine.KeyHints, len(events))
	for index := range events {
		keys[index] = events[index].KeyHints
	}
	newKeys, err := t.engine.SelectNewKeys(ctx, t.leader.Shard, keys)
	if err != nil {
		t.scheduler.queueHints(events, false)
		return newKeyBatch{}
	}
	var others []awaitedHints
	for index, selected := 0, newKeys.Indexes; index < len(events); index++ {
		if len(selected) > 0 && selected[0] == index {
			selected = selected[1:]
		} else {
			others = append(others, events[index])
		}
	}
	t.scheduler.queueHints(others, false)
	return newKeyBatch{events, newKeys}
}

// importNewKeys leaves the keys that have ceased to be new to the scheduler, as it does all of them after a failure.
func (t *term) importNewKeys(ctx context.Context, batch newKeyBatch) {
	if batch.keys == nil {
		return
	}
	selected := slices.Clone(batch.keys.Indexes)
	err := t.engine.ImportNewKeys(ctx, t.leader.Shard, batch.keys)
	if err == nil {
		for _, index := range batch.keys.Indexes {
			batch.events[index].Hints = engine.Hints{}
		}
	}
	events := make([]awaitedHints, len(selected))
	for position, index := range selected {
		events[position] = batch.events[index]
	}
	t.scheduler.queueHints(events, false)
}

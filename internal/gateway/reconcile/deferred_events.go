package reconcile

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/platform/status"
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
	// newKeyCommandConcurrency keeps the rate of one directory from depending on the time of a commit.
	newKeyCommandConcurrency = 4
	// selectionLifetime is half the time for which a directory corrects the permissions that a new key has inherited.
	selectionLifetime = 5 * time.Second
	// eagerImportBurst is the time for which unused capacity of Config.EagerImportRate is kept.
	eagerImportBurst = 10 * time.Second
)

var errImportPostponed = status.Errorf(status.Pending, "the import from its event has timed out")

type deferredEvents = workqueue.Batcher[awaitedHints, struct{}]

func (t *term) newDeferredEvents() *deferredEvents {
	flush := func(events []awaitedHints) ([]struct{}, error) {
		newKeyImporter{&t.engine, t.scheduler, t.leader.Shard}.importEvents(events)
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

func (t *term) storeDeleteBound(ctx context.Context) error {
	if err := awaitClusterVersion(ctx, 5); err != nil {
		return err
	}
	t.engine.SkippedDeletes.EnableStorage()
	return t.engine.StoreDeleteBound(ctx, t.leader.Shard)
}

// newKeyEngine is the part of engine.Engine that a newKeyImporter runs.
type newKeyEngine interface {
	SelectNewKeys(context.Context, statemachine.ShardID, []engine.KeyHints) (*engine.NewKeys, error)
	ImportNewKeys(context.Context, statemachine.ShardID, *engine.NewKeys) error
}

// newKeyImporter imports the deferred events of one shard. A timeout never passes a new key to the scheduler, whose
// import needs requests: its event stays unacknowledged, and is delivered again.
type newKeyImporter struct {
	engine    newKeyEngine
	scheduler *scheduler
	shard     statemachine.ShardID
}

// keyEvents has the events of one key. Unless hasOtherVersion, they are all deliveries of the same one.
type keyEvents struct {
	events          []awaitedHints
	hasOtherVersion bool
}

func groupEventsByKey(events []awaitedHints) []keyEvents {
	keys, indexByKey := make([]keyEvents, 0, len(events)), make(map[string]int, len(events))
	for position, event := range events {
		index, isKnown := indexByKey[event.Key]
		if !isKnown {
			indexByKey[event.Key], keys = len(keys), append(keys, keyEvents{events: events[position : position+1 : position+1]})
			continue
		}
		key := &keys[index]
		key.hasOtherVersion = key.hasOtherVersion || !slices.Equal(key.events[0].Hints.Created, event.Hints.Created)
		key.events = append(key.events, event)
	}
	return keys
}

func (n newKeyImporter) importEvents(events []awaitedHints) {
	var others []awaitedHints
	keys := slices.DeleteFunc(groupEventsByKey(events), func(key keyEvents) bool {
		// A key with several versions needs its history in any case.
		isOther := key.hasOtherVersion || n.scheduler.workers.areImportsStopped()
		if isOther {
			others = append(others, key.events...)
		}
		return isOther
	})
	n.scheduler.queueHints(others, false)
	var batches []newKeyBatch
	var retries sync.WaitGroup
	defer retries.Wait()
	for keys := range slices.Chunk(keys, newKeyBatchLength) {
		batch, isTimeout := n.selectNewKeys(keys)
		if isTimeout {
			n.retryByDirectory(&retries, keys)
		} else {
			batches = append(batches, batch)
		}
	}
	var commands errgroup.Group
	commands.SetLimit(newKeyCommandConcurrency)
	for _, batch := range batches {
		commands.Go(func() error { n.importNewKeys(batch); return nil })
	}
	_ = commands.Wait()
}

// retryByDirectory keeps the keys whose path leads through an unavailable shard from failing the others.
func (n newKeyImporter) retryByDirectory(retries *sync.WaitGroup, keys []keyEvents) {
	keysByPrefix := map[string][]keyEvents{}
	for _, key := range keys {
		prefix := getKeyPrefix(key.events[0].Key)
		keysByPrefix[prefix] = append(keysByPrefix[prefix], key)
	}
	for _, keys := range keysByPrefix {
		retries.Go(func() {
			batch, isTimeout := n.selectNewKeys(keys)
			if isTimeout {
				n.postponeKeys(keys)
			} else {
				n.importNewKeys(batch)
			}
		})
	}
}

// postponeKeys ends the wait for the events of keys without an acknowledgement.
func (n newKeyImporter) postponeKeys(keys []keyEvents) {
	n.scheduler.mutex.Lock()
	defer n.scheduler.mutex.Unlock()
	for _, key := range keys {
		for _, event := range key.events {
			event.waiter.setResult(errImportPostponed)
		}
	}
}

// isOverload reports whether err is a timeout of ctx, or a refusal for lack of capacity.
func isOverload(ctx context.Context, err error) bool {
	return err != nil && ctx.Err() != nil || status.Is(err, status.Overloaded)
}

// newKeyBatch has the selection among keys.
type newKeyBatch struct {
	keys      []keyEvents
	selection *engine.NewKeys
	deadline  time.Time
}

// selectNewKeys starts the import of each other one of keys, which takes longer. After a failure that is all of them,
// so that the scheduler reports a lasting one. After a timeout it does nothing.
func (n newKeyImporter) selectNewKeys(keys []keyEvents) (_ newKeyBatch, isTimeout bool) {
	ctx, cancel := context.WithTimeout(n.scheduler.ctx, hintTimeout)
	defer cancel()
	deadline := time.Now().Add(selectionLifetime)
	hints := make([]engine.KeyHints, len(keys))
	for index := range keys {
		hints[index] = keys[index].events[0].KeyHints
	}
	selection, err := n.engine.SelectNewKeys(ctx, n.shard, hints)
	if isOverload(ctx, err) {
		return newKeyBatch{}, true
	}
	if err != nil {
		selection = &engine.NewKeys{}
	}
	var others []awaitedHints
	for index, key := range keys {
		if _, isSelected := slices.BinarySearch(selection.Indexes, index); !isSelected {
			others = append(others, key.events...)
		}
	}
	n.scheduler.queueHints(others, false)
	return newKeyBatch{keys, selection, deadline}, false
}

// importNewKeys leaves the keys that have ceased to be new to the scheduler, as it does all of them after a failure.
func (n newKeyImporter) importNewKeys(batch newKeyBatch) {
	selected := slices.Clone(batch.selection.Indexes)
	ctx, cancel := context.WithDeadline(n.scheduler.ctx, batch.deadline)
	defer cancel()
	err := ctx.Err()
	if err == nil {
		err = n.engine.ImportNewKeys(ctx, n.shard, batch.selection)
	}
	var events []awaitedHints
	for _, index := range selected {
		if isOverload(ctx, err) {
			n.postponeKeys(batch.keys[index : index+1])
			continue
		}
		_, isNew := slices.BinarySearch(batch.selection.Indexes, index)
		for _, event := range batch.keys[index].events {
			if isNew && err == nil {
				event.Hints = engine.Hints{}
			}
			events = append(events, event)
		}
	}
	n.scheduler.queueHints(events, false)
}

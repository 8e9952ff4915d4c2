package objects

import (
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// String returns the eventName of an S3 notification.
func (n EventName) String() string {
	return [...]string{
		CreatedByPut:        "ObjectCreated:Put",
		CreatedByCopy:       "ObjectCreated:Copy",
		CreatedByUpload:     "ObjectCreated:CompleteMultipartUpload",
		Removed:             "ObjectRemoved:Delete",
		DeleteMarkerCreated: "ObjectRemoved:DeleteMarkerCreated",
		TestEvent:           "s3:TestEvent",
	}[n]
}

func (w *writer) addEvent(mutation *Mutation, name EventName, summary Summary) {
	if mutation.Event != NoEvent {
		w.events = append(w.events, Event{name, mutation.Name.Key, summary, uint64(w.allocateRank())})
	}
}

func appendEvents(txn *statemachine.Txn, events []Event) {
	if len(events) == 0 {
		return
	}
	firstNumber := kv.GetUint64(txn, makeCounterKey(counterEvents))
	kv.SetRecord(txn, kv.MakeKey(tableEvents, firstNumber), &EventBatch{firstNumber, txn.Time, events})
	kv.SetUint64(txn, makeCounterKey(counterEvents), firstNumber+uint64(len(events)))
}

func deleteEvents(txn *statemachine.Txn, request *EventNumbers) (*wire.Empty, error) {
	deletedCount := kv.GetUint64(txn, makeCounterKey(counterDeletedEvents))
	for _, number := range request.Numbers {
		key := kv.MakeKey(tableEvents, number)
		if batch := kv.GetRecord[EventBatch](txn, key); batch != nil {
			deletedCount += uint64(len(batch.Events))
			txn.Delete(key)
		}
	}
	kv.SetUint64(txn, makeCounterKey(counterDeletedEvents), deletedCount)
	return nil, nil
}

// CountEvents returns the number of stored events.
func CountEvents(reader kv.Reader) int64 {
	return int64(kv.GetUint64(reader, makeCounterKey(counterEvents)) - kv.GetUint64(reader,
		makeCounterKey(counterDeletedEvents)))
}

// ReadEvents returns the stored batches from the event number start until they hold limit events,
// and the number at which to continue.
func ReadEvents(reader kv.Reader, start uint64, limit int) (batches []*EventBatch, next uint64) {
	next = kv.GetUint64(reader, makeCounterKey(counterEvents))
	if start >= next || limit <= 0 {
		return nil, start
	}
	reader.Scan(kv.MakeKey(tableEvents, start), kv.MakeKey(tableEvents, next), func(_, value []byte) bool {
		batch := kv.DecodeRecord[EventBatch](value)
		batches = append(batches, batch)
		if limit -= len(batch.Events); limit <= 0 {
			next = batch.FirstNumber + uint64(len(batch.Events))
		}
		return limit > 0
	})
	return batches, next
}

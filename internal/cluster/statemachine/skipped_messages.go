package statemachine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// A message whose handler fails is a bug. Its target stores it and continues, so that it blocks no later message.
// Each new leader applies the stored messages again, so the upgrade that fixes the handler also completes them.

// RetrySkipped applies the skipped messages of a shard, in the order of each source, and deletes those that succeed.
var RetrySkipped = NewCommand[wire.Empty, wire.Empty](1063, "mailbox.retry_skipped")

// HasSkippedMessages reports whether RetrySkipped has work.
func HasSkippedMessages(reader kv.Reader) (hasAny bool) {
	kv.ScanPrefix(reader, []byte{tableSkipped}, func(_, _ []byte) bool {
		hasAny = true
		return false
	})
	return hasAny
}

func retrySkipped(txn *Txn, _ *wire.Empty) (*wire.Empty, error) {
	var keys [][]byte
	kv.ScanPrefix(txn, []byte{tableSkipped}, func(key, _ []byte) bool {
		keys = append(keys, slices.Clone(key))
		return true
	})
	for _, key := range keys {
		envelope := kv.GetRecord[Envelope](txn, key)
		_, err := txn.Apply(envelope.ID, envelope.Payload)
		if err == nil {
			txn.Delete(key)
			continue
		}
		if errors.Is(err, errFault) {
			return nil, err
		}
		source := binary.BigEndian.Uint64(key[1:])
		defect := fmt.Errorf("message %d from shard %d failed again: %w", envelope.Sequence, source, err)
		txn.Defects = append(txn.Defects, defect)
	}
	return nil, nil
}

package statemachine

import (
	"encoding/binary"
	"slices"

	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// A suspended shard delivers no message, so a recovery reads the outboxes itself.

// GetMailboxSequences returns the last sequence that the shard has applied from each data shard, and the last that it
// has deleted from its outbox for each. Index 0 is shard 1.
func GetMailboxSequences(view *View) (received, trimmed []uint64) {
	for shard := range uint64(view.ShardCount) {
		received = append(received, kv.GetUint64(view, kv.MakeKey(tableReceived, shard+1)))
		trimmed = append(trimmed, kv.GetUint64(view, kv.MakeKey(tableTrimmed, shard+1)))
	}
	return received, trimmed
}

// ScanStoredMessages visits about maxDeliveryBytes of the outboxes and the skipped messages, from the row start on, and
// returns the next start or nil. applied has the last sequence that each target has applied from this shard.
func ScanStoredMessages(
	reader kv.Reader, start []byte, applied []uint64, visit func(envelope *Envelope, isApplied bool),
) (next []byte) {
	if len(start) == 0 {
		start = []byte{tableOutbox}
	}
	byteCount := 0
	reader.Scan(start, []byte{tableSkipped + 1}, func(key, value []byte) bool {
		if byteCount >= maxDeliveryBytes {
			next = slices.Clone(key)
			return false
		}
		if key[0] == tableOutbox || key[0] == tableSkipped {
			envelope, index := kv.DecodeRecord[Envelope](slices.Clone(value)), binary.BigEndian.Uint64(key[1:])-1
			visit(envelope, key[0] == tableOutbox && index < uint64(len(applied)) && envelope.Sequence <= applied[index])
			byteCount += len(value)
		}
		return true
	})
	return next
}

// DecodeEnvelope returns the request in envelope, or nil unless that is a valid m.
func (m Message[Request]) DecodeEnvelope(envelope *Envelope) *Request {
	if envelope.ID != m.command.ID {
		return nil
	}
	request := new(Request)
	_, err := wire.AsMessage(request).UnmarshalMsg(envelope.Payload)
	if err != nil {
		return nil
	}
	return request
}

package replication

import (
	"bytes"
	"encoding/binary"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"duplexfs.dev/duplexfs/internal/cluster/replication/state"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// A leader sends its followers the writes of each entry that it has applied, which spares them the
// reads and the decoding. Write sets are neither logged nor resent: a follower that lacks one runs
// the commands, with the same result.
//
// A batch is a sequence of: index u64 | term u64 | length u32 | write set.
const (
	writeSetHeaderBytes = 20
	// Copying more than maxBytesPerWrite to a follower costs more than running the command there.
	maxBytesPerWrite = 2 << 10
	maxUnsentBytes   = 2 << 20
	// maxReceivedBytes covers seconds of a hot group, since a follower needs write sets most when it lags.
	maxReceivedBytes = 16 << 20
	// maxAliasedBatches bounds the frames that a lagging follower retains. Further batches are copied.
	maxAliasedBatches = 128
)

// writeSetQueue passes write sets between the applier and the loop. It is safe for concurrent use.
type writeSetQueue struct {
	// buffer belongs to the applier, and lastReceivedIndex to the loop.
	buffer            []byte
	lastReceivedIndex uint64

	mutex         sync.Mutex
	unsent        []byte
	received      [][]byte
	receivedBytes int
}

func (q *writeSetQueue) recordWrites(position Position, txn kv.Txn, entry []byte) (writeCount int) {
	writes := state.AppendWrites(q.buffer[:0], txn, entry)
	if cap(writes) <= flushFrameBytes {
		q.buffer = writes
	}
	writeCount, byteCount := state.CountWrites(txn), len(writes)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if byteCount <= writeCount*maxBytesPerWrite && len(q.unsent)+byteCount <= maxUnsentBytes {
		q.unsent = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(q.unsent, position.Index), position.Term)
		q.unsent = append(binary.LittleEndian.AppendUint32(q.unsent, uint32(byteCount)), writes...)
	}
	return writeCount
}

// sendWriteSets precedes each append and heartbeat, so it needs no frame of its own.
func (r *replica) sendWriteSets() {
	q := &r.applier.writeSets
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.unsent) == 0 {
		return
	}
	message := &raftpb.Message{Type: msgWriteSets.Enum(), From: &r.id, RejectHint: &r.lineage, Context: q.unsent}
	for _, remote := range r.remotes {
		if message.To = &remote.ID; remote.isLive() {
			r.sendInOrder(remote, message)
		}
	}
	if q.unsent = q.unsent[:0]; cap(q.unsent) > flushFrameBytes {
		q.unsent = nil
	}
}

func (q *writeSetQueue) addBatch(batch []byte) {
	for rest := batch; len(rest) > 0; rest = rest[writeSetHeaderBytes+binary.LittleEndian.Uint32(rest[16:]):] {
		q.lastReceivedIndex = binary.LittleEndian.Uint64(rest)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(batch) > 0 && q.receivedBytes < maxReceivedBytes {
		if len(q.received) >= maxAliasedBatches {
			batch = bytes.Clone(batch)
		}
		q.received, q.receivedBytes = append(q.received, batch), q.receivedBytes+len(batch)
	}
}

// takeWrites returns the write set of the entry at position, and discards those of earlier entries.
func (q *writeSetQueue) takeWrites(position Position) (writes []byte, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.received) > 0 && !found {
		batch := q.received[0]
		index, term := binary.LittleEndian.Uint64(batch), binary.LittleEndian.Uint64(batch[8:])
		if index > position.Index {
			break
		}
		end := writeSetHeaderBytes + int(binary.LittleEndian.Uint32(batch[16:]))
		writes, found = batch[writeSetHeaderBytes:end], index == position.Index && term == position.Term
		if q.received[0], q.receivedBytes = batch[end:], q.receivedBytes-end; end == len(batch) {
			q.received[0], q.received = nil, q.received[1:]
		}
	}
	return writes, found
}

package client

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// The next mount replays the changes of a process's read history from a log, so the keys must not depend on a seed.

// readRecordBytes is the length of a key and a value.
const readRecordBytes = 16

func appendReadRecord(log []byte, key, value uint64) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(log, key), value)
}

// replayLog applies the records of log. An empty or damaged log makes p incomplete.
func (p *processReads) replayLog(log []byte) {
	p.isIncomplete = len(log) == 0 || len(log)%readRecordBytes != 0
	for ; !p.isIncomplete && len(log) > 0; log = log[readRecordBytes:] {
		p.values[binary.LittleEndian.Uint64(log)] = binary.LittleEndian.Uint64(log[8:])
	}
}

func hashReadKey(kind byte, number uint64, name string) uint64 {
	var buffer [64]byte
	return xxhash.Sum64(append(binary.LittleEndian.AppendUint64(append(buffer[:0], kind), number), name...))
}

func makeInodeKey(inode model.InodeID) uint64 { return hashReadKey('i', uint64(inode), "") }

func makeLocationKey(location model.Location) uint64 {
	return hashReadKey('l', uint64(location.Directory), location.Name)
}

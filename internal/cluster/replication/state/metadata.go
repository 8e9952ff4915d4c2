package state

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

const (
	formatVersion       = 1
	metadataHeaderBytes = 17
)

// Metadata is stored atomically with the data of a partition.
type Metadata struct {
	// Index and Term identify the last applied log entry.
	Index, Term uint64
	// Replica is opaque to this package.
	Replica []byte
}

func (m Metadata) encode() []byte {
	encoded := binary.BigEndian.AppendUint64([]byte{formatVersion}, m.Index)
	return append(binary.BigEndian.AppendUint64(encoded, m.Term), m.Replica...)
}

func decodeMetadata(encoded []byte) (Metadata, error) {
	if len(encoded) < metadataHeaderBytes || encoded[0] != formatVersion {
		return Metadata{}, fmt.Errorf("metadata %x does not have format version %d", encoded, formatVersion)
	}
	return Metadata{
		Index:   binary.BigEndian.Uint64(encoded[1:]),
		Term:    binary.BigEndian.Uint64(encoded[9:]),
		Replica: bytes.Clone(encoded[metadataHeaderBytes:]),
	}, nil
}

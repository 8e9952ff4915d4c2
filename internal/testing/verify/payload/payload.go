// Package payload generates the bytes of each write from its id, and identifies the writes in
// bytes that were read.
package payload

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
)

// WriteID identifies one write of a run. The first id is 1.
type WriteID int32

const (
	// MinimumSize is the size of a block header: write id, payload size and block offset.
	MinimumSize = 12
	maximumSize = 64 << 20
	blockSize   = 512
)

// Generate returns the payload of a write. size must be at least MinimumSize. Each block starts
// with a header, so that Decode can name the origin of foreign bytes.
func Generate(id WriteID, size int) []byte {
	var seed [32]byte
	binary.BigEndian.PutUint32(seed[:], uint32(id))
	data := make([]byte, size+MinimumSize)
	_, _ = rand.NewChaCha8(seed).Read(data)
	for offset := 0; offset < size; offset += blockSize {
		binary.BigEndian.PutUint32(data[offset:], uint32(id))
		binary.BigEndian.PutUint32(data[offset+4:], uint32(size))
		binary.BigEndian.PutUint32(data[offset+8:], uint32(offset))
	}
	return data[:size]
}

// Content describes bytes as a concatenation of payloads.
type Content struct {
	// Writes lists the complete payloads, in order.
	Writes []WriteID `json:"writes,omitempty"`
	// Defect describes the bytes after them, if there are any.
	Defect string `json:"defect,omitempty"`
	// IsTruncated is set if those bytes are a correct prefix of a payload.
	IsTruncated bool `json:"is_truncated,omitempty"`
	// Checksum covers the bytes that Writes does not determine.
	Checksum uint32 `json:"checksum,omitempty"`
}

// Equal reports whether both describe the same bytes.
func (c Content) Equal(other Content) bool {
	return slices.Equal(c.Writes, other.Writes) && c.Checksum == other.Checksum
}

// Decode compares every byte of data with the payloads that its headers name.
func Decode(data []byte) Content {
	var content Content
	for len(data) > 0 {
		id, size, offset := parseHeader(data)
		if id <= 0 || size < MinimumSize || size > maximumSize || offset != 0 {
			content.Defect = "expected the start of a write, found " + describeBlock(data)
			content.IsTruncated = len(data) < MinimumSize
			break
		}
		expected := Generate(id, size)
		length := min(size, len(data))
		for start := 0; start < length; start += blockSize {
			if end := min(start+blockSize, length); !bytes.Equal(data[start:end], expected[start:end]) {
				content.Defect = fmt.Sprintf("write %d of %d bytes differs in the block at offset %d, found %s",
					id, size, start, describeBlock(data[start:]))
				content.Checksum = crc32.ChecksumIEEE(data)
				return content
			}
		}
		if length < size {
			content.Defect = fmt.Sprintf("write %d ends after %d of %d bytes", id, length, size)
			content.IsTruncated = true
			break
		}
		content.Writes = append(content.Writes, id)
		data = data[size:]
	}
	content.Checksum = crc32.ChecksumIEEE(data)
	return content
}

func parseHeader(data []byte) (id WriteID, size, offset int) {
	if len(data) < MinimumSize {
		return 0, 0, 0
	}
	return WriteID(binary.BigEndian.Uint32(data)), int(binary.BigEndian.Uint32(data[4:])),
		int(binary.BigEndian.Uint32(data[8:]))
}

func describeBlock(data []byte) string {
	id, size, offset := parseHeader(data)
	return fmt.Sprintf("%d bytes with header (write %d, size %d, offset %d)", len(data), id, size, offset)
}

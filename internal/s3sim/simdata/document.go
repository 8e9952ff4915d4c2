// Package simdata owns generated test data: self-checking documents, and the base layer of a
// simulated bucket, whose keys and bytes are computed from a seed.
package simdata

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/cespare/xxhash/v2"
)

// A document starts with four little-endian 64-bit fields: the checksum of all following bytes,
// the writer, the sequence number and the size.
const (
	// HeaderSize is the size of that header, and the minimum size of a document.
	HeaderSize = 32

	meanSize  = 700_000
	maxSize   = 32 << 20
	sizeSigma = 1.0

	splitMixIncrement = 0x9e3779b97f4a7c15
)

// Header identifies the write that produced a document.
type Header struct {
	// Writer is 0 for a document of the base layer, whose Sequence is its index.
	Writer   uint64
	Sequence uint64
}

// NewDocument returns a document of max(size, HeaderSize) bytes.
func NewDocument(header Header, size int) []byte {
	document := make([]byte, max(size, HeaderSize))
	FillDocument(document, header)
	return document
}

// FillDocument overwrites document, which has at least HeaderSize bytes, with incompressible bytes
// that depend only on header and len(document).
func FillDocument(document []byte, header Header) {
	FillRandom(document[HeaderSize:], mixBits(header.Writer)^header.Sequence)
	SealDocument(document, header)
}

// SealDocument rewrites the first HeaderSize bytes so that document is valid after an edit.
func SealDocument(document []byte, header Header) {
	binary.LittleEndian.PutUint64(document[8:], header.Writer)
	binary.LittleEndian.PutUint64(document[16:], header.Sequence)
	binary.LittleEndian.PutUint64(document[24:], uint64(len(document)))
	binary.LittleEndian.PutUint64(document, xxhash.Sum64(document[8:]))
}

// VerifyDocument returns the header of document, or an error if it is truncated, extended or
// mixes the bytes of two writes.
func VerifyDocument(document []byte) (Header, error) {
	if len(document) < HeaderSize {
		return Header{}, fmt.Errorf("document has %d bytes, expected at least %d", len(document), HeaderSize)
	}
	header := Header{binary.LittleEndian.Uint64(document[8:]), binary.LittleEndian.Uint64(document[16:])}
	if size := binary.LittleEndian.Uint64(document[24:]); size != uint64(len(document)) {
		return header, fmt.Errorf("document %+v has %d bytes, expected %d", header, len(document), size)
	}
	if actual, expected := xxhash.Sum64(document[8:]), binary.LittleEndian.Uint64(document); actual != expected {
		return header, fmt.Errorf("document %+v has checksum %016x, expected %016x", header, actual, expected)
	}
	return header, nil
}

// FillRandom overwrites buffer with the SplitMix64 stream of seed.
func FillRandom(buffer []byte, seed uint64) { fillFromState(buffer, mixBits(seed)) }

func fillFromState(buffer []byte, state uint64) {
	for ; len(buffer) >= 8; buffer = buffer[8:] {
		binary.LittleEndian.PutUint64(buffer, mixBits(state))
		state += splitMixIncrement
	}
	var tail [8]byte
	binary.LittleEndian.PutUint64(tail[:], mixBits(state))
	copy(buffer, tail[:])
}

// DrawSize maps a uniformly distributed number to a document size: lognormal with a mean of 700 KB
// and a sigma of 1, limited to 32 MiB, and then divided by divisor.
func DrawSize(random uint64, divisor int) int {
	uniform := (float64(random>>12) + 0.5) / (1 << 52)
	normal := math.Sqrt2 * math.Erfinv(2*uniform-1)
	size := min(meanSize*math.Exp(sizeSigma*normal-sizeSigma*sizeSigma/2), maxSize)
	return max(int(size)/max(divisor, 1), HeaderSize)
}

func mixBits(value uint64) uint64 {
	value += splitMixIncrement
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

package simdata

import (
	"fmt"
	"sort"
	"strconv"
)

const (
	// DocumentsPerClaim is the number of consecutive indexes that share a claim directory.
	DocumentsPerClaim = 10
	// MaxCount is the largest Layer.Count.
	MaxCount = 10_000_000_000

	regionCount = 16
	yearCount   = 10
	firstYear   = 2016

	// Every number in a key has a fixed width, so that key order equals index order.
	keyTemplate = "claims/r00/0000/c000000000/d0.pdf"
	regionEnd   = len("claims/r00")
	yearEnd     = len("claims/r00/0000")
	claimStart  = len("claims/r00/0000/c")
	claimEnd    = len("claims/r00/0000/c000000000")
	documentEnd = len("claims/r00/0000/c000000000/d0")
)

// Layer is a set of Count documents with the keys claims/REGION/YEAR/CLAIM/DOCUMENT, in up to 16
// regions of 10 years. Indexes run from 0 in key order. The zero Layer is empty.
type Layer struct {
	Count int `json:"count"`
	// Seed selects the sizes and the bytes. The keys depend only on Count.
	Seed        uint64 `json:"seed"`
	SizeDivisor int    `json:"size_divisor"`
}

// Validate returns an error if a field is out of range.
func (l Layer) Validate() error {
	if l.Count < 0 || l.Count > MaxCount {
		return fmt.Errorf("object count %d is outside the range 0 to %d", l.Count, MaxCount)
	}
	if l.Count > 0 && l.SizeDivisor < 1 {
		return fmt.Errorf("size divisor %d is less than 1", l.SizeDivisor)
	}
	return nil
}

// GetKey returns the key of the document at index.
func (l Layer) GetKey(index int) string {
	key := l.formatKey(index)
	return string(key[:])
}

func (l Layer) formatKey(index int) (key [len(keyTemplate)]byte) {
	claim := index / DocumentsPerClaim
	claimsPerYear := (l.Count-1)/(DocumentsPerClaim*regionCount*yearCount) + 1
	yearIndex := claim / claimsPerYear
	copy(key[:], keyTemplate)
	putDigits(key[:regionEnd], yearIndex/yearCount)
	putDigits(key[:yearEnd], firstYear+yearIndex%yearCount)
	putDigits(key[:claimEnd], claim)
	putDigits(key[:documentEnd], index%DocumentsPerClaim)
	return key
}

// putDigits writes number, right-aligned, at the end of buffer.
func putDigits(buffer []byte, number int) {
	for index := len(buffer) - 1; number > 0; index, number = index-1, number/10 {
		buffer[index] = '0' + byte(number%10)
	}
}

// FindIndex returns the index of key, and whether the layer holds key.
func (l Layer) FindIndex(key string) (int, bool) {
	if len(key) != len(keyTemplate) {
		return 0, false
	}
	claim, err := strconv.ParseUint(key[claimStart:claimEnd], 10, 32)
	if err != nil {
		return 0, false
	}
	index := int(claim)*DocumentsPerClaim + int(key[documentEnd-1]-'0')
	if index >= l.Count {
		return 0, false
	}
	expected := l.formatKey(index)
	return index, string(expected[:]) == key
}

// CountBefore returns the number of keys less than key, which is the index of the first other key.
func (l Layer) CountBefore(key string) int {
	return sort.Search(l.Count, func(index int) bool {
		candidate := l.formatKey(index)
		return string(candidate[:]) >= key
	})
}

// GetFingerprint returns a number that identifies the bytes of the document at index.
func (l Layer) GetFingerprint(index int) uint64 { return mixBits(mixBits(l.Seed) ^ uint64(index)) }

// GetSize returns the size of the document at index.
func (l Layer) GetSize(index int) int { return DrawSize(l.GetFingerprint(index), l.SizeDivisor) }

// GetDocument returns the bytes of the document at index.
func (l Layer) GetDocument(index int) []byte {
	return NewBaseDocument(index, l.GetFingerprint(index), l.GetSize(index))
}

// NewBaseDocument is Layer.GetDocument for a caller that has kept the fingerprint and the size
// instead of the Layer.
func NewBaseDocument(index int, fingerprint uint64, size int) []byte {
	document := make([]byte, size)
	FillRandom(document[HeaderSize:], fingerprint)
	SealDocument(document, Header{Sequence: uint64(index)})
	return document
}

// NewBaseRange returns length bytes of NewBaseDocument from offset. Only the header needs the whole document.
func NewBaseRange(index int, fingerprint uint64, size, offset, length int) []byte {
	if offset < HeaderSize {
		return NewBaseDocument(index, fingerprint, size)[offset : offset+length]
	}
	wordCount, skippedCount := (offset-HeaderSize)/8, (offset-HeaderSize)%8
	buffer := make([]byte, skippedCount+length)
	fillFromState(buffer, mixBits(fingerprint)+uint64(wordCount)*splitMixIncrement)
	return buffer[skippedCount:]
}

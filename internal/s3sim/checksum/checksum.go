// Package checksum owns the checksum algorithms of the S3 API.
package checksum

import (
	"crypto/sha1"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"hash/crc32"
	"hash/crc64"
	"strings"
)

const nvmePolynomial = 0x9a6c9329ac4bc9b5

// Algorithm is a value of x-amz-checksum-algorithm.
type Algorithm struct {
	Name string
	// Header carries a digest in base64.
	Header string
	// Size is the length of a digest, in bytes.
	Size    int
	NewHash func() hash.Hash
	// polynomial is in reversed bit order, or 0 for an algorithm that is not a CRC.
	polynomial uint64
}

var nvmeTable = crc64.MakeTable(nvmePolynomial)

// Algorithms lists the supported algorithms.
var Algorithms = []*Algorithm{
	{"CRC32", "X-Amz-Checksum-Crc32", crc32.Size, func() hash.Hash { return crc32.NewIEEE() }, crc32.IEEE},
	{"CRC32C", "X-Amz-Checksum-Crc32c", crc32.Size, func() hash.Hash {
		return crc32.New(crc32.MakeTable(crc32.Castagnoli))
	}, crc32.Castagnoli},
	{"CRC64NVME", "X-Amz-Checksum-Crc64nvme", crc64.Size, func() hash.Hash {
		return crc64.New(nvmeTable)
	}, nvmePolynomial},
	{"SHA1", "X-Amz-Checksum-Sha1", sha1.Size, sha1.New, 0},
	{"SHA256", "X-Amz-Checksum-Sha256", sha256.Size, sha256.New, 0},
}

// FindAlgorithm returns the algorithm with the given name or header in any letter case, or nil.
func FindAlgorithm(nameOrHeader string) *Algorithm {
	for _, algorithm := range Algorithms {
		if strings.EqualFold(nameOrHeader, algorithm.Name) || strings.EqualFold(nameOrHeader, algorithm.Header) {
			return algorithm
		}
	}
	return nil
}

// CanCombine reports whether Combine is defined, as a full-object multipart checksum requires.
func (a *Algorithm) CanCombine() bool { return a.polynomial != 0 }

// CanCompose reports whether S3 offers a checksum of the checksums of the parts.
func (a *Algorithm) CanCompose() bool { return a.polynomial != nvmePolynomial }

// Combine returns the CRC of two concatenated messages from their CRCs and the second one's length.
// An empty digest stands for the empty message.
func (a *Algorithm) Combine(first, second []byte, secondLength int64) []byte {
	// Appending n bytes multiplies the first CRC by x^(8n).
	product := decodeDigest(first)
	for power := uint64(1) << (8*a.Size - 9); secondLength > 0; secondLength >>= 1 {
		if secondLength&1 != 0 {
			product = a.multiplyPolynomials(product, power)
		}
		power = a.multiplyPolynomials(power, power)
	}
	return binary.BigEndian.AppendUint64(nil, product^decodeDigest(second))[8-a.Size:]
}

func (a *Algorithm) multiplyPolynomials(left, right uint64) (product uint64) {
	for bit := uint64(1) << (8*a.Size - 1); bit != 0; bit >>= 1 {
		if left&bit != 0 {
			product ^= right
		}
		right = right>>1 ^ a.polynomial*(right&1)
	}
	return product
}

func decodeDigest(digest []byte) (number uint64) {
	for _, octet := range digest {
		number = number<<8 | uint64(octet)
	}
	return number
}

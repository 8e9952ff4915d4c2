package objects

import (
	"crypto/aes"
	"encoding/base64"
	"encoding/binary"
	"net/url"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// MissingVersion is a Selector that names no version and no upload.
const MissingVersion = NullVersion - 1

var (
	idEncoding = base64.NewEncoding("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789._").
			WithPadding(base64.NoPadding).Strict()
	// idCipher hides the order of ranks, on which a client of Amazon S3 cannot rely either. Its key
	// is not a secret.
	idCipher, _ = aes.NewCipher(make([]byte, aes.BlockSize))
)

// FormatID returns the version id or upload id that selector has for key.
func FormatID(key string, selector Selector) string {
	if selector == NullVersion {
		return "null"
	}
	block := binary.BigEndian.AppendUint64(make([]byte, 0, aes.BlockSize), uint64(selector))
	block = binary.BigEndian.AppendUint64(block, xxhash.Sum64String(key))
	idCipher.Encrypt(block, block)
	return idEncoding.EncodeToString(block)
}

// ParseID is the inverse of FormatID. It returns MissingVersion for an id that was not formatted
// for key, and also reports whether id is well-formed.
func ParseID(key, id string) (selector Selector, isWellFormed bool) {
	if id == "null" {
		return NullVersion, true
	}
	block, err := idEncoding.DecodeString(id)
	if err != nil || len(block) != aes.BlockSize {
		return MissingVersion, false
	}
	idCipher.Decrypt(block, block)
	selector = Selector(binary.BigEndian.Uint64(block))
	if selector == CurrentVersion || binary.BigEndian.Uint64(block[8:]) != xxhash.Sum64String(key) {
		return MissingVersion, true
	}
	return selector, true
}

// EncodeKey returns key as listings with encoding-type=url and events show it: form-encoded, so
// that a space is a plus sign, except for slashes.
func EncodeKey(key string) string {
	for component := range strings.SplitSeq(key, "/") {
		if url.QueryEscape(component) != component {
			return strings.ReplaceAll(url.QueryEscape(key), "%2F", "/")
		}
	}
	return key
}

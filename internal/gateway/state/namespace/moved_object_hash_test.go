package namespace

import (
	"crypto/sha256"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
)

func TestHashOfAnObjectKeepsItsStoredValue(t *testing.T) {
	digest := sha256.Sum256([]byte("\x94\xa1k\xa1v\xa1e\xcd\x01\x00"))
	object := &model.ObjectRef{Key: "k", Version: "v", ETag: "e", Size: 256}
	require.Equal(t, binary.BigEndian.Uint64(digest[:]), HashObject(object))
}

package namespace

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// HashObject returns the value of Entry.MovedObject for object. A host must not be able to find a collision.
func HashObject(object *model.ObjectRef) uint64 {
	digest := sha256.Sum256(wire.Encode(object))
	return binary.BigEndian.Uint64(digest[:])
}

// recordMovedObject runs before e gets extents.
func (e *Entry) recordMovedObject(extents model.Extents) {
	hasObject := func(extent model.Extent) bool { return extent.Object != nil }
	previousIndex, nextIndex := slices.IndexFunc(e.Extents, hasObject), slices.IndexFunc(extents, hasObject)
	if previousIndex < 0 || nextIndex < 0 {
		return
	}
	previous := e.Extents[previousIndex].Object
	previousPrefix, _ := keymap.SplitKey(previous.Key)
	if nextPrefix, _ := keymap.SplitKey(extents[nextIndex].Object.Key); nextPrefix != previousPrefix {
		e.MovedObject = HashObject(previous)
	}
}

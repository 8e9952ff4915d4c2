package namespace

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple RetiredObjectQuery

const (
	// former Entry.MovedObject, a prefix that the entry had with it: inode, or 0 from RetainObject
	tableRetiredObject = 0x63
	// the count of retired objects; index modulo retiredObjectCount: key in tableRetiredObject
	tableRetiredObjectIndex = 0x64
	retiredObjectCount      = 16384
)

// RetiredObjectQuery is the request of FindRetiredObject.
type RetiredObjectQuery struct {
	Hash   uint64
	Prefix string
}

// FindRetiredObject fails with status.NotFound unless Hash was the MovedObject of an entry below Prefix.
var FindRetiredObject = statemachine.NewQuery[RetiredObjectQuery, wire.Empty](563, "namespace.find_retired_object")

// RetainObject makes FindRetiredObject succeed for its request.
var RetainObject = statemachine.NewCommand[RetiredObjectQuery, wire.Empty](564, "namespace.retain_object")

// HashObject returns the value of Entry.MovedObject for object. A host must not be able to find a collision.
func HashObject(object *model.ObjectRef) uint64 {
	// The hash is stored, so it keeps the encoding of cluster version 4 when the record gains a field.
	encoded := msgp.AppendString(msgp.AppendArrayHeader(nil, 4), object.Key)
	encoded = msgp.AppendString(msgp.AppendString(encoded, string(object.Version)), object.ETag)
	digest := sha256.Sum256(msgp.AppendUint64(encoded, object.Size))
	return binary.BigEndian.Uint64(digest[:])
}

// recordMovedObject runs before e gets extents.
func (e *Entry) recordMovedObject(txn *statemachine.Txn, extents model.Extents) {
	previous, next := e.Extents.FindObject(), extents.FindObject()
	if previous == nil && e.MovedObject == 0 {
		return
	}
	directory, err := LoadDirectory(txn, e.location.Directory)
	if err != nil {
		return
	}
	if previous != nil {
		nextPrefix := directory.Prefix
		if next != nil {
			nextPrefix, _ = keymap.SplitKey(next.Key)
		}
		if previousPrefix, _ := keymap.SplitKey(previous.Key); previousPrefix != nextPrefix {
			e.retireMovedObject(txn, directory.Prefix, previousPrefix)
			e.MovedObject = HashObject(previous)
		}
	}
	if len(extents) == 0 { // This precedes each removal of an entry.
		e.retireMovedObject(txn, directory.Prefix)
	}
}

// retireMovedObject transfers e.MovedObject to tableRetiredObject, for each of the prefixes that e has had with it.
func (e *Entry) retireMovedObject(txn *statemachine.Txn, prefixes ...string) {
	if e.MovedObject == 0 {
		return
	}
	for _, prefix := range slices.Compact(prefixes) {
		addRetiredObject(txn, []byte{tableRetiredObjectIndex}, makeRetiredObjectKey(e.MovedObject, prefix), e.Stat.Inode)
	}
	e.MovedObject = 0
}

// addRetiredObject replaces the oldest record in tableRetiredObject among those with the same counterKey.
func addRetiredObject(txn *statemachine.Txn, counterKey, key []byte, inode model.InodeID) {
	indexKey := binary.BigEndian.AppendUint64(slices.Clone(counterKey), kv.Increment(txn, counterKey)%retiredObjectCount)
	if oldest := txn.Get(indexKey); oldest != nil {
		txn.Delete(slices.Clone(oldest))
	}
	txn.Set(indexKey, key)
	kv.SetUint64(txn, key, uint64(inode))
}

func retainObject(txn *statemachine.Txn, request *RetiredObjectQuery) (*wire.Empty, error) {
	if key := makeRetiredObjectKey(request.Hash, request.Prefix); txn.Get(key) == nil {
		addRetiredObject(txn, []byte{tableRetiredObjectIndex}, key, 0)
	}
	return nil, nil
}

func makeRetiredObjectKey(hash uint64, prefix string) []byte {
	return append(kv.MakeKey(tableRetiredObject, hash), prefix...)
}

func findRetiredObject(view *statemachine.View, query *RetiredObjectQuery) (*wire.Empty, error) {
	err := errNotFound
	kv.ScanPrefix(view, makeRetiredObjectKey(query.Hash, query.Prefix), func(_, _ []byte) bool {
		err = nil
		return false
	})
	return &wire.Empty{}, err
}

package namespace

import (
	"encoding/binary"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// A host that still uses a removed directory restores it, and can have missed a change of its permissions. So each
// shard remembers those of the last retiredObjectCount directories that have left a name.

// GetRemovedDirectory returns the permissions with which the Inode of its request last left a name on the shard, and
// that time as the ModifyTime. It fails with status.NotFound if the shard remembers none.
var GetRemovedDirectory = statemachine.NewQuery[model.FileRef, model.Attributes](
	1646, "namespace.get_removed_directory")

func makeRemovedDirectoryPrefix(id model.InodeID) []byte {
	return makeRetiredObjectKey(HashObject(&model.ObjectRef{Size: uint64(id)}), "")
}

// recordRemovedDirectory runs when e leaves its name.
func (e *Entry) recordRemovedDirectory(txn *statemachine.Txn) {
	if !e.IsDirectory() || e.NeedsMetadata || txn.ClusterVersion < 5 {
		return
	}
	last := e.Stat.Attributes
	key := binary.BigEndian.AppendUint64(makeRemovedDirectoryPrefix(e.Stat.Inode), uint64(txn.Time))
	for _, value := range []uint32{last.Mode, last.UID, last.GID} {
		key = binary.BigEndian.AppendUint32(key, value)
	}
	addRetiredObject(txn, []byte{tableRetiredObjectIndex, 'p'}, key, e.Stat.Inode)
}

func getRemovedDirectory(view *statemachine.View, directory *model.FileRef) (last *model.Attributes, err error) {
	prefix := makeRemovedDirectoryPrefix(directory.Inode)
	err = errNotFound
	kv.ScanPrefix(view, prefix, func(key, _ []byte) bool {
		fields := key[len(prefix):]
		last, err = &model.Attributes{
			ModifyTime: int64(binary.BigEndian.Uint64(fields)), Mode: binary.BigEndian.Uint32(fields[8:]),
			UID: binary.BigEndian.Uint32(fields[12:]), GID: binary.BigEndian.Uint32(fields[16:]),
		}, nil
		return true
	})
	return last, err
}

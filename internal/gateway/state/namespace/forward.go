package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

const reclaimBatchSize = 2000

// resolution is what a shard knows about a model.FileRef.
type resolution struct {
	// entry and directory are nil if the inode has no visible name on this shard.
	entry     *Entry
	directory *Directory
	forward   Forward
}

// resolveFile follows the renames of file as far as this shard knows them.
func resolveFile(reader kv.Reader, origin *Origin, file model.FileRef) (resolution, error) {
	entry := LoadEntry(reader, file.Location)
	if entry == nil || entry.Stat.Inode != file.Inode {
		forward, _ := getForward(reader, file.Inode)
		return resolution{forward: forward}, nil
	}
	directory, err := openDirectory(reader, origin, file.Location.Directory)
	switch {
	case err != nil || entry.State == EntryHidden:
		return resolution{forward: Forward{Displaced: entry.Displaced}}, err
	case entry.State == EntryBusy:
		return resolution{}, NewBusyError(file.Inode)
	}
	return resolution{entry: entry, directory: directory}, nil
}

// getRedirect returns the result that sends the request to the inode's next location, or nil.
func (r *resolution) getRedirect() *Result {
	if r.forward.RemovalReason != RemovalRenamed {
		return nil
	}
	return &Result{Step: StepRetry, Reply: protocol.FileReply{Location: r.forward.Location}}
}

// getDisplacement returns the Entry.Displaced that the inode has, or had at its removal.
func (r *resolution) getDisplacement() *Displacement {
	if r.entry != nil {
		return r.entry.Displaced
	}
	return r.forward.Displaced
}

// GetGeneration returns the current generation of forwarding records. Records of the current and the
// previous generation are in force, so each lasts at least one interval between Reclaim commands.
func GetGeneration(reader kv.Reader) uint64 { return kv.GetUint64(reader, []byte{tableGeneration}) }

// HasForwards reports whether the shard has any forwarding record.
func HasForwards(reader kv.Reader) bool {
	found := false
	kv.ScanPrefix(reader, []byte{tableForward}, func(_, _ []byte) bool {
		found = true
		return false
	})
	return found
}

func getForward(reader kv.Reader, inode model.InodeID) (Forward, bool) {
	current := GetGeneration(reader)
	for _, generation := range []uint64{current, current - 1} {
		if forward := kv.GetRecord[Forward](reader, kv.MakeKey(tableForward, generation, uint64(inode))); forward != nil {
			return *forward, true
		}
	}
	return Forward{RemovalReason: RemovalDeleted}, false
}

// FindRenameTarget returns the location to which this shard last saw inode renamed.
func FindRenameTarget(reader kv.Reader, inode model.InodeID) (location model.Location, isKnown bool) {
	forward, _ := getForward(reader, inode)
	return forward.Location, forward.RemovalReason == RemovalRenamed
}

func putForward(txn *statemachine.Txn, inode model.InodeID, forward *Forward) {
	kv.SetRecord(txn, kv.MakeKey(tableForward, GetGeneration(txn), uint64(inode)), forward)
}

// forwardRename records that entry has moved to target. By way of other shards the inode can have
// come back and left again before this shard learns of the first rename, and the later record stays.
func forwardRename(txn *statemachine.Txn, entry *Entry, target model.Location) {
	if target.Directory.Home() != txn.Shard || entry.IsDirectory() {
		if later, found := getForward(txn, entry.Stat.Inode); found &&
			(later.RemovalReason != RemovalRenamed || later.RenameCount > entry.RenameCount) {
			return
		}
	}
	putForward(txn, entry.Stat.Inode, &Forward{
		RemovalReason: RemovalRenamed, Location: target, RenameCount: entry.RenameCount + 1,
	})
}

// reclaimForwards advances the generation only once the expired one is empty, so none is left behind.
func reclaimForwards(txn *statemachine.Txn, request *Reclamation) (*Reclamation, error) {
	generation := GetGeneration(txn)
	more := kv.DeletePrefix(txn, kv.MakeKey(tableForward, generation-2), reclaimBatchSize) == reclaimBatchSize ||
		reclaimVacantWrites(txn)
	if !more && request.Generation == generation+1 {
		generation, more = kv.Increment(txn, []byte{tableGeneration}), true
	}
	return &Reclamation{Generation: generation, More: more}, nil
}

package bucketsync

import (
	"cmp"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple NewKey NewKeyBatch NewKeyResults

// NewKey is the version that an event has announced for a key, with the permissions that the key inherits.
type NewKey struct {
	Key         string
	Directory   model.InodeID
	Version     keytable.Version
	WriteTime   int64
	Permissions model.Attributes
}

// NewKeyBatch has keys whose records and directories belong on one shard.
type NewKeyBatch struct {
	Keys []NewKey
	// Generation is that of the NewKeyResults which has selected the keys. StoreTime is that of keytable.Import.
	Generation uint64
	StoreTime  int64
}

// NewKeyResults says which keys of a batch are new: their directories are listed, and they have no record or entry.
type NewKeyResults struct {
	IsNew      []bool
	Generation uint64
	// DeleteBound is that of the shard, or nil. Only SelectNewKeys sets it.
	DeleteBound *DeleteBound
}

var (
	// SelectNewKeys keeps the other keys out of the log.
	SelectNewKeys = statemachine.NewQuery[NewKeyBatch, NewKeyResults](1100, "namespace.select_new_keys")
	// ImportNewKeys gives each new key an unverified entry.
	ImportNewKeys = statemachine.NewCommand[NewKeyBatch, NewKeyResults](1101, "namespace.import_new_keys")
)

// findNewName returns the directory and the location of key, or nil if it is not new.
func findNewName(reader kv.Reader, key *NewKey) (*namespace.Directory, model.Location) {
	if keytable.HasRecord(reader, key.Key) {
		return nil, model.Location{}
	}
	prefix, component := keymap.SplitKey(key.Key)
	directory, err := getPrefixDirectory(reader, key.Directory, prefix)
	if err != nil || !directory.Listed {
		return nil, model.Location{}
	}
	location, entry := findComponentEntry(reader, directory.ID, component)
	if entry != nil {
		return nil, model.Location{}
	}
	return directory, location
}

func selectNewKeys(view *statemachine.View, batch *NewKeyBatch) (*NewKeyResults, error) {
	results := &NewKeyResults{IsNew: make([]bool, len(batch.Keys)), Generation: keytable.GetGeneration(view)}
	results.DeleteBound = loadDeleteBound(view)
	for index := range batch.Keys {
		directory, _ := findNewName(view, &batch.Keys[index])
		results.IsNew[index] = directory != nil
	}
	return results, nil
}

func importNewKeys(txn *statemachine.Txn, batch *NewKeyBatch) (*NewKeyResults, error) {
	err := keytable.CheckGeneration(txn, batch.Generation)
	if err != nil {
		return nil, err
	}
	results := &NewKeyResults{IsNew: make([]bool, len(batch.Keys))}
	for index := range batch.Keys {
		key := &batch.Keys[index]
		directory, location := findNewName(txn, key)
		if directory == nil {
			continue
		}
		request := keytable.Import{
			Key: key.Key, Directory: directory.ID, Mode: keytable.ImportTrusted, Version: key.Version,
			Kind: model.KindFile, Attributes: key.Permissions, Missing: ^protocol.AttributeMask(0),
			WriteTime: key.WriteTime, StoreTime: batch.StoreTime, MayHavePredecessor: true,
		}
		request.Attributes.AccessTime = key.WriteTime
		importVersion(txn, directory, location, nil, &request)
		keytable.AddRecord(txn, &request)
		results.IsNew[index] = true
	}
	return results, nil
}

// needsVerification reports whether request must wait until entry, which may be nil, is verified.
func needsVerification(entry *namespace.Entry, request *keytable.Import) bool {
	return entry.IsUnverified() && (request.Version.Exists() || !entry.HasPreviousVersion(request))
}

// verifyEntry applies metadata to entry, which is unverified.
func verifyEntry(txn *statemachine.Txn, entry *namespace.Entry, metadata *namespace.Metadata) {
	if metadata.IsFirstVersion {
		entry.Sync.HasUnreadPredecessor = false
	} else {
		if txn.ClusterVersion >= 5 {
			namespace.LoadParent(txn, entry).ApplyPendingMove(entry)
		}
		entry.Verify(metadata)
		if txn.ClusterVersion >= 5 { // The key is new in a listed directory, so no earlier cluster has exported it.
			entry.Writer = min(entry.Writer, keytable.WriterUnknown)
		}
	}
	namespace.PutEntry(txn, entry)
	if object := metadata.Object; object != nil {
		keytable.SendNotices(txn, keytable.Notice{Key: object.Key, Corrected: new(keytable.NewVersion(object))})
	}
}

// Validate implements statemachine.Validator.
func (b *NewKeyBatch) Validate(shardCount int) (err error) {
	for index := range b.Keys {
		key := &b.Keys[index]
		if key.Key == "" || strings.HasSuffix(key.Key, "/") || !key.Version.Exists() {
			return status.Errorf(status.InvalidArgument, "version %q of key %q is not a file", key.Version.ID, key.Key)
		}
		err = cmp.Or(err, key.Directory.ValidateDirectory(shardCount))
	}
	return err
}

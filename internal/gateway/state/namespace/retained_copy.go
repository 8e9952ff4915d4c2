package namespace

import (
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// A retained copy belongs to no directory, so no rename or rmdir concerns it. The command that would destroy its
// content stores it instead, and marks its key on the same shard. The ordinary exporter then writes it, and deletes
// both rows.

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple RetainedCopy

const (
	tableRetainedCopy    = 0x65 // key: RetainedCopy
	tableRetentionTotals = 0x66 // RetentionTotals
)

// RetainedCopy is a retained copy that the bucket may lack.
type RetainedCopy struct {
	Key      string
	Conflict Conflict
	// Directory had the name of the content, under the prefix of Conflict.OriginalPath.
	Directory model.InodeID
	// Invariant: the record holds one reference to each distinct chunk of Source.Snapshot.
	Source ExportSource
}

// CopyRetained is the event emitted for each new retained copy.
type CopyRetained struct {
	Key      string
	Size     uint64
	Conflict Conflict
	// Directory is that of the RetainedCopy.
	Directory model.InodeID
}

// The operations on retained copies. A key belongs to the shard that keytable.GetShard returns.
var (
	// GetRetainedCopy fails with status.NotFound once the copy is exported.
	GetRetainedCopy = statemachine.NewQuery[keytable.KeyQuery, RetainedCopy](1000, "namespace.get_retained_copy")
	// FinishRetainedCopy follows the export of a copy.
	FinishRetainedCopy = statemachine.NewCommand[keytable.KeyQuery, wire.Empty](1001, "namespace.finish_retained_copy")
	// GetRetentionTotals returns the counters of the shard.
	GetRetentionTotals = statemachine.NewQuery[wire.Empty, RetentionTotals](1002, "namespace.get_retention_totals")
)

func registerRetainedCopies(registry *statemachine.Registry) {
	GetRetainedCopy.Handle(registry, getRetainedCopy)
	FinishRetainedCopy.Handle(registry, finishRetainedCopy)
	GetRetentionTotals.Handle(registry, func(view *statemachine.View, _ *wire.Empty) (*RetentionTotals, error) {
		return loadRetentionTotals(view), nil
	})
}

// retainContent stores source as a retained copy of name in directory. source.Sync.Host is the host that wrote it.
func retainContent(txn *statemachine.Txn, directory *Directory, name string, source *ExportSource, cause string) {
	sourceKey := directory.GetKey(name, model.KindFile)
	conflict := Conflict{OriginalPath: sourceKey, Host: source.Sync.Host, Cause: cause, Time: txn.Time}
	uniqueID := keytable.MakeRetainedID(txn, kv.Increment(txn, []byte{tableInodeCounter}))
	key := keymap.MakeRetainedKeys(sourceKey, directory.KeyLimit).FormatKey(txn.Time, conflict.Host, uniqueID)
	for _, ref := range subtractChunks(source.Snapshot.Extents, nil) {
		chunkref.Retain(txn, ref)
	}
	if object := source.Sync.Source; object != nil && cause == CauseUnreadObject {
		keytable.AnnounceCopy(txn, object)
	}
	record := &RetainedCopy{Key: key, Conflict: conflict, Directory: directory.ID, Source: *source}
	kv.SetRecord(txn, makeRetainedCopyKey(key), record)
	keytable.SendNotices(txn, keytable.Notice{Key: key})
	txn.Emit(CopyRetained{Key: key, Size: source.Snapshot.Stat.Size, Conflict: conflict, Directory: directory.ID})
}

// requireCurrentPrefix returns the result that repeats a request whose events include a retained copy, or nil. The
// caller then reverts the request. A directory keeps its former prefix until the walk of a move reaches it, and a copy
// under that prefix would be within the reach of hosts that never had its content.
func requireCurrentPrefix(origin *Origin, events []any) *Result {
	for _, event := range events {
		retained, isRetained := event.(CopyRetained)
		if isRetained && origin.CanRefreshPrefix && retained.Directory != model.RootDirectory {
			result := newFailure(statemachine.NewPending(0, "the prefix of the directory is not checked yet"))
			result.UncheckedDirectory = retained.Directory
			return result
		}
	}
	return nil
}

// describeContent returns the argument of retainContent for the current revision of e.
func (e *Entry) describeContent() *ExportSource {
	source := &ExportSource{NeedsMetadata: e.NeedsMetadata}
	source.Snapshot.Stat = model.Stat{Kind: e.Stat.Kind, Attributes: e.Stat.Attributes, Size: e.Stat.Size}
	source.Snapshot.Extents = e.Extents
	source.Sync = EntrySync{
		Host: e.Sync.Host, User: e.Sync.User, Source: e.Sync.Source, Replaced: e.Sync.Replaced,
		Fallbacks: e.Sync.Fallbacks, OriginalKey: e.Sync.OriginalKey, OriginalBase: e.Sync.OriginalBase,
	}
	if source.Sync.Host == "" {
		source.Sync.setAuthor(BucketAuthor)
	}
	return source
}

// describeContent returns the argument of retainContent for w, which has an Object.
func (w *ObjectWrite) describeContent() *ExportSource {
	source := &ExportSource{NeedsMetadata: w.NeedsMetadata, Sync: EntrySync{Host: BucketHost, Source: w.Object}}
	source.Snapshot.Stat = model.Stat{Kind: w.Kind, Attributes: w.Attributes, Size: w.Object.Size}
	source.Snapshot.Extents = model.Extents{{Length: w.Object.Size, Object: w.Object}}
	return source
}

// retainRemovedSave applies a save with OnlyRetains, whose file another process of its host has removed.
func retainRemovedSave(txn *statemachine.Txn, command *SaveCommand) (*Result, error) {
	request := &command.Request
	directory, err := openDirectory(txn, &command.Origin, request.File.Location.Directory)
	if err != nil {
		return nil, err
	}
	if request.BaseSnapshot == nil {
		return nil, newBaseRequiredError(request)
	}
	err = checkChunks(txn, request.Writes)
	if err != nil {
		return nil, err
	}
	name := request.File.Location.Name
	content := &Entry{Extents: slices.Clone(request.Writes)}
	content.Stat = model.Stat{Kind: model.KindFile, Size: request.Size}
	content.Stat.Attributes = request.BaseSnapshot.Stat.Attributes
	content.Stat.Attributes.ModifyTime = request.ModifyTime
	restrictSavedCopy(txn, &content.Stat.Attributes, request, nil)
	restrictToAgreedOwner(&content.Stat.Attributes, request.BaseSnapshot.Stat.Attributes)
	content.Sync.setAuthor(Author{command.Origin.Host, request.User})
	if !request.LacksDirectory {
		content.inheritFromOriginal(directory, name)
		content.inheritFromBase(txn, request, nil, CauseFileRemoval)
		renewRemovedOrigins(txn, request.File.Inode, content.Sync.Fallbacks)
	}
	source := content.describeContent()
	if request.LacksDirectory {
		source.RestrictToWriter()
	}
	retainContent(txn, describeFormerDirectory(txn, directory, request), name, source, CauseFileRemoval)
	return newResult(protocol.OutcomeUnlinked, nil), nil
}

// describeFormerDirectory returns root, the directory of request, with the prefix that the file last had below it.
func describeFormerDirectory(txn *statemachine.Txn, root *Directory, request *protocol.SaveRequest) *Directory {
	former := *root
	former.Prefix += keymap.DecodePrefix(request.FormerDirectories)
	isValid := len(former.Prefix) < root.KeyLimit && !strings.HasPrefix(former.Prefix, keymap.ReservedPrefix) &&
		!slices.ContainsFunc(request.FormerDirectories, func(name string) bool { return !keymap.IsCanonical(name) })
	if !request.LacksDirectory || !isValid || txn.ClusterVersion < 5 {
		return root
	}
	return &former
}

// restrictToAgreedOwner removes from stored the rights of an owner or group that the host does not report. Either can
// be outdated: only the host knows of an fchown after the removal, and only the gateway of another host's before it.
func restrictToAgreedOwner(stored *model.Attributes, reported model.Attributes) {
	if stored.UID != reported.UID {
		stored.UID = 0
	}
	if stored.GID != reported.GID {
		stored.Mode &^= 0o070
	}
}

// RestrictToWriter is for content whose directories are unknown. They can have excluded even its owner, unless that
// user has written it. So it stays with that user alone, or passes to root.
func (s *ExportSource) RestrictToWriter() {
	attributes := &s.Snapshot.Stat.Attributes
	attributes.Mode &= 0o700
	if s.Sync.User != model.MakeUser(attributes.UID) {
		attributes.UID = 0
	}
}

func makeRetainedCopyKey(key string) []byte { return append([]byte{tableRetainedCopy}, key...) }

func getRetainedCopy(view *statemachine.View, query *keytable.KeyQuery) (*RetainedCopy, error) {
	record := kv.GetRecord[RetainedCopy](view, makeRetainedCopyKey(query.Key))
	if record == nil {
		return nil, errNotFound
	}
	return record, nil
}

// ListRetainedCopies returns up to limit pending copies whose keys sort after the key after.
func ListRetainedCopies(reader kv.Reader, after string, limit int) (records []RetainedCopy) {
	reader.Scan(makeRetainedCopyKey(after+"\x00"), []byte{tableRetainedCopy + 1}, func(_, value []byte) bool {
		records = append(records, *kv.DecodeRecord[RetainedCopy](value))
		return len(records) < limit
	})
	return records
}

func finishRetainedCopy(txn *statemachine.Txn, query *keytable.KeyQuery) (*wire.Empty, error) {
	record := kv.GetRecord[RetainedCopy](txn, makeRetainedCopyKey(query.Key))
	if record == nil {
		return nil, nil
	}
	for _, ref := range subtractChunks(record.Source.Snapshot.Extents, nil) {
		chunkref.Release(txn, ref)
	}
	txn.Delete(makeRetainedCopyKey(query.Key))
	keytable.UnmarkRetainedKey(txn, query.Key)
	totals := loadRetentionTotals(txn)
	totals.addCopy(txn.Time, record.Source.Snapshot.Stat.Size)
	kv.SetRecord(txn, []byte{tableRetentionTotals}, totals)
	return nil, nil
}

func loadRetentionTotals(reader kv.Reader) *RetentionTotals {
	totals := kv.GetRecord[RetentionTotals](reader, []byte{tableRetentionTotals})
	if totals == nil {
		return &RetentionTotals{}
	}
	return totals
}

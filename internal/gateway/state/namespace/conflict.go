package namespace

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// The values of Conflict.Cause.
const (
	CauseConcurrentSave  = "concurrent-save"
	CauseObjectWrite     = "object-write"
	CauseObjectDelete    = "object-delete"
	CauseShadowedVersion = "buried-version"
	CauseUnseenObject    = "unseen-object"
	CauseLostDirectory   = "lost-directory"
)

// createConflictCopy stores content (its kind, attributes, size and extents) as a new sibling of
// name, and schedules its export.
func createConflictCopy(
	txn *statemachine.Txn, directory *Directory, name string, content *model.Snapshot, writer Author, cause string,
) *Entry {
	entry := NewEntry(txn, model.Location{Directory: directory.ID}, content.Stat.Kind, 0, content.Stat.Attributes)
	entry.restrictToWinner(txn, directory, name)
	entry.location = chooseConflictLocation(txn, directory, name, entry.Stat.Inode, writer.host)
	addRevision(txn, entry, 0, slices.Clone(content.Extents), content.Stat.Size)
	entry.Conflict = newConflict(txn, directory, name, writer.host, cause)
	entry.recordUniqueKey(txn, directory)
	CommitChange(txn, directory, entry, writer)
	TouchDirectory(txn, directory, entry)
	txn.Emit(describeConflict(directory, entry))
	return entry
}

// restrictToWinner applies restrictCopyMode to e, which becomes a conflict copy of name.
func (e *Entry) restrictToWinner(txn *statemachine.Txn, directory *Directory, name string) {
	winner := getEntryRecord(txn, model.Location{Directory: directory.ID, Name: name})
	if !winner.IsVisible() || winner.NeedsMetadata {
		winner = nil
	}
	if e.Stat.Kind == model.KindFile && e.Stat.ExtraLinkCount == 0 {
		e.Stat.Attributes.Mode = restrictCopyMode(txn, e.Stat.Attributes, winner)
	}
}

// restrictSuperseded applies the change of the attributes in mask to the object write that can still become a conflict
// copy of e.
func (e *Entry) restrictSuperseded(txn *statemachine.Txn, mask protocol.AttributeMask) {
	if write := e.Superseded; write != nil && write.Kind == model.KindFile && mask&protocol.SetPermissions != 0 {
		if write.Stamp.Inode == e.Stat.Inode { // An earlier file of the name can belong to another user.
			(mask & (protocol.SetUID | protocol.SetGID)).Copy(&write.Attributes, &e.Stat.Attributes)
		}
		write.Attributes.Mode = restrictCopyMode(txn, write.Attributes, e)
	}
}

func newConflict(txn *statemachine.Txn, directory *Directory, name, host, cause string) *Conflict {
	return &Conflict{OriginalPath: directory.Prefix + name, Host: host, Cause: cause, Time: txn.Time}
}

// chooseConflictLocation returns a free location beside name for the conflict copy inode.
func chooseConflictLocation(
	txn *statemachine.Txn, directory *Directory, name string, inode model.InodeID, host string,
) model.Location {
	limit := directory.getNameLimit(keymap.MaxPortableNameBytes)
	if txn.ClusterVersion < 3 {
		limit = directory.getNameLimit(keymap.MaxNameBytes)
	}
	for attempt := 0; ; attempt++ {
		hash := hashConflictName(inode, attempt)
		// If every name that fits is taken, a key that cannot be exported is better than lost data.
		location := model.Location{
			Directory: directory.ID, Name: formatConflictName(name, host, txn.Time, hash, limit+attempt/1000),
		}
		if LoadEntry(txn, location) == nil {
			return location
		}
	}
}

func (d *Directory) getNameLimit(maxBytes int) int {
	return max(1, min(maxBytes, d.KeyLimit-len(d.Prefix)))
}

func hashConflictName(inode model.InodeID, attempt int) uint64 {
	return xxhash.Sum64(kv.MakeKey(0, uint64(inode), uint64(attempt)))
}

// formatConflictName returns a name such as scan.conflict-20270107T184927Z-host12-7f3a.pdf. To fit
// limit it shortens the stem, then drops the time and host, and as a last resort keeps only the hash.
func formatConflictName(name, host string, unixNanos int64, hash uint64, limit int) string {
	stem, extension := keymap.SplitExtension(keymap.RemoveEscapes(keymap.DecodeName(name)))
	digits := fmt.Sprintf("%016x", hash)
	timestamp := time.Unix(0, unixNanos).UTC().Format(keymap.ConflictTimeLayout)
	for _, suffix := range []string{
		keymap.ConflictInfix + timestamp + "-" + keymap.FormatHostLabel(host) + "-" + digits[:4] + extension,
		keymap.ConflictInfix + digits[:4] + extension,
	} {
		if len(suffix) <= limit {
			return strings.ToValidUTF8(stem[:min(len(stem), limit-len(suffix))], "") + suffix
		}
	}
	return digits[:min(len(digits), limit)]
}

func describeConflict(directory *Directory, entry *Entry) ConflictInfo {
	return ConflictInfo{
		Path: directory.Prefix + entry.location.Name, File: entry.GetRef(), Size: entry.Stat.Size, Conflict: *entry.Conflict,
	}
}

// DisplaceToConflictCopy copies the content of entry, and passes its source to the copy. So the copy
// inherits the object's metadata, and a key that entry was renamed from outlives the copy's export.
func DisplaceToConflictCopy(txn *statemachine.Txn, directory *Directory, entry *Entry, cause string) {
	content := &model.Snapshot{Stat: entry.Stat, Extents: entry.Extents}
	writer := entry.Sync.getAuthor()
	if writer.host == "" {
		writer = BucketAuthor
	}
	duplicate := createConflictCopy(txn, directory, entry.location.Name, content, writer, cause)
	duplicate.inheritExtendedAttributes(txn, entry)
	duplicate.Sync.Source, duplicate.NeedsMetadata = entry.Sync.Source, entry.NeedsMetadata
	if txn.ClusterVersion >= 3 {
		duplicate.ExtendedAttributes = entry.ExtendedAttributes
	}
	if own, passed := &entry.Sync, &duplicate.Sync; entry.NeedsMetadata {
		passed.HasUnreadPredecessor, passed.KeepsPermissions = own.HasUnreadPredecessor, own.KeepsPermissions
		passed.ImportedSource, passed.FormerSource = own.ImportedSource, own.FormerSource
	}
	duplicate.Sync.Fallbacks = entry.Sync.listPendingOrigins()
	duplicate.Sync.OriginalKey = entry.Sync.OriginalKey
	duplicate.Sync.OriginalBase = entry.Sync.OriginalBase
	entry.Sync.Source, entry.Displaced = nil, &Displacement{Revision: entry.Stat.Revision, Copy: duplicate.GetRef()}
	if entry.Began == nil && entry.Stat.Revision == entry.Stat.ImportRevision {
		entry.Displaced.Import = entry.getImportStamp()
	}
	PutEntry(txn, duplicate)
}

// PreserveNoncurrentVersion makes a copy with attributes of the version of request, which a write in the bucket has
// replaced at location. The engine has found it in the key's history, with the evidence on that race.
func PreserveNoncurrentVersion(
	txn *statemachine.Txn, directory *Directory, location model.Location, attributes model.Attributes,
	request *keytable.Import,
) {
	write := &ObjectWrite{Object: request.Version.MakeRef(request.Key), Kind: request.Kind, Attributes: attributes}
	isUnseen := request.Mode == keytable.ImportUnseen
	switch {
	case request.MayBeRacing && isUnseen:
		retainContent(txn, directory, location.Name, write.describeContent(), CauseUnreadObject)
	case request.MayBeRacing:
		retainContent(txn, directory, location.Name, write.describeContent(), CauseObjectWrite)
	case isUnseen:
		write.preserve(txn, directory, location.Name)
	default:
		shadowed := &Entry{location: location, Stat: model.Stat{Kind: request.Kind, Attributes: attributes}}
		shadowed.Sync.Source = write.Object
		shadowed.AddImportedRevision(txn, write.Object)
		DisplaceToConflictCopy(txn, directory, shadowed, CauseShadowedVersion)
	}
}

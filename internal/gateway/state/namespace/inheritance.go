package namespace

import (
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// Attributes belong to the name. Each side knows only some of them, so whatever a write leaves
// unstated comes from the file that had the name before: object metadata for a file write, and
// permissions for an object write.

const (
	// maxFallbackCount bounds the length of EntrySync.Fallbacks, each of which costs an export a HEAD.
	maxFallbackCount = 8
	// vacancyLifetime is how long a vacated name passes on its object metadata.
	vacancyLifetime = 10 * time.Second
)

// makeFormerFileKey returns a key among the forwarding records, with which it is reclaimed. An empty
// name, which no valid request has, would give the key of the directory's Forward.
func makeFormerFileKey(generation uint64, location model.Location) []byte {
	return append(kv.MakeKey(tableForward, generation, uint64(location.Directory)), location.Name...)
}

// recordFormerFile runs before a file program takes entry from its name.
func recordFormerFile(txn *statemachine.Txn, entry *Entry) {
	if origins := entry.Sync.listOrigins(); len(origins) > 0 && entry.Stat.Kind == model.KindFile &&
		entry.location.Name != "" {
		attributes := entry.GetKeyAttributes(txn.ClusterVersion)
		if pending := entry.Stat.PendingPermissions; pending != nil { // The next file lacks the overwritten bytes.
			protocol.SetPermissions.Copy(&attributes, pending)
		}
		former := &FormerFile{Object: origins[0], Attributes: attributes, Fallbacks: origins[1:]}
		kv.SetRecord(txn, makeFormerFileKey(GetGeneration(txn), entry.location), former)
	}
}

// recordVacancy follows the unlink or the rename by remover that has left location without a file. The next file is a
// new version of the same document only if remover creates it at once.
func recordVacancy(txn *statemachine.Txn, location model.Location, remover Author) {
	if txn.ClusterVersion < 5 {
		return
	}
	if key, former := FindFormerFile(txn, location); former != nil && former.Vacancy == nil {
		former.Vacancy = &Vacancy{
			Host: remover.host, User: remover.user, Time: txn.Time,
			ShardTime: model.ShardTime{Shard: txn.Shard, Term: txn.Term, Uptime: txn.Uptime},
		}
		kv.SetRecord(txn, key, former)
	}
}

// passesMetadataTo reports whether a file that writer puts at the name now inherits. v may be nil.
func (v *Vacancy) passesMetadataTo(txn *statemachine.Txn, writer Author) bool {
	if v == nil {
		return true
	}
	age := time.Duration(txn.Uptime - v.ShardTime.Uptime)
	if v.ShardTime.Term != txn.Term { // The boot clocks of two leaders cannot be compared.
		age = time.Duration(txn.Time - v.Time).Abs()
	}
	return writer == Author{v.Host, v.User} && age <= vacancyLifetime
}

// GetKeyAttributes returns the attributes that a write over the current version of the key of e keeps. Until the export
// of e, that version is another file's, whose permissions the object client relies on. The result has those of e if
// they show the version to no further user. Otherwise it has that file's, with a mode that is no wider than either.
func (e *Entry) GetKeyAttributes(clusterVersion int) model.Attributes {
	attributes, replaced := e.Stat.Attributes, e.Sync.ReplacedPermissions
	if replaced != nil && (clusterVersion < 5 || !isNarrowerForNewOwner(attributes, *replaced)) {
		protocol.SetPermissions.Copy(&attributes, replaced)
		attributes.RestrictMode(e.Stat.Attributes)
	}
	return attributes
}

// isNarrowerForNewOwner reports whether next has another owner than previous, and gives nobody more access. The owner
// of a file counts as a member of its group.
func isNarrowerForNewOwner(next, previous model.Attributes) bool {
	readMask := model.AccessRead
	if next.GID == previous.GID {
		readMask <<= 3
	}
	restricted := next
	restricted.RestrictMode(previous)
	return next.UID != previous.UID && previous.Mode&readMask != 0 && restricted == next
}

// listOrigins returns the versions that can have the metadata of the entry, in ascending order of precedence.
func (s *EntrySync) listOrigins() []model.ObjectRef {
	if s.Source == nil {
		return s.listPendingOrigins()
	}
	return append(s.listPendingOrigins(), *s.Source)
}

// listPendingOrigins is listOrigins without Source.
func (s *EntrySync) listPendingOrigins() (origins []model.ObjectRef) {
	if s.Replaced != nil {
		origins = append(origins, *s.Replaced)
	}
	return append(origins, s.Fallbacks...)
}

// prependOrigins ranks origins, which must not be empty, below those that the next export has to inherit already.
func (s *EntrySync) prependOrigins(origins ...model.ObjectRef) {
	pending := s.listPendingOrigins()
	s.Replaced, s.Fallbacks = &origins[0], nil
	for _, origin := range slices.Concat(origins[1:], pending) {
		if len(s.Fallbacks) < maxFallbackCount && origin != *s.Replaced && !slices.Contains(s.Fallbacks, origin) {
			s.Fallbacks = append(s.Fallbacks, origin)
		}
	}
}

// inheritFromOriginal makes the conflict copy e inherit the metadata of name in directory. The caller stores it.
func (e *Entry) inheritFromOriginal(directory *Directory, name string) {
	if e.Stat.Kind == model.KindFile {
		e.Sync.OriginalKey = directory.GetKey(name, model.KindFile)
	}
}

// inheritFromBase follows inheritFromOriginal for the conflict copy e of request, which has lost to winner. winner may
// be nil.
func (e *Entry) inheritFromBase(reader kv.Reader, request *protocol.SaveRequest, winner *Entry, cause string) {
	switch object := request.BaseObject; {
	case winner != nil && winner.Stat.ImportRevision <= request.Base:
		// Only saves have followed the base, and they keep its metadata.
		e.Sync.Fallbacks = winner.Sync.listOrigins()
	case object != nil && object.Key == e.Sync.OriginalKey:
		e.Sync.Fallbacks = []model.ObjectRef{*object}
	default:
		if e.Sync.Fallbacks = findBaseOrigins(reader, request.File.Inode, winner, request.Base,
			e.Sync.OriginalKey); len(e.Sync.Fallbacks) == 0 {
			e.Sync.OriginalBase = &OriginalBase{
				Size: request.BaseSnapshot.Stat.Size, IsReplaced: winner != nil || cause == CauseObjectWrite,
			}
		}
	}
}

// FindFormerFile returns the record of location and its key, or nil.
func FindFormerFile(reader kv.Reader, location model.Location) (key []byte, former *FormerFile) {
	if location.Name == "" {
		return nil, nil
	}
	current := GetGeneration(reader)
	for _, generation := range []uint64{current, current - 1} {
		key = makeFormerFileKey(generation, location)
		former = kv.GetRecord[FormerFile](reader, key)
		if former != nil {
			return key, former
		}
	}
	return nil, nil
}

// TakeFormerFile deletes and returns the record of location, or returns nil.
func TakeFormerFile(txn *statemachine.Txn, location model.Location) *FormerFile {
	key, former := FindFormerFile(txn, location)
	if former != nil {
		txn.Delete(key)
	}
	return former
}

// inheritObjectMetadata runs when writer gives entry a name, before entry is stored.
func inheritObjectMetadata(txn *statemachine.Txn, entry *Entry, writer Author) {
	if entry.Stat.Kind != model.KindFile {
		return
	}
	entry.Sync.ReplacedPermissions = nil
	if former := TakeFormerFile(txn, entry.location); former != nil {
		if txn.ClusterVersion >= 4 {
			entry.Sync.ReplacedPermissions = new(former.Attributes.GetPermissions())
		}
		if former.Vacancy.passesMetadataTo(txn, writer) {
			entry.Sync.prependOrigins(append([]model.ObjectRef{former.Object}, former.Fallbacks...)...)
		}
	} else if write := entry.Superseded; write != nil && write.Object != nil && txn.ClusterVersion < 5 {
		entry.Sync.prependOrigins(*write.Object)
	}
}

// ApplyMetadata gives entry the attributes that its object stores. For the others it keeps its own,
// unless its permissions are still placeholders.
func (e *Entry) ApplyMetadata(metadata *Metadata) {
	mask := ^metadata.Missing
	if e.IsDirectory() && mask&protocol.SetPermissions != 0 {
		e.Stat.PermissionSource = model.PermissionsOwn
	} else if e.IsDirectory() && e.NeedsMetadata {
		e.Stat.PermissionSource = model.PermissionsInherited
	}
	if e.NeedsMetadata {
		mask |= protocol.SetPermissions
	}
	mask.Copy(&e.Stat.Attributes, &metadata.Attributes)
	e.NeedsMetadata = false
}

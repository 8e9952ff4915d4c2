package namespace

import (
	"errors"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

func newContentResult(entry *Entry) *Result {
	result := newResult(protocol.OutcomeApplied, entry)
	result.Reply.Snapshot.Extents, result.Reply.HasExtents = entry.Extents, !entry.lacksExtents
	result.Reply.ExtendedAttributes, result.MovedObject = entry.ExtendedAttributes, entry.MovedObject
	result.SquashedReadLimit = entry.SquashedReadLimit
	if provisional := entry.Provisional; provisional != nil && provisional.Size != entry.Stat.Size {
		result.TruncationTime = provisional.Time
	}
	return result
}

// loadReadable answers the common read with one lookup, into the zero Entry e. It also admits the directories on the
// path to origin.Prefix, which the prefix check would refuse.
func (e *Entry) loadReadable(reader kv.Reader, query *FileQuery) bool {
	origin, location := &query.Origin, query.File.Location
	if !e.loadRecord(reader, location) || e.State != EntryLive || e.IsUnverified() {
		return false
	}
	if !query.IsStat {
		e.loadExtents(reader)
	}
	return origin.Prefix == "" || e.Stat.Inode == model.RootDirectory || e.IsDirectory() &&
		strings.HasPrefix(origin.Prefix, LoadParent(reader, e).GetKey(location.Name, model.KindDirectory))
}

func lookupName(view *statemachine.View, query *FileQuery) (*Result, error) {
	entry := &Entry{}
	if !entry.loadReadable(view, query) {
		var err error
		_, entry, err = findExistingName(view, &query.Origin, query.File.Location)
		if errors.Is(err, errUnverified) { // It gets PermissionsUnknown below, which no host may see.
			entry = LoadEntry(view, query.File.Location)
		} else if err != nil {
			return nil, err
		}
	}
	if entry.NeedsMetadata && !query.Origin.NamesChecked {
		return nil, errUnlisted
	}
	if entry.NeedsMetadata && !entry.Sync.HasStatedPermissions && !entry.IsUnreadable() {
		entry.Stat.PermissionSource = model.PermissionsUnknown
	}
	view.Scope = statemachine.Scope(entry.location.Directory)
	return newContentResult(entry), nil
}

func getFile(view *statemachine.View, query *FileQuery) (*Result, error) {
	var entry Entry
	if entry.loadReadable(view, query) && entry.Stat.Inode == query.File.Inode {
		return newContentResult(&entry), nil
	}
	file, err := resolveFile(view, &query.Origin, query.File)
	if redirect := file.getRedirect(); err != nil || redirect != nil {
		return redirect, err
	}
	if tail := file.forward.Tail; query.RemovedTail && tail != nil && tail.isWithinPrefix(query.Origin.Prefix) {
		return &Result{
			Reply: protocol.FileReply{
				Outcome: protocol.OutcomeUnlinked, Location: query.File.Location, Snapshot: tail.Snapshot, HasExtents: true,
			},
		}, nil
	}
	if file.entry == nil && file.forward.RemovalReason == RemovalUnlinked {
		return nil, &status.Error{
			Code: status.NotFound, Message: "the file was unlinked", Detail: uint64(file.forward.Remover),
		}
	}
	if file.entry == nil {
		return nil, errNotFound
	}
	if file.entry.IsUnverified() && !query.Origin.NamesChecked {
		return nil, errUnverified
	}
	return newContentResult(file.entry), nil
}

func describeEntry(view *statemachine.View, location *model.Location) (*Entry, error) {
	_, entry, err := findExistingName(view, &Origin{}, *location)
	if errors.Is(err, errUnverified) {
		return LoadEntry(view, *location), nil
	}
	return entry, err
}

func describeDirectory(view *statemachine.View, query *DirectoryQuery) (*Directory, error) {
	return openDirectory(view, &query.Origin, query.Request.Directory)
}

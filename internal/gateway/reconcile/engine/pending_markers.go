package engine

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// A marker is pending while a new cluster would derive permissions from the bucket that expose its directory. No key is
// written below a pending marker. A directory record ends that state if the marker's own write fails or must wait.
// See journal/bugs/lost-cluster-during-a-move.md.

const markerPollInterval = 10 * time.Millisecond

// widestPermissions stand for those of a directory whose marker is unread.
var widestPermissions = model.Attributes{Mode: 0o777}

// pathDirectory is a directory on the path to a key.
type pathDirectory struct {
	prefix   string
	location model.Location
	stat     model.Stat
	// inherited are the permissions that it has in a new cluster if it has no marker.
	inherited model.Attributes
}

func (d *pathDirectory) isRead() bool {
	return d.stat.PermissionSource == model.PermissionsOwn || d.stat.PermissionSource == model.PermissionsInherited
}

// inheritsSafely reports whether d needs no marker, provided that its key has none of another directory.
func (d *pathDirectory) inheritsSafely() bool {
	return d.isRead() && !d.stat.Attributes.IsExposedBy(d.inherited)
}

// getParentPrefix returns the prefix of the directory that has the entry for key. For a marker that is the parent.
func getParentPrefix(key string) string {
	prefix, _ := keymap.SplitKey(strings.TrimSuffix(key, "/"))
	return prefix
}

// listPathDirectories returns the directories from below the root down to prefix, or fails with status.Stale if one has
// left. It reads only cached entries as long as their leases last.
func (e *Engine) listPathDirectories(ctx context.Context, prefix string) (directories []pathDirectory, _ error) {
	if prefix == "" {
		return nil, nil
	}
	current := pathDirectory{location: model.RootRef.Location, inherited: e.Defaults.Directory}
	for names := keymap.EncodePrefix(prefix); ; names = names[1:] {
		var err error
		current.stat, err = e.LookupName(ctx, current.location)
		if err != nil || current.stat.Kind != model.KindDirectory {
			return nil, cmp.Or(err, errChanged)
		}
		if current.prefix != "" {
			directories = append(directories, current)
		}
		if len(names) == 0 {
			return directories, nil
		}
		if !current.isRead() {
			current.inherited = widestPermissions
		} else if current.stat.PermissionSource == model.PermissionsOwn {
			current.inherited = current.stat.Attributes
		}
		current.location = model.Location{Directory: current.stat.Inode, Name: names[0]}
		current.prefix = prefix[:len(current.prefix)+strings.IndexByte(prefix[len(current.prefix):], '/')+1]
	}
}

// listGuardingDirectories returns the directories whose markers can be pending for the export of source to key.
func (e *Engine) listGuardingDirectories(
	ctx context.Context, key string, source *namespace.ExportSource,
) ([]pathDirectory, error) {
	if e.Permissions == nil || source.File.Inode == 0 {
		return nil, nil
	}
	directories, err := e.listPathDirectories(ctx, getParentPrefix(key))
	if origin := source.Sync.Source; origin == nil || getParentPrefix(origin.Key) == getParentPrefix(key) {
		// Only a move can have put these directories at the keys of other directories' markers.
		directories = slices.DeleteFunc(directories, func(d pathDirectory) bool { return d.inheritsSafely() })
	}
	return directories, err
}

// selectPendingMarkers returns those of directories whose markers are pending, with the record of each marker's key.
func (e *Engine) selectPendingMarkers(
	ctx context.Context, directories []pathDirectory,
) (recordByPrefix map[string]*keytable.Record, _ error) {
	if len(directories) == 0 {
		return nil, nil
	}
	prefixes, records := make([]string, len(directories)), make([]*keytable.Record, len(directories))
	for index := range directories {
		prefixes[index] = directories[index].prefix
	}
	markers, err := e.ReadSources(ctx, prefixes)
	if err != nil {
		return nil, err
	}
	err = e.runConcurrently(ctx, len(markers), resolveConcurrency, func(ctx context.Context, index int) (err error) {
		if markers[index] == nil {
			markers[index], err = e.readSource(ctx, prefixes[index], 0)
		}
		if err == nil {
			records[index], err = e.checkPendingMarker(ctx, &directories[index], markers[index])
		}
		return err
	})
	recordByPrefix = map[string]*keytable.Record{}
	for index, record := range records {
		if record != nil {
			recordByPrefix[prefixes[index]] = record
		}
	}
	return recordByPrefix, err
}

// checkPendingMarker returns the record of the key of marker if that is pending, and otherwise nil. It schedules the
// export that ends this state.
func (e *Engine) checkPendingMarker(
	ctx context.Context, directory *pathDirectory, marker *namespace.ExportSource,
) (*keytable.Record, error) {
	hasMarker := marker.Snapshot.Stat.Kind == model.KindDirectory
	statesNothing := !hasMarker || marker.NeedsMetadata && directory.stat.PermissionSource == model.PermissionsInherited
	switch {
	case marker.File.Inode != 0 && marker.File.Location.Directory != directory.stat.Inode:
		return nil, errChanged
	case marker.File.Inode != 0 && !hasMarker: // The key has the body of a file.
		return nil, nil
	case marker.Sync.HasExported(directory.prefix, 0) && marker.Sync.PermissionChange == nil &&
		(!statesNothing || directory.inheritsSafely()):
		return nil, nil
	}
	reply, err := e.getRecord(ctx, directory.prefix)
	if err != nil || !statesNothing && reply.Record.Mark.HasDirectoryRecordFor(marker.File.Inode) {
		return nil, err
	}
	record, stored, permissions := &reply.Record, directory.inherited, directory.stat.Attributes
	if record.GetCurrent().Exists() {
		stored, err = e.readStoredPermissions(ctx, directory.prefix)
	}
	if !directory.isRead() && hasMarker {
		permissions = model.Attributes{}
	} else if !directory.isRead() {
		permissions = directory.inherited
	}
	// The delete of another directory's marker can be in progress.
	canInherit := statesNothing || !marker.Sync.HasExported(directory.prefix, 0)
	isExposed := permissions.IsExposedBy(stored) || canInherit && permissions.IsExposedBy(directory.inherited)
	if err != nil || !isExposed {
		return nil, err
	}
	if statesNothing {
		return e.scheduleMarkerOfMove(ctx, directory, record)
	}
	if record.Mark == nil { // The walk of a move has not reached the directory.
		err = e.markMovedEntry(ctx, model.Location{Directory: directory.stat.Inode})
	}
	return record, err
}

// scheduleMarkerOfMove gives directory a marker with its permissions and returns record, unless no move is the cause of
// their absence: an object client has then changed a marker, and PermissionCheck follows that.
func (e *Engine) scheduleMarkerOfMove(
	ctx context.Context, directory *pathDirectory, record *keytable.Record,
) (*keytable.Record, error) {
	home, err := e.getDirectory(ctx, directory.stat.Inode)
	if err != nil || home.Sync.Move == nil || !directory.isRead() {
		return nil, err
	}
	file := model.FileRef{Location: directory.location, Inode: directory.stat.Inode}
	request := &namespace.Metadata{File: file, Revision: directory.stat.Revision}
	_, err = namespace.ExportPermissions.Call(ctx, e.Caller, file.Location.Directory.Home(), request)
	return record, err
}

// ReadMovedSources is ReadSources, but also returns nil for a key below a pending marker.
func (e *Engine) ReadMovedSources(ctx context.Context, keys []string) ([]*namespace.ExportSource, error) {
	sources, err := e.ReadSources(ctx, keys)
	if err != nil || e.Permissions == nil {
		return sources, err
	}
	pathByPrefix, directoryByPrefix := map[string][]pathDirectory{}, map[string]pathDirectory{}
	for index, source := range sources {
		prefix := getParentPrefix(keys[index])
		if _, isListed := pathByPrefix[prefix]; isListed || source == nil || source.File.Inode == 0 {
			continue
		}
		path, err := e.listPathDirectories(ctx, prefix)
		if err != nil {
			sources[index] = nil
			continue
		}
		pathByPrefix[prefix] = path
		for _, directory := range path {
			directoryByPrefix[directory.prefix] = directory
		}
	}
	pending, err := e.selectPendingMarkers(ctx, slices.SortedFunc(maps.Values(directoryByPrefix), comparePrefixes))
	isPending := func(directory pathDirectory) bool { return err != nil || pending[directory.prefix] != nil }
	for index, key := range keys { // After an error each key repeats its own check, so that it fails no other.
		if slices.ContainsFunc(pathByPrefix[getParentPrefix(key)], isPending) {
			sources[index] = nil
		}
	}
	return sources, nil
}

func comparePrefixes(left, right pathDirectory) int { return cmp.Compare(left.prefix, right.prefix) }

// readWritableSource is readSource for the marked key of state. It first waits for the pending markers above that.
func (e *Engine) readWritableSource(ctx context.Context, state keyState) (*namespace.ExportSource, error) {
	if state.Record.Mark.Class == keytable.ClassMove {
		source, err := e.ReadMovedSource(ctx, state.Name)
		if source != nil || err != nil {
			return source, err
		}
	}
	for deadline := e.Clock.Now() + e.MarkerTimeout; ; {
		source, err := e.readSource(ctx, state.Name, state.Record.Mark.Directory)
		if err != nil || !needsWrite(state, source) {
			return source, err
		}
		directories, err := e.listGuardingDirectories(ctx, state.Name, source)
		if err != nil {
			return nil, err
		}
		pending, err := e.selectPendingMarkers(ctx, directories)
		if err != nil || len(pending) == 0 {
			return source, err
		}
		prefix := slices.Min(slices.Collect(maps.Keys(pending)))
		err = e.awaitMarker(ctx, prefix, pending[prefix], deadline)
		if err != nil {
			return nil, err
		}
	}
}

// awaitMarker returns once the marker of prefix, whose key had the record previous, may no longer be pending.
func (e *Engine) awaitMarker(
	ctx context.Context, prefix string, previous *keytable.Record, deadline time.Duration,
) error {
	if previous.Mark != nil && previous.Mark.Class == keytable.ClassOrdinary && previous.Intent == nil {
		e.QueueImport(KeyHints{prefix, Hints{NeedsExport: true}}) // That skips the export delay.
	}
	for e.Clock.Now() < deadline {
		err := e.Clock.Sleep(ctx, markerPollInterval)
		if err != nil || previous.Mark == nil {
			return err
		}
		reply, err := e.getRecord(ctx, prefix)
		if err != nil {
			return err
		}
		record := &reply.Record
		if record.Base != previous.Base || record.Mark == nil || record.Mark.RecordedCount != previous.Mark.RecordedCount {
			return nil
		}
	}
	return status.Errorf(status.Unavailable, "the write waits for the export of the marker %q", prefix)
}

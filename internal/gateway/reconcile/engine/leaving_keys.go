package engine

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// A key is leaving if its object belongs to a file that a program has moved or removed. Only the markers above it keep
// a new cluster from exposing that object. So a marker is deleted or widened only once no key below it is leaving, or
// a directory record has its permissions. See journal/bugs/lost-cluster-during-a-move.md.

const (
	// leavingSearchTimeout bounds the time for which one attempt occupies the worker of a marker.
	leavingSearchTimeout = time.Second
	markPageLength       = 32
)

// errKeysRemain has status.Pending, because the export is in progress for as long as the move of its directory is.
var errKeysRemain = status.Errorf(status.Pending, "the marker of a private directory waits for the keys below it")

// IsWaitForKeys reports whether err says that the export of a marker waits for other keys, which is no failure.
func IsWaitForKeys(err error) bool { return errors.Is(err, errKeysRemain) }

// leavingSearch is the progress of the search below one marker. It spares a retry its requests.
type leavingSearch struct {
	// markCount is the Mark.Count for which no key up to checkedKey is leaving.
	markCount  uint64
	checkedKey string
	// leavingKey is the last key that the search has found, or empty.
	leavingKey string
}

// readStoredPermissions returns what a new cluster would derive from the markers for the directory at prefix.
func (e *Engine) readStoredPermissions(ctx context.Context, prefix string) (model.Attributes, error) {
	if prefix == "" {
		defaults, _, err := e.findDefaults(ctx, "", e.LookupName)
		return defaults.Directory, err
	}
	marker, err := e.headListedObject(ctx, prefix, "")
	if err != nil {
		return model.Attributes{}, err
	}
	return e.readMarkerPermissions(ctx, marker, func() (model.Attributes, error) {
		return e.readStoredPermissions(ctx, getParentPrefix(prefix))
	})
}

// readMarkerPermissions returns the permissions of a directory with marker, which may be nil. It calls getInherited if
// no version of marker states them all.
func (e *Engine) readMarkerPermissions(
	ctx context.Context, marker *bucket.Object, getInherited func() (model.Attributes, error),
) (model.Attributes, error) {
	if marker == nil || !isMarker(marker) {
		return getInherited()
	}
	if marker.Refusal != nil {
		return model.Attributes{}, nil
	}
	metadata, err := e.readMarkerAttributes(ctx, marker, e.Defaults)
	if missing := metadata.Missing & protocol.SetPermissions; err == nil && missing != 0 {
		var inherited model.Attributes
		inherited, err = getInherited()
		missing.Copy(&metadata.Attributes, &inherited)
	}
	return metadata.Attributes.GetPermissions(), err
}

// readSourcePermissions returns the permissions that the export of source, a marker or no entry, leaves at prefix.
func (e *Engine) readSourcePermissions(
	ctx context.Context, prefix string, source *namespace.ExportSource,
) (model.Attributes, error) {
	var marker *bucket.Object
	if source.Snapshot.Stat.Kind == model.KindDirectory {
		if !source.NeedsMetadata {
			return source.Snapshot.Stat.Attributes.GetPermissions(), nil
		}
		if origin := findOrigin(source); origin != nil {
			var err error
			marker, err = e.headListedObject(ctx, origin.Key, origin.Version)
			if err != nil {
				return model.Attributes{}, err
			}
		}
	}
	return e.readMarkerPermissions(ctx, marker, func() (model.Attributes, error) {
		return e.readStoredPermissions(ctx, getParentPrefix(prefix))
	})
}

// isOwnMarker reports whether the current version of the key of state is that of the marker source.
func isOwnMarker(state keyState, source *namespace.ExportSource) bool {
	return source.Sync.RefersTo(state.Name, state.Record.GetCurrent().ID)
}

// findExposedPermissions returns the permissions that the bucket has for the directory at the key of state, if the
// export of source to that key would expose them. Otherwise it returns nil.
func (e *Engine) findExposedPermissions(
	ctx context.Context, state keyState, source *namespace.ExportSource,
) (*model.Attributes, error) {
	var stored model.Attributes
	var err error
	switch current := state.Record.GetCurrent(); {
	case isOwnMarker(state, source) && source.Sync.PermissionChange == nil:
		return nil, nil
	case current.Exists():
		stored, err = e.readStoredPermissions(ctx, state.Name)
	case source.NeedsMetadata: // A moved directory that no host has read spares the HEAD of its marker.
		return nil, nil
	default:
		var defaults Defaults
		defaults, _, err = e.findDefaults(ctx, getParentPrefix(state.Name), e.LookupName)
		stored = defaults.Directory
	}
	if err != nil {
		return nil, err
	}
	next, err := e.readSourcePermissions(ctx, state.Name, source)
	if err != nil || !stored.IsExposedBy(next) {
		return nil, err
	}
	return &stored, nil
}

// checkMarkerWrite precedes the export of source. It fails with errKeysRemain if that would expose a leaving key.
func (e *Engine) checkMarkerWrite(ctx context.Context, state keyState, source *namespace.ExportSource) error {
	if !e.isGuardedMarker(state.Name) || state.Record.Mark.HasDirectoryRecordFor(source.File.Inode) {
		return nil
	}
	err := e.checkLastLeavingKey(ctx, state)
	if err != nil {
		return err
	}
	exposed, err := e.findExposedPermissions(ctx, state, source)
	if exposed == nil {
		return err
	}
	err = e.checkLeavingKeys(ctx, state, isOwnMarker(state, source))
	if err != nil {
		return err
	}
	current, err := e.readSource(ctx, state.Name, 0)
	if err == nil && current.File.Inode != source.File.Inode { // The keys can belong to a directory that has returned.
		return errChanged
	}
	return err
}

// checkLastLeavingKey fails with errKeysRemain if the key that the last attempt has found is still leaving.
func (e *Engine) checkLastLeavingKey(ctx context.Context, marker keyState) error {
	search := &marker.marker.search
	if search.markCount != marker.Record.Mark.Count {
		*search = leavingSearch{markCount: marker.Record.Mark.Count}
	}
	if search.leavingKey == "" {
		return nil
	}
	return e.checkKeysBelow(ctx, search, []string{search.leavingKey})
}

// checkLeavingKeys fails with errKeysRemain unless it finds that no key below marker is leaving. It reads only one page
// of a directory whose subtree is not imported, since that can have any size, and asks the shards about the rest.
// hasStayed means that the directory has stayed at its prefix.
func (e *Engine) checkLeavingKeys(ctx context.Context, marker keyState, hasStayed bool) error {
	err := e.checkLastLeavingKey(ctx, marker)
	if err != nil {
		return err
	}
	search, deadline := &marker.marker.search, e.Clock.Now()+leavingSearchTimeout
	if search.checkedKey == "" && !hasStayed {
		err = e.checkWritesBelow(ctx, marker.Name)
	}
	if err != nil {
		return err
	}
	var pageErr error
	request := bucket.ListRequest{Prefix: marker.Name, StartAfter: max(marker.Name, search.checkedKey)}
	err = e.visitObjectPages(ctx, request, func(page *bucket.Page) (needsNextPage bool) {
		var keys []string
		for _, version := range page.Versions {
			if version.Key != marker.Name {
				keys = append(keys, version.Key)
			}
		}
		pageErr = e.checkKeysBelow(ctx, search, keys)
		if pageErr != nil || !page.IsTruncated {
			return false
		}
		needsNextPage, pageErr = e.isSubtreeImported(ctx, marker.Name)
		if needsNextPage && len(keys) > 0 {
			search.checkedKey = keys[len(keys)-1]
		}
		if !needsNextPage && pageErr == nil {
			pageErr = e.CheckMovesFrom(ctx, marker.Name)
		}
		if needsNextPage && e.Clock.Now() > deadline {
			pageErr = errKeysRemain
		}
		return needsNextPage && pageErr == nil
	})
	if err != nil {
		return err
	}
	return pageErr
}

// checkWritesBelow fails with errKeysRemain if a key below prefix is marked and has no entry. A write that began before
// its file left can still create its object.
func (e *Engine) checkWritesBelow(ctx context.Context, prefix string) error {
	const classCount = int(keytable.ClassCount)
	count := e.Caller.ShardCount() * classCount
	return e.runConcurrently(ctx, count, resolveConcurrency, func(ctx context.Context, index int) error {
		query := &keytable.MarkQuery{Class: keytable.Class(index % classCount), After: prefix, Limit: markPageLength}
		marks, err := keytable.ListMarks.Call(ctx, e.Caller, statemachine.ShardID(index/classCount+1), query)
		if err != nil {
			return err
		}
		keys := slices.DeleteFunc(marks.Keys, func(key string) bool { return !strings.HasPrefix(key, prefix) })
		sources, err := e.ReadSources(ctx, keys)
		isVacant := func(source *namespace.ExportSource) bool { return source != nil && source.File.Inode == 0 }
		if err == nil && slices.ContainsFunc(sources, isVacant) {
			return errKeysRemain
		}
		return err
	})
}

// isSubtreeImported is also true if no directory has prefix, since only an imported one can have left it.
func (e *Engine) isSubtreeImported(ctx context.Context, prefix string) (bool, error) {
	id, err := e.findDirectory(ctx, prefix)
	if err != nil || id == 0 {
		return err == nil, err
	}
	directory, err := e.getDirectory(ctx, id)
	return err == nil && directory.Covers(namespace.CoverageSubtree), err
}

// checkKeysBelow fails with errKeysRemain if one of keys was imported or exported, and is not the source of the entry
// at its path. Any other key is a later PUT, which stays.
func (e *Engine) checkKeysBelow(ctx context.Context, search *leavingSearch, keys []string) error {
	search.leavingKey = ""
	if len(keys) == 0 {
		return nil
	}
	sources, err := e.ReadSources(ctx, keys)
	// The last key of a page is usually the last to leave.
	for index := len(keys) - 1; index >= 0 && err == nil; index-- {
		err = e.checkLeavingKey(ctx, keys[index], sources[index])
		if IsWaitForKeys(err) {
			search.leavingKey = keys[index]
		}
	}
	return err
}

// checkLeavingKey takes the result of ReadSources for key.
func (e *Engine) checkLeavingKey(ctx context.Context, key string, source *namespace.ExportSource) (err error) {
	if source == nil {
		source, err = e.readSource(ctx, key, 0)
	}
	if err != nil || source.Sync.HasExported(key, 0) {
		return err
	}
	reply, err := e.getRecord(ctx, key)
	if err != nil || !reply.Record.GetCurrent().Exists() {
		return err
	}
	return errKeysRemain
}

package engine

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// A new cluster learns from the marker alone that a directory is private. So a move writes such a marker before it
// copies any key below it, and the marker is deleted after those keys. See journal/bugs/lost-cluster-during-a-move.md.
//
// The waits form no cycle: a copy waits only for the markers of its ancestors, and only a delete waits for a delete.

const (
	// publicModeBits let the group and the others list and enter a directory.
	publicModeBits     = 0o055
	markerPollInterval = 10 * time.Millisecond
	leavingPageLength  = 100
)

// errKeysRemain has status.Pending, because the delete is in progress for as long as the move of its directory is.
var errKeysRemain = status.Errorf(status.Pending, "the marker of a private directory waits for the keys below it")

// IsWaitForKeys reports whether err says that the delete of a marker waits for other keys, which is no failure.
func IsWaitForKeys(err error) bool { return errors.Is(err, errKeysRemain) }

func isPrivateMode(mode uint32) bool { return mode&publicModeBits != publicModeBits }

// listAncestorMarkers returns the keys of the markers above key.
func listAncestorMarkers(key string) (markerKeys []string) {
	for index := range len(key) - 1 {
		if key[index] == '/' {
			markerKeys = append(markerKeys, key[:index+1])
		}
	}
	return markerKeys
}

// isPlainCopy reports whether source has only moved to key. A change of its own is exported at once, and the marker
// can wait for that: see ProtectEntries.
func isPlainCopy(key string, source *namespace.ExportSource) bool {
	return source.Sync.Source != nil && source.Sync.Source.Key != key && source.Change == source.Sync.Change
}

// isPendingPrivateMarker reports whether source is a marker that can be private, and is not at key yet.
func isPendingPrivateMarker(key string, source *namespace.ExportSource) bool {
	stat := &source.Snapshot.Stat
	return stat.Kind == model.KindDirectory && (source.NeedsMetadata || isPrivateMode(stat.Attributes.Mode)) &&
		!source.Sync.HasExported(key, 0)
}

// ReadMovedSources is ReadSources, but also returns nil for a copy that may have to wait for a marker.
func (e *Engine) ReadMovedSources(ctx context.Context, keys []string) ([]*namespace.ExportSource, error) {
	sources, err := e.ReadSources(ctx, keys)
	if err != nil {
		return nil, err
	}
	ancestors, isPending := make([][]string, len(keys)), map[string]bool{}
	for index, source := range sources {
		if source != nil && isPlainCopy(keys[index], source) {
			ancestors[index] = listAncestorMarkers(keys[index])
		}
		for _, markerKey := range ancestors[index] {
			isPending[markerKey] = true
		}
	}
	if len(isPending) == 0 {
		return sources, nil
	}
	markerKeys := slices.Collect(maps.Keys(isPending))
	markers, err := e.ReadSources(ctx, markerKeys)
	if err != nil {
		return nil, err
	}
	for index, marker := range markers {
		isPending[markerKeys[index]] = marker == nil || isPendingPrivateMarker(markerKeys[index], marker)
	}
	for index := range sources {
		if slices.ContainsFunc(ancestors[index], func(markerKey string) bool { return isPending[markerKey] }) {
			sources[index] = nil
		}
	}
	return sources, nil
}

// readSourceOfMove is readSource for a key with a mark of ClassMove. A copy first waits for the markers above it.
func (e *Engine) readSourceOfMove(ctx context.Context, state keyState) (*namespace.ExportSource, error) {
	source, err := e.ReadMovedSource(ctx, state.Name)
	if source != nil || err != nil {
		return source, err
	}
	for deadline := e.Clock.Now() + e.MarkerTimeout; err == nil; {
		source, err = e.readSource(ctx, state.Name, state.Record.Mark.Directory)
		if err != nil || !isPlainCopy(state.Name, source) {
			return source, err
		}
		var markerKey string
		markerKey, err = e.findPendingMarker(ctx, state.Name)
		if err != nil || markerKey == "" {
			return source, err
		}
		if e.Clock.Now() >= deadline {
			return nil, status.Errorf(status.Unavailable, "the copy waits for the export of the marker %q", markerKey)
		}
		err = e.Clock.Sleep(ctx, markerPollInterval)
	}
	return nil, err
}

// findPendingMarker returns the key of a private marker above key that is not exported, or "".
func (e *Engine) findPendingMarker(ctx context.Context, key string) (string, error) {
	for _, markerKey := range listAncestorMarkers(key) {
		marker, err := e.readSource(ctx, markerKey, 0)
		if err != nil || isPendingPrivateMarker(markerKey, marker) {
			return markerKey, err
		}
	}
	return "", nil
}

// checkMarkerDelete precedes the export of source. It fails with errKeysRemain if that would delete a private marker
// while a key below it has yet to be moved or deleted.
func (e *Engine) checkMarkerDelete(ctx context.Context, state keyState, source *namespace.ExportSource) error {
	if source.File.Inode != 0 || !strings.HasSuffix(state.Name, "/") {
		return nil
	}
	if state.leavingKey != "" {
		err := e.checkKeyBelowMarker(ctx, state, state.leavingKey)
		if err != nil {
			return err
		}
	}
	marker, err := e.headListedObject(ctx, state.Name, "")
	if marker == nil || !e.canBePrivate(marker) {
		return err
	}
	var keyErr error
	request := bucket.ListRequest{Prefix: state.Name, StartAfter: state.Name, Limit: leavingPageLength}
	err = e.visitObjectPages(ctx, request, func(page *bucket.Page) bool {
		// The last key of a page is usually the last to leave.
		for index := len(page.Versions) - 1; index >= 0 && keyErr == nil; index-- {
			keyErr = e.checkKeyBelowMarker(ctx, state, page.Versions[index].Key)
		}
		return keyErr == nil
	})
	if err != nil {
		return err
	}
	return keyErr
}

// canBePrivate is true for a marker without a mode, since an older version of it can have one.
func (e *Engine) canBePrivate(marker *bucket.Object) bool {
	if marker.Refusal != nil || marker.Metadata.FindMissingAttributes()&protocol.SetMode != 0 {
		return true
	}
	_, attributes := e.Defaults.getAttributes(marker)
	return isPrivateMode(attributes.Mode)
}

// checkKeyBelowMarker fails with errKeysRemain if key was imported or exported, and its path has no entry now.
// Any other key is a later PUT, which stays.
func (e *Engine) checkKeyBelowMarker(ctx context.Context, marker keyState, key string) error {
	reply, err := e.getRecord(ctx, key)
	if err != nil || key == marker.Name || !reply.Record.GetCurrent().Exists() {
		return err
	}
	source, err := e.readSource(ctx, key, 0)
	if err != nil || source.File.Inode != 0 {
		return err
	}
	marker.leavingKey = key
	return errKeysRemain
}

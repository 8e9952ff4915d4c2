package admin

import (
	"context"
	"slices"
	"sync"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// pathUpdater corrects the paths of one listing. A shard builds them from stored prefixes, which are
// outdated until the walk of a directory move arrives. It is safe for concurrent use.
type pathUpdater struct {
	caller    statemachine.Caller
	locations sync.Map // model.InodeID of a directory to its model.Location
}

// updatePath gives path, a key prefix and a name, the current prefix of directory. It leaves path as it is
// if directory has been removed, or if concurrent renames make its ancestors appear as a cycle.
func (u *pathUpdater) updatePath(ctx context.Context, directory model.InodeID, path *string) error {
	var names []string
	for isVisited := map[model.InodeID]bool{}; directory != model.RootDirectory; {
		location, err := u.getLocation(ctx, directory)
		if err != nil || isVisited[directory] {
			return engine.IgnoreStale(err)
		}
		isVisited[directory] = true
		names, directory = append(names, location.Name), location.Directory
	}
	slices.Reverse(names)
	_, name := keymap.SplitKey(*path)
	*path = keymap.DecodePrefix(names) + name
	return nil
}

func (u *pathUpdater) getLocation(ctx context.Context, id model.InodeID) (model.Location, error) {
	if location, isCached := u.locations.Load(id); isCached {
		return location.(model.Location), nil
	}
	directory, err := namespace.GetDirectory.Call(ctx, u.caller, id.Home(), &namespace.DirectoryQuery{
		Request: protocol.ReadDirectoryRequest{Directory: id},
	})
	if err != nil {
		return model.Location{}, err
	}
	u.locations.Store(id, directory.Location)
	return directory.Location, nil
}

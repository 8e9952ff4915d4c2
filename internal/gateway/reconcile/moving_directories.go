package reconcile

import (
	"context"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// sampledMoveCount is the number of queued keys of one shard whose rename a status traces.
const sampledMoveCount = 8

// ListMovingDirectories returns the prefixes of renamed directories whose keys this gateway has yet to move. It works
// from a sample of those keys, so it can omit a small move beside a large one.
func (s *Service) ListMovingDirectories(ctx context.Context) (prefixes []string) {
	for _, t := range s.terms.ListTerms(s.node) {
		for _, key := range t.scheduler.sampleMovedKeys() {
			prefix := s.findRenamedAncestor(ctx, key)
			if prefix != "" && !slices.Contains(prefixes, prefix) {
				prefixes = append(prefixes, prefix)
			}
		}
	}
	return prefixes
}

func (s *scheduler) sampleMovedKeys() (keys []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, t := range s.tasks {
		if len(keys) == min(s.moveCount, sampledMoveCount) {
			break
		}
		if t.isCountedMove {
			keys = append(keys, key)
		}
	}
	return keys
}

// findRenamedAncestor returns the prefix of the directory whose rename has given a file key. It returns "" if no file
// awaits its copy to key, as for the former key of one, and after any error.
func (s *Service) findRenamedAncestor(ctx context.Context, key string) (renamedPrefix string) {
	prefix, name := keymap.SplitKey(key)
	var move namespace.DirectoryMove
	location := model.Location{Directory: model.RootDirectory}
	for _, location.Name = range keymap.EncodePrefix(prefix) {
		stat, err := s.engine.LookupName(ctx, location)
		if err != nil || stat.Kind != model.KindDirectory {
			return ""
		}
		location.Directory = stat.Inode
		query := &namespace.DirectoryQuery{Request: protocol.ReadDirectoryRequest{Directory: stat.Inode}}
		directory, err := namespace.GetDirectory.Call(ctx, s.node, stat.Inode.Home(), query)
		if err != nil {
			return ""
		}
		// The walk gives the Move of a renamed directory to all directories below it.
		if own := directory.Sync.Move; own != nil && own.Stamp != move.Stamp {
			move, renamedPrefix = *own, directory.Prefix
		}
	}
	location.Name = name
	entry, err := namespace.GetEntry.Call(ctx, s.node, location.Directory.Home(), &location)
	if err != nil || entry.Sync.Source != nil && entry.Sync.Source.Key == key {
		return ""
	}
	return renamedPrefix
}

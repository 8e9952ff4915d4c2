package reconcile

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// pathTimeout bounds the wait for a shard that is unavailable and not yet stale.
const pathTimeout = time.Second

// isFeedStaleFor reports whether the events of the keys in directory can be too late for a read without a check.
// The directory 0 asks whether the feed or a shard is stale. For another it can block while some shard is.
func (s *Service) isFeedStaleFor(directory model.InodeID) bool {
	if s.health.Feed.IsStale() || directory != 0 && s.hasImportBacklog(directory) {
		return true
	}
	if !s.health.Shards.IsAnyStale() {
		return false
	}
	if directory.Home() == statemachine.SystemShard || s.health.Shards.IsStale(directory.Home()) {
		return true
	}
	var record *namespace.Directory
	_ = s.node.ReadLocal(directory.Home(), func(view *statemachine.View) {
		record, _ = namespace.LoadDirectory(view, directory)
	})
	if record == nil {
		return true
	}
	return s.isPathStale(directory, record.Prefix)
}

// isPathStale reports whether an import below prefix can need a stale shard. It needs the shard of each prefix on the
// path, and the home of each directory, which differ after a rename. A path that does not lead to directory is stale.
func (s *Service) isPathStale(directory model.InodeID, prefix string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), pathTimeout)
	defer cancel()
	names, current := keymap.EncodePrefix(prefix), model.RootDirectory
	for depth := 0; ; depth++ {
		keyShard := model.GetPrefixShard(keymap.DecodePrefix(names[:depth]), s.node.ShardCount())
		if s.health.Shards.IsStale(keyShard) || s.health.Shards.IsStale(current.Home()) {
			return true
		}
		if depth == len(names) {
			return current != directory
		}
		stat, err := s.engine.LookupName(ctx, model.Location{Directory: current, Name: names[depth]})
		if err != nil || stat.Kind != model.KindDirectory {
			return true
		}
		current = stat.Inode
	}
}

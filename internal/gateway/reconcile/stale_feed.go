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

// IsShardStale reports whether the directories of shard can be too late for a host to cache their entries. It does not
// block.
func (s *Service) IsShardStale(shard statemachine.ShardID) bool {
	shards := s.health.Shards
	return s.health.Feed.IsStale() || shards.IsAnyStale() && (shards.IsStale(shard) || shards.HasAnyOutage())
}

// isFeedStaleFor reports whether the events of the keys in directory can be too late for a read without a check.
// For the directory 0 any stale shard counts. For another it can block while some shard has an outage.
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
	if record == nil || s.health.Shards.IsStale(model.GetPrefixShard(record.Prefix, s.node.ShardCount())) {
		return true
	}
	return s.health.Shards.HasAnyOutage() && s.isPathStale(directory, record.Prefix)
}

// isPathStale reports whether an import below prefix can wait for an outage. It needs the shard of each prefix on the
// path, and the home of each directory, which differ after a rename. A path that does not lead to directory is stale.
func (s *Service) isPathStale(directory model.InodeID, prefix string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), pathTimeout)
	defer cancel()
	names, current := keymap.EncodePrefix(prefix), model.RootDirectory
	for depth := 0; ; depth++ {
		keyShard := model.GetPrefixShard(keymap.DecodePrefix(names[:depth]), s.node.ShardCount())
		if s.health.Shards.HasOutage(keyShard) || s.health.Shards.HasOutage(current.Home()) {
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

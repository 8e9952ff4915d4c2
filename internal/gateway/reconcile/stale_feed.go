package reconcile

import (
	"strings"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// isFeedStaleFor reports whether the events of the keys in directory can be too late for a read without a check.
// The directory 0 stands for all.
func (s *Service) isFeedStaleFor(directory model.InodeID) bool {
	if s.health.Feed.IsStale() {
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
	// An import needs the shard of the key's prefix, which after a rename is not the home, and those above it.
	for prefix := record.Prefix; ; prefix, _ = keymap.SplitKey(strings.TrimSuffix(prefix, "/")) {
		isStale := s.health.Shards.IsStale(model.GetPrefixShard(prefix, s.node.ShardCount()))
		if isStale || prefix == "" {
			return isStale
		}
	}
}

package reconcile

import (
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
	// Events reach a renamed directory through the shard of its new prefix.
	var record *namespace.Directory
	_ = s.node.ReadLocal(directory.Home(), func(view *statemachine.View) {
		record, _ = namespace.LoadDirectory(view, directory)
	})
	return record == nil || s.health.Shards.IsStale(model.GetPrefixShard(record.Prefix, s.node.ShardCount()))
}

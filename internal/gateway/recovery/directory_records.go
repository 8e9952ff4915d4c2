package recovery

import (
	"context"
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
)

// A directory record stands in for a pending marker, and has the narrowest permissions since then. The cleared cluster
// would take it for that of a lost one, and apply it over the marker that the recovery has exported.

// removeDirectoryRecords follows the exports and the deletes. It keeps a record while one of those has failed at or
// below its prefix.
func (p *exportPlan) removeDirectoryRecords(ctx context.Context) error {
	if p.Router.Topology().GetClusterVersion() < 5 {
		return nil
	}
	var failedKeys []string
	for _, undeleted := range p.report.UndeletedKeys {
		failedKeys = append(failedKeys, undeleted.Key)
	}
	for _, save := range p.report.Exceptions {
		if save.RefusalCause != "" {
			failedKeys = append(failedKeys, save.Key, save.SourceKey)
		}
	}
	slices.Sort(failedKeys)
	prefixesByShard := map[statemachine.ShardID][]string{}
	for prefix, key := range p.keys {
		index, _ := slices.BinarySearch(failedKeys, prefix)
		if key.MayHaveDirectoryRecord && (index == len(failedKeys) || !strings.HasPrefix(failedKeys[index], prefix)) {
			shard := p.getKeyShard(prefix)
			prefixesByShard[shard] = append(prefixesByShard[shard], prefix)
		}
	}
	return sendBatches(ctx, p.recovery, prefixesByShard, func(prefixes []string) recoveryRequest {
		return recoveryRequest{Step: stepRemoveDirectoryRecords, Keys: prefixes}
	}, nil)
}

func (s *Server) removeDirectoryRecords(ctx context.Context, prefixes []string) error {
	return admin.RunConcurrently(ctx, prefixes, func(ctx context.Context, prefix *string) error {
		return s.Bucket.RemoveDirectoryRecord(ctx, *prefix)
	})
}

package namespace

import (
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// The forwarding record of a removed log keeps its end for the readers on other hosts. The record holds no chunk.

const (
	maxTailExtentCount = 256
	maxTailInlineBytes = 64 << 10
)

// newRemovedTail returns nil unless the last revision of entry extends an earlier save.
func newRemovedTail(txn *statemachine.Txn, directory *Directory, entry *Entry) *RemovedTail {
	stat, extents := entry.getVisibleStat(), entry.Extents
	if txn.ClusterVersion < 3 || stat.Kind != model.KindFile || max(stat.AppendBase, 1) >= stat.Revision {
		return nil
	}
	start := len(extents)
	for inlineBytes := 0; start > max(0, len(extents)-maxTailExtentCount) && extents[start-1].Chunk == nil; start-- {
		if inlineBytes += len(extents[start-1].Data); inlineBytes > maxTailInlineBytes {
			break
		}
	}
	if start == len(extents) {
		return nil
	}
	return &RemovedTail{directory.GetKey(entry.location.Name, model.KindFile), model.Snapshot{Stat: stat, Extents: extents[start:]}}
}

// isWithinPrefix reports whether a host that is confined to prefix may read all of t.
func (t *RemovedTail) isWithinPrefix(prefix string) bool {
	return strings.HasPrefix(t.Key, prefix) && !slices.ContainsFunc(t.Snapshot.Extents, func(extent model.Extent) bool {
		return extent.Object != nil && !strings.HasPrefix(extent.Object.Key, prefix)
	})
}

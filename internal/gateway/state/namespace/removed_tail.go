package namespace

import (
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// The forwarding record of a removed log keeps its end for the readers on other hosts. It has no reference to
// its chunks, which therefore last for chunkref.GracePeriod after the removal or the last pin.

const maxTailExtentCount = 256

// newRemovedTail returns nil unless the last revision of entry extends an earlier save.
func newRemovedTail(txn *statemachine.Txn, directory *Directory, entry *Entry) *RemovedTail {
	stat, extents := entry.getVisibleStat(), entry.Extents
	if txn.ClusterVersion < 3 || stat.Kind != model.KindFile || max(stat.AppendBase, 1) >= stat.Revision ||
		len(extents) == 0 {
		return nil
	}
	return &RemovedTail{
		directory.GetKey(entry.location.Name, model.KindFile),
		model.Snapshot{Stat: stat, Extents: extents[max(0, len(extents)-maxTailExtentCount):]},
	}
}

// isWithinPrefix reports whether a host that is confined to prefix may read all of t.
func (t *RemovedTail) isWithinPrefix(prefix string) bool {
	return strings.HasPrefix(t.Key, prefix) && !slices.ContainsFunc(t.Snapshot.Extents, func(extent model.Extent) bool {
		return extent.Object != nil && !strings.HasPrefix(extent.Object.Key, prefix)
	})
}

package mountserver

import (
	"math"
	"slices"
	"strconv"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// A handle needs the extents of its base even if it only writes, but an extent lets a host read its bytes. So a
// squashed host gets masked extents of a file that only root may read: each has its range and its revision, and refers
// to an object that no gateway serves. See journal/decisions/root-squash-on-the-gateway.md.

// isMaskedObject is false for nil.
func isMaskedObject(object *model.ObjectRef) bool {
	return object != nil && object.Version == "" && object.Size == math.MaxInt64
}

// maskContent replaces the content in the reply of result, unless the host of c can have opened it for reading.
func (c *call) maskContent(result *namespace.Result) {
	snapshot := &result.Reply.Snapshot
	if !c.identity.RootSquash || snapshot.Stat.Kind != model.KindFile || snapshot.Stat.Attributes.ShowsBytesToNonRoot() ||
		snapshot.Stat.Revision < result.SquashedReadLimit {
		return
	}
	masked := make(model.Extents, len(snapshot.Extents))
	for index, extent := range snapshot.Extents {
		etag := strconv.FormatUint(uint64(extent.Revision), 10) // Extents with equal sources have equal bytes.
		masked[index] = model.Extent{
			Offset: extent.Offset, Length: extent.Length, Revision: extent.Revision, SourceOffset: extent.Offset,
			Object: &model.ObjectRef{Key: c.identity.Prefix + "masked", ETag: etag, Size: math.MaxInt64},
		}
	}
	snapshot.Extents, result.Reply.ExtendedAttributes = masked, nil
}

// removeMaskedBase makes the masked extents in the base of request holes, which is what its conflict copy has there.
func removeMaskedBase(request *protocol.SaveRequest) {
	if isMaskedObject(request.BaseObject) {
		request.BaseObject = nil
	}
	if base := request.BaseSnapshot; base != nil {
		isMasked := func(extent model.Extent) bool { return isMaskedObject(extent.Object) }
		request.BaseSnapshot = &model.Snapshot{
			Stat: base.Stat, Extents: slices.DeleteFunc(slices.Clone(base.Extents), isMasked),
		}
	}
}

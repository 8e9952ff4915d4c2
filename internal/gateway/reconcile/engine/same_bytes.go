package engine

import (
	"bytes"
	"context"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
)

// comparedBlockBytes is the length of the first and of the last block by which two versions are compared.
const comparedBlockBytes = 64 << 10

// canBeCopyOfBase reports whether object, which may be nil, can have the bytes of the base of state. Unequal ETags do not
// decide that, since a copy gets a new one if either version is a multipart upload or is encrypted with a key of KMS.
// If a file program wrote or moved the base, only bytes that were read and differ give false.
func (e *Engine) canBeCopyOfBase(ctx context.Context, state keyState, object *bucket.Object) bool {
	base := state.Record.Base
	switch {
	case object == nil || !base.Exists() || object.Size != base.Size:
		return false
	case object.ETag == base.ETag:
		return true
	case state.Record.Save == nil && base.Size > 0:
		return isMultipartETag(object.ETag) || isMultipartETag(base.ETag)
	}
	length := min(base.Size, comparedBlockBytes)
	baseBlock, objectBlock := make([]byte, length), make([]byte, length)
	isBlockDifferent := func(offset uint64) bool {
		return e.Store.ReadRange(ctx, base.MakeRef(state.Name), offset, baseBlock) == nil &&
			e.Store.ReadRange(ctx, &object.ObjectRef, offset, objectBlock) == nil && !bytes.Equal(baseBlock, objectBlock)
	}
	return !isBlockDifferent(0) && (length == base.Size || !isBlockDifferent(base.Size-length))
}

package engine

import (
	"bytes"
	"context"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
)

const (
	// comparedBlockBytes is the length of the first and of the last block, which canBeCopyOfBase compares before the rest.
	comparedBlockBytes = 64 << 10
	// maxVerifiedCopyBytes bounds the time for which a comparison delays an import.
	maxVerifiedCopyBytes = 64 << 20
	verifiedBlockBytes   = 1 << 20
)

// canBeCopyOfBase reports whether object, which may be nil, can have the bytes of the base of state. Unequal ETags do
// not decide that, since a copy gets a new one if either version is a multipart upload or is encrypted with a key of
// KMS. If a file program wrote or moved the base, only bytes that were read and differ give false.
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
	canBeEqual := func(offset uint64) bool {
		isEqual, err := e.compareWithBase(ctx, state, object, offset, length)
		return isEqual || err != nil
	}
	if base.Size > length && (!canBeEqual(0) || !canBeEqual(base.Size-length)) {
		return false
	}
	isEqual, isKnown := e.compareAllWithBase(ctx, state, object)
	return isEqual || !isKnown
}

// isCopyOfBase reports whether all bytes of object, which may be nil, were read and equal those of the base of state.
func (e *Engine) isCopyOfBase(ctx context.Context, state keyState, object *bucket.Object) bool {
	if object == nil || object.Size != state.Record.Base.Size {
		return false
	}
	isEqual, _ := e.compareAllWithBase(ctx, state, object)
	return isEqual
}

// compareAllWithBase requires equal sizes. isKnown is false if a read failed, or the size exceeds maxVerifiedCopyBytes.
func (e *Engine) compareAllWithBase(
	ctx context.Context, state keyState, object *bucket.Object,
) (isEqual, isKnown bool) {
	if object.Size > maxVerifiedCopyBytes {
		return false, false
	}
	for offset := uint64(0); offset < object.Size; offset += verifiedBlockBytes {
		if isEqual, err := e.compareWithBase(ctx, state, object, offset,
			min(verifiedBlockBytes, object.Size-offset)); !isEqual {
			return false, err == nil
		}
	}
	return true, true
}

func (e *Engine) compareWithBase(
	ctx context.Context, state keyState, object *bucket.Object, offset, length uint64,
) (isEqual bool, err error) {
	baseBlock, objectBlock := make([]byte, length), make([]byte, length)
	if err = e.Store.ReadRange(ctx, state.Record.Base.MakeRef(state.Name), offset, baseBlock); err == nil {
		err = e.Store.ReadRange(ctx, &object.ObjectRef, offset, objectBlock)
	}
	return err == nil && bytes.Equal(baseBlock, objectBlock), err
}

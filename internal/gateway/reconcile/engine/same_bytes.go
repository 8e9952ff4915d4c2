package engine

import (
	"bytes"
	"context"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
)

const (
	// comparedBlockBytes is the length of the first and of the last block, which canBeCopyOfBase compares.
	comparedBlockBytes = 64 << 10
	// maxVerifiedCopyBytes bounds the time for which isCopyOfBase delays an import.
	maxVerifiedCopyBytes = 64 << 20
	verifiedBlockBytes   = 1 << 20
)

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
	canBeEqual := func(offset uint64) bool {
		isEqual, err := e.compareWithBase(ctx, state, object, offset, length)
		return isEqual || err != nil
	}
	return canBeEqual(0) && (length == base.Size || canBeEqual(base.Size-length))
}

// isCopyOfBase reports whether all bytes of object, which may be nil, were read and equal those of the base of state.
func (e *Engine) isCopyOfBase(ctx context.Context, state keyState, object *bucket.Object) bool {
	isEqual := object != nil && object.Size == state.Record.Base.Size && object.Size <= maxVerifiedCopyBytes
	for offset := uint64(0); isEqual && offset < object.Size; offset += verifiedBlockBytes {
		isEqual, _ = e.compareWithBase(ctx, state, object, offset, min(verifiedBlockBytes, object.Size-offset))
	}
	return isEqual
}

func (e *Engine) compareWithBase(ctx context.Context, state keyState, object *bucket.Object, offset, length uint64) (isEqual bool, err error) {
	baseBlock, objectBlock := make([]byte, length), make([]byte, length)
	if err = e.Store.ReadRange(ctx, state.Record.Base.MakeRef(state.Name), offset, baseBlock); err == nil {
		err = e.Store.ReadRange(ctx, &object.ObjectRef, offset, objectBlock)
	}
	return err == nil && bytes.Equal(baseBlock, objectBlock), err
}

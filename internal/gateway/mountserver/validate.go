package mountserver

import (
	"cmp"
	"context"
	"math"
	"syscall"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// The state machine trusts its commands, so everything that a host sends is checked here first.

const (
	maxFileSize      = 5 << 40
	maxSymlinkLength = 4095
	anonymousID      = 65534
)

func checkWritable(identity pki.Identity) error {
	if identity.ReadOnly {
		return status.Errorf(status.ReadOnly, "the certificate of host %q is read-only", identity.Name)
	}
	return nil
}

// restrictAttributes keeps a squashed host from making a file that belongs to root.
func (c *call) restrictAttributes(attributes *model.Attributes) {
	attributes.Mode &= 0o7777
	if c.identity.RootSquash {
		attributes.UID, attributes.GID = cmp.Or(attributes.UID, anonymousID), cmp.Or(attributes.GID, anonymousID)
	}
}

// restrictFormerAttributes is restrictAttributes for a conflict copy or a restored directory. What belonged to root
// stays root's, because a squashed host must not gain it. It cannot pass on root's user or group.
func (c *call) restrictFormerAttributes(attributes *model.Attributes, kind model.Kind) {
	attributes.Mode &= 0o7777
	if c.identity.RootSquash && attributes.GID == 0 {
		attributes.Mode &^= syscall.S_ISGID
	}
	if c.identity.RootSquash && attributes.UID == 0 && kind == model.KindFile {
		attributes.Mode &^= syscall.S_ISUID
	}
}

func (s *Server) checkShard(id statemachine.ShardID) error {
	if count := s.Node.ShardCount(); id == statemachine.SystemShard || int(id) > count {
		return status.Errorf(status.InvalidArgument, "shard %d is not between 1 and %d", id, count)
	}
	return nil
}

func (s *Server) checkLocation(location model.Location) error {
	if location.Directory == model.RootParent {
		return status.Errorf(status.InvalidArgument, "the root directory has no name")
	}
	if !keymap.IsCanonical(location.Name) {
		return keymap.ValidateName(location.Name)
	}
	return s.checkShard(location.Directory.Home())
}

func checkCreate(request *protocol.CreateRequest) error {
	if request.Kind < model.KindFile || request.Kind > model.KindSocket {
		return status.Errorf(status.InvalidArgument, "unknown inode kind %d", request.Kind)
	}
	if length := len(request.SymlinkTarget); length > maxSymlinkLength ||
		(length > 0) != (request.Kind == model.KindSymlink) {
		return status.Errorf(status.InvalidArgument, "a symlink target of %d bytes is invalid for kind %d",
			length, request.Kind)
	}
	return nil
}

func checkLock(lock *model.Lock, maxMode model.LockMode) error {
	if lock != nil && (lock.Mode > maxMode || lock.Start >= lock.End) {
		return status.Errorf(status.InvalidArgument, "invalid lock: mode %d, range [%d, %d)", lock.Mode, lock.Start, lock.End)
	}
	return nil
}

func checkTransferSize(byteCount uint64) error {
	if byteCount == 0 || byteCount > chunkref.MaxSize {
		return status.Errorf(status.InvalidArgument, "transfer size %d is not between 1 and %d", byteCount, chunkref.MaxSize)
	}
	return nil
}

func (c *call) checkSave(ctx context.Context, request *protocol.SaveRequest) error {
	switch {
	case request.Size > maxFileSize:
		return status.Errorf(status.TooLarge, "file size %d exceeds the object size limit %d", request.Size, maxFileSize)
	case request.Retained > min(request.BaseSize, request.Size):
		return status.Errorf(status.InvalidArgument, "a save retains %d bytes between sizes %d and %d", request.Retained,
			request.BaseSize, request.Size)
	case request.Append && len(request.Writes) > 0 && request.Writes[0].Offset < request.Retained:
		return status.Errorf(status.InvalidArgument, "an append starts at offset %d, below size %d", request.Writes[0].Offset,
			request.Retained)
	case request.Provisional && len(request.Writes) > 0:
		return status.Errorf(status.InvalidArgument, "a provisional save has %d writes", len(request.Writes))
	case request.Stage && (request.DraftID == 0 || request.Abandon || request.Withdraw || request.Unlock != nil):
		return status.Errorf(status.InvalidArgument, "a staged save needs a draft id, and cannot end a draft or a lock")
	case len(request.GuardFiles) > model.MaxGuardCount+1:
		return status.Errorf(status.InvalidArgument, "a save names %d guard files", len(request.GuardFiles))
	case request.Writes.CountInlineBytes() > model.MaxInlineBytes:
		return status.Errorf(status.TooLarge, "a save has more than %d inline bytes", model.MaxInlineBytes)
	}
	err := cmp.Or(c.checkLocation(request.File.Location), checkLock(request.Unlock, model.LockShared))
	if err == nil && request.OpenLocation != nil {
		err = c.checkLocation(*request.OpenLocation)
	}
	if err == nil && request.BaseSnapshot != nil {
		err = c.checkExtents(ctx, request.File, request.BaseSnapshot.Extents, math.MaxInt64)
	}
	if err == nil {
		err = c.restoreOverwriteID(ctx, request)
	}
	if err != nil {
		return err
	}
	return c.checkExtents(ctx, request.File, request.Writes, request.Size)
}

func (c *call) checkExtents(ctx context.Context, file model.FileRef, extents model.Extents, size uint64) error {
	err := extents.Validate(size, c.Node.ShardCount())
	for index := 0; err == nil && index < len(extents); index++ {
		err = c.authorizeObject(ctx, c.identity, file, extents[index].Object)
	}
	return err
}

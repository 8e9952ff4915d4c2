package restore

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
)

// versionTimeTolerance covers the difference between the time of a version in its event, in a listing and in a HEAD.
const versionTimeTolerance = 2 * time.Second

// permissionCopyTimeout is the age by which cluster version 3 had copied an object write that kept private permissions.
const permissionCopyTimeout = 10 * time.Minute

var errPermissionsRestricted = errors.New("the content is restored with restricted permissions, " +
	"because its version stores none and a later one is more private: check its owner and mode")

// applyLaterPermissions corrects derived, which older versions or directories give to the last version of history. That
// object write can have kept permissions that were unexported, or whose version has expired. Only the next export has
// those.
func (r *restorer) applyLaterPermissions(
	ctx context.Context, history []bucket.Version, derived model.Attributes,
) (found *model.Attributes, warning, err error) {
	next, replaced, err := r.findNextExport(ctx, history)
	if next == nil {
		return &derived, nil, err
	}
	kind, later := next.GetAttributes(derived)
	export := engine.DescribeExport(&next.Object)
	isCopy := export.Replaced == replaced.Version && mayHaveSameBytes(next, replaced)
	if isCopy && export.IsPermissionCopy() && replaced.Version == history[len(history)-1].Version {
		return &later, nil, nil
	}
	_, previous := replaced.GetAttributes(derived)
	_, stated := history[len(history)-1].GetAttributes(derived)
	statedMask := protocol.SetPermissions &^ admin.FindMissingPermissions(&history[len(history)-1])
	statedMask.Copy(&derived, &stated)
	statedMask.Copy(&later, &stated)
	// An export with the same bytes and atime is that of a chmod or chown, which the restore must revert. The mtime can be
	// that of the import.
	hasSameAccessTime := time.Duration(later.AccessTime-previous.AccessTime).Abs() <= versionTimeTolerance
	isLate := next.LastModified.Sub(history[len(history)-1].LastModified) > permissionCopyTimeout
	if kind != model.KindFile || isLate || !later.IsExposedBy(derived) ||
		isCopy && !export.IsPermissionCopy() && hasSameAccessTime {
		return &derived, nil, nil
	}
	if later.UID != derived.UID { // Either owner can have lacked access.
		derived.UID = 0
	}
	derived.RestrictMode(later)
	return &derived, errPermissionsRestricted, nil
}

// mayHaveSameBytes compares only the sizes if an ETag is no digest of the bytes. next must have its Metadata.
func mayHaveSameBytes(next, replaced *bucket.Version) bool {
	hasOpaqueETag := isUpload(*next) || isUpload(*replaced) ||
		strings.HasPrefix(next.Metadata.Headers["x-amz-server-side-encryption"], "aws:kms")
	return next.Size == replaced.Size && (next.ETag == replaced.ETag || hasOpaqueETag)
}

// findNextExport returns the first version with attributes above the last one of history, and its predecessor.
// Both are nil if an object client has written it, or if a delete precedes it.
func (r *restorer) findNextExport(
	ctx context.Context, history []bucket.Version,
) (next, replaced *bucket.Version, err error) {
	for index, later := range slices.Backward(history[:len(history)-1]) {
		if err := r.FetchMetadata(ctx, &later); err != nil || later.IsDeleteMarker {
			return nil, nil, err
		}
		if later.Metadata.HasAttributes() {
			if engine.DescribeExport(&later.Object).ID == "" {
				break
			}
			return &later, &history[index+1], nil
		}
	}
	return nil, nil, nil
}

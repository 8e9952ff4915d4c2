package bucket

import (
	"context"
	"fmt"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// NullVersion is the id of a version or delete marker that was written without versioning. It does not
// identify bytes: each write while versioning is suspended takes it over, as does each directory marker on MinIO.
const NullVersion model.VersionID = "null"

// IsSameVersion reports whether two references to one key name the same bytes.
func IsSameVersion(left, right *model.ObjectRef) bool {
	return left.Version == right.Version && (left.Version != NullVersion || left.ETag == right.ETag)
}

// isOverwritable reports whether a request for source needs a condition on its ETag.
func isOverwritable(source *model.ObjectRef) bool {
	return (source.Version == "" || source.Version == NullVersion) && source.ETag != ""
}

// classifyCopyError returns status.DataLoss if the failed condition of a copy was that on source, and otherwise copyErr.
func (c *Client) classifyCopyError(ctx context.Context, source *model.ObjectRef, copyErr error) error {
	if !status.Is(copyErr, status.Stale) || !isOverwritable(source) {
		return copyErr
	}
	if object, err := c.Head(ctx, source.Key, source.Version); status.Is(err, status.NotFound) || err == nil && object.ETag != source.ETag {
		return NewRefusalError(status.DataLoss, fmt.Sprintf("the unversioned object %q was overwritten", source.Key))
	}
	return copyErr
}

package bucket

import (
	"context"
	"fmt"
	"slices"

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

// readOverwritable sends the read of source, and returns status.DataLoss if its version id now names other bytes.
// SeaweedFS compares If-Match with the current version, so a refusal is checked against the ETag of the version itself.
func (c *Client) readOverwritable(ctx context.Context, read *request, source *model.ObjectRef) (*response, error) {
	conditional := *read
	conditional.headers = append(slices.Clone(read.headers), field{"if-match", source.ETag})
	if response, err := c.sendRead(ctx, &conditional, source); !status.Is(err, status.Stale) {
		return response, err
	}
	overwritten := status.Errorf(status.DataLoss, "the unversioned object %q was overwritten", source.Key)
	if isLost, err := c.isOverwritten(ctx, source); isLost {
		return nil, overwritten
	} else if err != nil {
		return nil, err
	}
	response, err := c.sendRead(ctx, read, source)
	if err == nil && decodeObject(source.Key, response.header).ETag != source.ETag {
		return nil, overwritten
	}
	return response, err
}

func (c *Client) isOverwritten(ctx context.Context, source *model.ObjectRef) (bool, error) {
	object, err := c.Head(ctx, source.Key, source.Version)
	if status.Is(err, status.NotFound) {
		return true, nil
	}
	return err == nil && object.ETag != source.ETag, err
}

// classifyCopyError returns status.DataLoss if the failed condition of a copy was that on source, and otherwise
// copyErr.
func (c *Client) classifyCopyError(ctx context.Context, source *model.ObjectRef, copyErr error) error {
	if !status.Is(copyErr, status.Stale) || !isOverwritable(source) {
		return copyErr
	}
	if isLost, _ := c.isOverwritten(ctx, source); isLost {
		return NewRefusalError(status.DataLoss, fmt.Sprintf("the unversioned object %q was overwritten", source.Key))
	}
	return copyErr
}

package bucket

import (
	"context"
	"strconv"
	"syscall"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// A directory record is the permission record of a prefix. It names no version, so it applies until it is removed.

// PutDirectoryRecord writes the record of prefix.
func (c *Client) PutDirectoryRecord(ctx context.Context, prefix string, permissions model.Attributes) error {
	return c.PutPermissionRecord(ctx, &model.ObjectRef{Key: prefix}, model.KindDirectory, permissions)
}

// FindDirectoryRecord returns the permissions in the record of prefix, or nil. A record that the store withholds has
// mode 0. Without WithPermissionRecords it can miss one that another gateway of this cluster has written.
func (c *Client) FindDirectoryRecord(ctx context.Context, prefix string) (*model.Attributes, error) {
	canHaveRecord, err := c.canHaveUnknownRecord(ctx, time.Unix(0, 0))
	if err != nil || !canHaveRecord {
		return nil, err
	}
	record, err := c.headOrList(ctx, makePermissionRecordKey(&model.ObjectRef{Key: prefix}), "")
	if status.Is(err, status.NotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	_, attributes := record.GetAttributes(model.Attributes{})
	return new(attributes.GetPermissions()), nil
}

// RemoveDirectoryRecord returns nil if prefix has no record.
func (c *Client) RemoveDirectoryRecord(ctx context.Context, prefix string) error {
	_, err := c.Delete(ctx, makePermissionRecordKey(&model.ObjectRef{Key: prefix}), Condition{Unconditional: true})
	if status.Is(err, status.NotFound) {
		return nil
	}
	return err
}

func isDirectoryRecord(record *Object) bool {
	mode, _ := strconv.ParseUint(record.Metadata.User[permissionsName], 8, 32) // A malformed mode has no type.
	return mode&syscall.S_IFMT == syscall.S_IFDIR
}

package bucket

import (
	"context"
	"crypto/sha256"
	"fmt"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// An archived object cannot be copied to store its permissions. A record of that one version has them instead, and
// Head adds them. It names the version, so it never applies to a later file. See journal/unstored-permissions.md.

const (
	permissionRecordPrefix = ReservedPrefix + "permissions/"
	// minTieringArchiveAge is the age before which Intelligent-Tiering archives no object.
	minTieringArchiveAge = 90 * 24 * time.Hour
)

func makePermissionRecordKey(object *model.ObjectRef) string {
	return fmt.Sprintf("%s%x", permissionRecordPrefix, sha256.Sum256(fmt.Appendf(nil, "%q%q%q", object.Key, object.Version, object.ETag)))
}

// StoreArchivedPermissions writes the record of object, unless it has one.
func (c *Client) StoreArchivedPermissions(ctx context.Context, object *model.ObjectRef, stat *model.Stat) error {
	metadata := &Metadata{User: FormatPermissions(stat.Kind, stat.Attributes, protocol.SetPermissions)}
	if _, err := c.Put(ctx, makePermissionRecordKey(object), metadata, Condition{}); !status.Is(err, status.Stale) {
		return err
	}
	return nil
}

// mayHaveBeenArchived also selects an object that has been restored from a tier of Intelligent-Tiering, which leaves no trace.
func (c *Client) mayHaveBeenArchived(object *Object) bool {
	return object.Metadata.IsArchived() || object.IsInArchiveTier ||
		object.Metadata.Headers[storageClassHeader] == "INTELLIGENT_TIERING" && c.GetTime().Sub(object.LastModified) >= minTieringArchiveAge
}

// addArchivedPermissions gives object the permissions that it lacks from its record, if it has one.
func (c *Client) addArchivedPermissions(ctx context.Context, object *Object) error {
	if object.Refusal != nil || !c.mayHaveBeenArchived(object) {
		return nil
	}
	missing := object.Metadata.FindMissingAttributes() & protocol.SetPermissions
	if missing == 0 {
		return nil
	}
	record, err := c.headOrList(ctx, makePermissionRecordKey(&object.ObjectRef), "")
	if status.Is(err, status.NotFound) {
		return nil
	} else if err != nil {
		return err
	}
	for _, item := range permissionItems {
		if value := record.Metadata.User[item.name]; missing&item.mask != 0 && value != "" {
			object.Metadata.SetUser(item.name, value)
		}
	}
	return record.Refusal
}

package bucket

import (
	"context"
	"log/slog"
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// durablePrefixes have the records that a successor of the cluster needs. Gateways delete only directory records.
var durablePrefixes = []string{permissionRecordPrefix, ReservedPrefix + "revoked/", ReservedPrefix + "removed/"}

// UndoRecordDelete removes the delete markers above a durable record, if event reports one. It fails only if a retry
// can succeed.
func (c *Client) UndoRecordDelete(ctx context.Context, event *Event) error {
	isBelow := func(prefix string) bool { return strings.HasPrefix(event.Key, prefix) }
	if event.Kind != EventDeleteMarkerCreated || !slices.ContainsFunc(durablePrefixes, isBelow) {
		return nil
	}
	var markers []Version
	var record model.VersionID
	hasRecord := false
	err := c.ScanHistory(ctx, event.Key, func(version *Version) bool {
		if hasRecord = !version.IsDeleteMarker; !hasRecord {
			markers = append(markers, *version)
		}
		record = version.Version
		return !hasRecord
	})
	if err == nil && (!hasRecord || len(markers) == 0) {
		return nil
	}
	if err == nil && isBelow(permissionRecordPrefix) {
		var deleted *Object
		if deleted, err = c.headOrList(ctx, event.Key, record); err == nil && isDirectoryRecord(deleted) {
			return nil
		}
	}
	for index := 0; err == nil && index < len(markers); index++ {
		err = c.RemoveReservedVersion(ctx, event.Key, markers[index].Version)
	}
	if IsTransient(err) {
		return err
	}
	slog.Warn("another program has deleted a record; exclude "+ReservedPrefix+" from mirrors and lifecycle rules",
		"key", event.Key, "is_restored", err == nil, "error", err)
	return nil
}

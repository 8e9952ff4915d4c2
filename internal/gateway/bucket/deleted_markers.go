package bucket

import (
	"context"
	"strconv"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/version"
)

// MinIO deletes a marker permanently, so the delete of an object client leaves nothing to restore. A gateway therefore
// records each marker that it writes there, and makes it a replaced marker when it imports the delete.

// A record below writtenMarkerPrefix has the user metadata of the last marker that a gateway wrote, and about its time.
const writtenMarkerPrefix = ReservedPrefix + "markers/written/"

func (c *Client) hasWrittenMarkerRecord(key string) bool {
	hasCurrent, hasReplaced := c.selectMarkerRecords(key)
	return hasReplaced && !hasCurrent && version.GetActive() >= 5
}

// RecordDeletedMarker follows an object client's delete of the marker key, if it is one. getPermissions returns the
// present ones of its directory, which the record does not expose, since a client can have replaced the marker before.
func (c *Client) RecordDeletedMarker(
	ctx context.Context, key string, getPermissions func() (model.Attributes, error),
) error {
	if !c.hasWrittenMarkerRecord(key) {
		return nil
	}
	written, err := c.headOrList(ctx, makeMarkerRecordKey(writtenMarkerPrefix, key), "")
	if err != nil {
		return ignoreAbsentRecord(err)
	}
	replacedKey := makeMarkerRecordKey(replacedMarkerPrefix, key)
	replaced, err := c.headOrList(ctx, replacedKey, "")
	const exportName = gatewayItemPrefix + "export"
	if ignoreAbsentRecord(err) != nil || err == nil && (replaced.LastModified.After(written.LastModified) ||
		replaced.Metadata.User[exportName] == written.Metadata.User[exportName]) { // That marker has ended before.
		return err
	}
	permissions, err := getPermissions()
	if err != nil {
		return err
	}
	_, attributes := written.GetAttributes(permissions)
	common := attributes.Intersect(permissions)
	attributes.UID, attributes.GID, attributes.Mode = common.UID, common.GID, common.Mode
	record := &Metadata{User: written.Metadata.User}
	record.SetAttributes(model.KindDirectory, attributes)
	record.SetUser(markerTimeName, strconv.FormatInt(written.LastModified.UnixNano(), 10)+"ns")
	_, err = c.Put(ctx, replacedKey, record, Condition{Unconditional: true}, []byte(key))
	return err
}

func ignoreAbsentRecord(err error) error {
	if status.Is(err, status.NotFound) {
		return nil
	}
	return err
}

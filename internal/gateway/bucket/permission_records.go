package bucket

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// A permission record is an empty object with the owner, group and mode of one version that does not state them. Its
// key is a hash of that version's identity, so it never applies to a later file. Head adds it wherever the cluster's
// own state can lack it. See journal/decisions/permission-records.md.

const (
	permissionRecordPrefix = ReservedPrefix + "permissions/"
	// recordAgeMargin covers the resolution of the store's clock and of a version's time.
	recordAgeMargin = 3 * time.Second
)

// permissionRecords tells which versions can have a record that the cluster's state lacks.
type permissionRecords struct {
	getStateTime func() time.Duration
	// hasAny is set once the bucket is known to have a record. absenceTime is the last clock.Now at which it had none.
	hasAny      atomic.Bool
	absenceTime atomic.Int64
	// hasProbe is set once storeVersionProbe has succeeded.
	hasProbe atomic.Bool
}

type forcesRecordsKey struct{}

// WithPermissionRecords makes Head look for the record of every version that lacks a permission.
func WithPermissionRecords(ctx context.Context) context.Context {
	return context.WithValue(ctx, forcesRecordsKey{}, true)
}

// EnablePermissionRecords makes Head look for the record of each version that precedes getStateTime. That returns a
// clock.Now since which the cluster has lost no state. It must be called before the first request.
func (c *Client) EnablePermissionRecords(getStateTime func() time.Duration) {
	c.records.getStateTime = getStateTime
}

func makePermissionRecordKey(object *model.ObjectRef) string {
	identity := fmt.Appendf(nil, "%q%q%q", object.Key, object.Version, object.ETag)
	return fmt.Sprintf("%s%x", permissionRecordPrefix, sha256.Sum256(identity))
}

// PutPermissionRecord writes the record of object, which is a file of kind.
func (c *Client) PutPermissionRecord(
	ctx context.Context, object *model.ObjectRef, kind model.Kind, permissions model.Attributes,
) error {
	c.records.hasAny.Store(true)
	metadata := &Metadata{User: FormatPermissions(kind, permissions, protocol.SetPermissions)}
	err := c.storeVersionProbe(ctx)
	if err == nil {
		_, err = c.Put(ctx, makePermissionRecordKey(object), metadata, Condition{Unconditional: true})
	}
	if err != nil {
		return fmt.Errorf("store the permissions of key %q: %w", object.Key, err)
	}
	return nil
}

// canHaveUnknownRecord sends no request for a version that is newer than the cluster's state, and for older ones a
// single listing if the bucket has no record at all.
func (c *Client) canHaveUnknownRecord(ctx context.Context, writeTime time.Time) (bool, error) {
	records := &c.records
	if ctx.Value(forcesRecordsKey{}) != nil {
		return true, nil
	}
	if records.getStateTime == nil {
		return false, nil
	}
	stateTime, now := records.getStateTime(), clock.Now()
	switch {
	case c.GetTime().Sub(writeTime)+recordAgeMargin < now-stateTime:
		return false, nil
	case records.hasAny.Load():
		return true, nil
	case time.Duration(records.absenceTime.Load()) > stateTime:
		return false, nil
	}
	page, err := c.List(ctx, ListRequest{Prefix: permissionRecordPrefix, Limit: 1})
	if err != nil { // The HEAD of the record decides.
		return true, ctx.Err()
	}
	if len(page.Versions) == 0 && !page.IsTruncated {
		records.absenceTime.Store(int64(now))
		return false, nil
	}
	records.hasAny.Store(true)
	return true, nil
}

// addPermissionRecord gives object the permissions that it lacks from its record, if it has one. A record that the
// store withholds makes object unreadable.
func (c *Client) addPermissionRecord(ctx context.Context, object *Object) error {
	isMarker := strings.HasSuffix(object.Key, "/") && object.Size == 0
	if object.Refusal != nil || strings.HasPrefix(object.Key, ReservedPrefix) || isMarker {
		return nil
	}
	missing := object.Metadata.FindMissingAttributes() & protocol.SetPermissions
	if missing == 0 {
		return nil
	}
	canHaveRecord, err := c.canHaveUnknownRecord(ctx, object.LastModified)
	if err != nil || !canHaveRecord {
		return err
	}
	record, err := c.headOrList(ctx, makePermissionRecordKey(&object.ObjectRef), "")
	if status.Is(err, status.NotFound) {
		return nil
	} else if err != nil {
		return err
	}
	for _, item := range permissionItems {
		value := record.Metadata.User[item.name]
		if missing&item.mask != 0 && value != "" {
			object.Metadata.SetUser(item.name, value)
		}
	}
	object.Refusal = record.Refusal
	return nil
}

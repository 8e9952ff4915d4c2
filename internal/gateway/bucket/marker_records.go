package bucket

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// MinIO and SeaweedFS keep no versions of a directory marker, and SeaweedFS drops its metadata. Ordinary objects
// have them instead. See journal/decisions/marker-records.md.

const (
	// A record below currentMarkerPrefix has the user metadata of the last marker that a gateway wrote.
	currentMarkerPrefix = ReservedPrefix + "markers/current/"
	// Each version of a record below replacedMarkerPrefix has that of a marker which a gateway was about to replace or
	// delete. Its body is the key of the marker.
	replacedMarkerPrefix = ReservedPrefix + "markers/replaced/"
	// markerTimeName is the item in which such a version has the LastModified of its marker, in Unix nanoseconds.
	markerTimeName = gatewayItemPrefix + "marker-time"

	defaultUnknownMarkerMode uint32 = 0o700

	// ReplacedMarkerVersion is the version id of each ReplacedMarker. No request accepts it.
	ReplacedMarkerVersion model.VersionID = "replaced"
)

// ReplacedMarker is a directory marker with file attributes that was current from its LastModified until EndTime.
type ReplacedMarker struct {
	Version
	EndTime time.Time
}

func makeMarkerRecordKey(prefix, key string) string {
	return fmt.Sprintf("%s%x", prefix, sha256.Sum256([]byte(key)))
}

// selectMarkerRecords returns which records key has. The probe tells the two stores by their other defects of markers.
func (c *Client) selectMarkerRecords(key string) (hasCurrent, hasReplaced bool) {
	capabilities := c.capabilities.Load()
	if !strings.HasSuffix(key, "/") || strings.HasPrefix(key, ReservedPrefix) {
		return false, false
	}
	if capabilities == nil { // Only reads precede the probe.
		return true, true
	}
	return !capabilities.DeletesMarkers, !capabilities.DeletesMarkers || !capabilities.LiteralMarkers
}

// recordMarker precedes each write and delete of key. next is the metadata of the write, or nil.
func (c *Client) recordMarker(ctx context.Context, key string, next *Metadata, condition Condition) error {
	hasCurrent, hasReplaced := c.selectMarkerRecords(key)
	recordCondition := Condition{Unconditional: true, IssuedAt: condition.IssuedAt}
	if hasReplaced && (condition.Unconditional || condition.ETag != "") {
		replaced, err := c.Head(ctx, key, "")
		if err == nil && replaced.Size == 0 && replaced.Metadata.HasAttributes() {
			record := &Metadata{User: replaced.Metadata.User}
			record.SetUser(markerTimeName, strconv.FormatInt(replaced.LastModified.UnixNano(), 10)+"ns")
			_, err = c.Put(ctx, makeMarkerRecordKey(replacedMarkerPrefix, key), record, recordCondition, []byte(key))
		}
		if err != nil && !status.Is(err, status.NotFound) {
			return describeRecordFailure(key, err)
		}
	}
	prefix := currentMarkerPrefix
	if c.hasWrittenMarkerRecord(key) {
		prefix, hasCurrent = writtenMarkerPrefix, true
	}
	if hasCurrent && next != nil && next.HasAttributes() {
		if _, err := c.Put(ctx, makeMarkerRecordKey(prefix, key), &Metadata{User: next.User},
			recordCondition); err != nil {
			return describeRecordFailure(key, err)
		}
	}
	return nil
}

// describeRecordFailure hides the type of err, because the outcome of the marker's own write is known: it was not sent.
func describeRecordFailure(key string, err error) error {
	return status.Errorf(status.GetCode(err), "record the attributes of marker %q: %v", key, err)
}

// addMarkerRecord gives object the user metadata that the store has dropped, if it is a marker with a record.
func (c *Client) addMarkerRecord(ctx context.Context, object *Object) error {
	if hasCurrent, _ := c.selectMarkerRecords(object.Key); !hasCurrent || object.Version != NullVersion ||
		object.Size > 0 || object.Refusal != nil || object.Metadata.HasAttributes() {
		return nil
	}
	record, err := c.headOrList(ctx, makeMarkerRecordKey(currentMarkerPrefix, object.Key), "")
	if status.Is(err, status.NotFound) {
		return c.restrictUnknownMarker(object)
	} else if err != nil {
		return err
	}
	object.Metadata.User, object.Refusal = maps.Clone(record.Metadata.User), record.Refusal
	return nil
}

// restrictUnknownMarker gives Config.UnknownMarkerMode to object, a marker without attributes or a record, if the store
// can have dropped the mode that its writer stated.
func (c *Client) restrictUnknownMarker(object *Object) error {
	capabilities := c.getListingCapabilities()
	if capabilities == nil {
		return status.Errorf(status.Unavailable, "the mode of marker %q is unknown before bucket %q is probed",
			object.Key, c.config.Bucket)
	}
	if !capabilities.DeletesMarkers {
		mode := cmp.Or(c.config.UnknownMarkerMode, defaultUnknownMarkerMode)
		object.Metadata.SetUser(permissionsName, fmt.Sprintf("%07o", syscall.S_IFDIR|mode))
		object.Metadata.IsModeAssumed = true
	}
	return nil
}

// markerModeFlag is the pflag.Value of Config.UnknownMarkerMode.
type markerModeFlag struct{ mode *uint32 }

func (f markerModeFlag) Type() string { return "mode" }

func (f markerModeFlag) String() string {
	return fmt.Sprintf("%o", cmp.Or(*f.mode, defaultUnknownMarkerMode))
}

func (f markerModeFlag) Set(text string) error {
	mode, err := strconv.ParseUint(text, 8, 12)
	if err != nil || mode == 0 {
		return fmt.Errorf("%q is not an octal mode from 1 to 7777", text)
	}
	*f.mode = uint32(mode)
	return nil
}

// ListMarkerRecords returns one page of the records, in the whole bucket, of the markers that were replaced or deleted
// after moment. after and next are the positions before and after the page. next is empty for the last one.
func (c *Client) ListMarkerRecords(
	ctx context.Context, moment time.Time, after string,
) (records []model.ObjectRef, next string, err error) {
	if _, hasReplaced := c.selectMarkerRecords("/"); !hasReplaced {
		return nil, "", nil
	}
	page, err := c.ListVersions(ctx, VersionsRequest{Prefix: replacedMarkerPrefix, KeyMarker: after})
	if err != nil {
		return nil, "", err
	}
	for _, version := range page.Versions {
		if version.IsLatest && !version.IsDeleteMarker && version.LastModified.After(moment) {
			records = append(records, version.ObjectRef)
		}
	}
	if page.IsTruncated {
		next = page.NextKeyMarker
	}
	return records, next, nil
}

// ReadMarkerKey returns the key of the marker that record describes, or "" if its body is not that key.
func (c *Client) ReadMarkerKey(ctx context.Context, record *model.ObjectRef) (string, error) {
	if record.Size > maxPointerBytes {
		return "", nil
	}
	body := make([]byte, record.Size)
	if err := c.ReadRange(ctx, record, 0, body); err != nil ||
		makeMarkerRecordKey(replacedMarkerPrefix, string(body)) != record.Key {
		return "", err
	}
	return string(body), nil
}

// ListReplacedMarkers returns the recorded markers of prefix, oldest first.
func (c *Client) ListReplacedMarkers(ctx context.Context, prefix string) (markers []ReplacedMarker, err error) {
	if _, hasReplaced := c.selectMarkerRecords(prefix); !hasReplaced {
		return nil, nil
	}
	var versions []Version
	if err := c.ScanHistory(ctx, makeMarkerRecordKey(replacedMarkerPrefix, prefix), func(version *Version) bool {
		versions = append(versions, *version)
		return true
	}); err != nil {
		return nil, err
	}
	for _, version := range slices.Backward(versions) {
		if version.IsDeleteMarker {
			continue
		}
		record, err := c.headOrList(ctx, version.Key, version.Version)
		if status.Is(err, status.NotFound) {
			continue
		} else if err != nil {
			return nil, err
		}
		if writeTime := parseTime(record.Metadata.User[markerTimeName], 0); writeTime != 0 {
			marker := Object{
				ObjectRef: model.ObjectRef{Key: prefix, Version: ReplacedMarkerVersion}, LastModified: time.Unix(0, writeTime),
				Metadata: record.Metadata,
			}
			markers = append(markers, ReplacedMarker{Version{Object: marker}, version.LastModified})
		}
	}
	return markers, nil
}

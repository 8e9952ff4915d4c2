package ownership

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"reflect"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// RecordKey is relative to the root of the bucket, whichever prefix a cluster serves.
const RecordKey = bucket.ReservedPrefix + "ownership"

const (
	maxRecordBytes = 8 << 20
	// maxSearchedVersionCount bounds the search for the latest valid version.
	maxSearchedVersionCount = 100
)

// storedRecord is the result of one read. It is never modified.
type storedRecord struct {
	*record
	// current is the current version of RecordKey. It is zero if there is none.
	current model.ObjectRef
	// writeTime is that of current on the store's clock, or the time of the read. No transfer is later.
	writeTime time.Time
	// needsRewrite says that an object client has deleted or overwritten the object. The record is then
	// that of the latest valid version, so that such an accident transfers nothing.
	needsRewrite bool
}

// readRecord costs one HEAD while the current version is that of known, which may be nil. Otherwise it calls
// checkRemoval first, so that a removed gateway stops even if it cannot read the versions.
func readRecord(
	ctx context.Context, root *bucket.Client, known *storedRecord, checkRemoval func(context.Context) error,
) (*storedRecord, error) {
	var current model.ObjectRef
	object, err := root.Head(ctx, RecordKey, "")
	switch {
	case status.Is(err, status.NotFound):
	case err != nil:
		return nil, err
	case known != nil && known.current == object.ObjectRef:
		return known, nil
	default:
		current = object.ObjectRef
	}
	err = checkRemoval(ctx)
	if err != nil {
		return nil, err
	}
	latest, err := findLatestRecord(ctx, root, current, known)
	if err != nil {
		return nil, err
	}
	latest.writeTime = root.GetTime()
	if object != nil {
		latest.writeTime = object.LastModified
	}
	return latest, nil
}

// readVersion returns nil if the body of version is no record.
func readVersion(ctx context.Context, root *bucket.Client, version *model.ObjectRef) (*record, error) {
	if version.Size > maxRecordBytes {
		return nil, nil
	}
	body := make([]byte, version.Size)
	err := root.ReadRange(ctx, version, 0, body)
	if err != nil {
		return nil, err
	}
	decoded, err := decodeRecord(body)
	switch {
	case decoded.Format > recordFormat:
		return nil, status.Errorf(status.Unsupported, "a later release has written %q: %v", RecordKey, err)
	case err != nil:
		return nil, nil
	}
	return decoded, nil
}

// listEarlierVersions returns the versions other than current, newest first. hasKnown means that they end above the
// version of known, which may be nil.
func listEarlierVersions(
	ctx context.Context, root *bucket.Client, current model.ObjectRef, known *storedRecord,
) (versions []model.ObjectRef, hasKnown bool, err error) {
	err = root.ScanHistory(ctx, RecordKey, func(version *bucket.Version) bool {
		hasKnown = known != nil && known.current.Version != "" && version.Version == known.current.Version
		if !hasKnown && !version.IsDeleteMarker && version.Version != current.Version {
			versions = append(versions, version.ObjectRef)
		}
		return !hasKnown && len(versions) < maxSearchedVersionCount
	})
	return versions, hasKnown, err
}

// findLatestRecord returns the valid version with the highest revision, or an empty record. Each write of a gateway
// raises the revision, so a later version that does not is a copy from a backup.
func findLatestRecord(
	ctx context.Context, root *bucket.Client, current model.ObjectRef, known *storedRecord,
) (*storedRecord, error) {
	latest := &storedRecord{current: current}
	var err error
	if current.Version != "" {
		latest.record, err = readVersion(ctx, root, &current)
	}
	if err != nil {
		return nil, err
	}
	versions, hasKnown, err := listEarlierVersions(ctx, root, current, known)
	if err != nil {
		return nil, err
	}
	for _, version := range versions {
		earlier, err := readVersion(ctx, root, &version)
		isGone := status.Is(err, status.NotFound) || status.Is(err, status.DataLoss) || status.Is(err, status.Archived)
		if err != nil && (!isGone || latest.record == nil) {
			return nil, err
		}
		latest.addEarlierRecord(earlier)
	}
	if hasKnown && known.Revision > 0 {
		latest.addEarlierRecord(known.record)
	}
	latest.record = cmp.Or(latest.record, &record{})
	return latest, nil
}

// addEarlierRecord replaces the record of s with earlier, which may be nil, unless a gateway wrote the former later.
func (s *storedRecord) addEarlierRecord(earlier *record) {
	if earlier != nil && (s.record == nil || earlier.Revision >= s.Revision && !reflect.DeepEqual(earlier, s.record)) {
		s.record, s.needsRewrite = earlier, true
	}
}

// replaceRecord fails with status.Stale unless previous is still current.
func replaceRecord(ctx context.Context, root *bucket.Client, previous *storedRecord, next *record) error {
	next.Revision = previous.Revision + 1
	body, err := json.MarshalIndent(next, "", "  ")
	if err != nil {
		return fmt.Errorf("encode the ownership record: %w", err)
	}
	metadata := &bucket.Metadata{ContentType: "application/json"}
	_, err = root.Put(ctx, RecordKey, metadata, bucket.Condition{ETag: previous.current.ETag}, body)
	return err
}

package ownership

import (
	"context"
	"encoding/json"
	"fmt"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// RecordKey is relative to the root of the bucket, whichever prefix a cluster serves.
const RecordKey = bucket.ReservedPrefix + "ownership"

const (
	maxRecordBytes = 8 << 20
	// maxSearchedVersionCount bounds the search for the last valid version.
	maxSearchedVersionCount = 100
)

// storedRecord is the result of one read. It is never modified.
type storedRecord struct {
	*record
	// current is the current version of RecordKey. It is zero if there is none.
	current model.ObjectRef
	// needsRewrite says that an object client has deleted or overwritten the object. The record is then
	// that of the last valid version, so that such an accident transfers nothing.
	needsRewrite bool
}

// readRecord costs one HEAD while the current version is that of known, which may be nil.
func readRecord(ctx context.Context, root *bucket.Client, known *storedRecord) (*storedRecord, error) {
	object, err := root.Head(ctx, RecordKey, "")
	switch {
	case status.Is(err, status.NotFound):
		return findLastValidRecord(ctx, root, model.ObjectRef{})
	case err != nil:
		return nil, err
	case known != nil && known.current == object.ObjectRef:
		return known, nil
	}
	decoded, err := readVersion(ctx, root, &object.ObjectRef)
	if err != nil {
		return nil, err
	}
	if decoded == nil {
		return findLastValidRecord(ctx, root, object.ObjectRef)
	}
	return &storedRecord{record: decoded, current: object.ObjectRef}, nil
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

// findLastValidRecord returns an empty record if no version is valid.
func findLastValidRecord(ctx context.Context, root *bucket.Client, current model.ObjectRef) (*storedRecord, error) {
	var versions []model.ObjectRef
	err := root.ScanHistory(ctx, RecordKey, func(version *bucket.Version) bool {
		if !version.IsDeleteMarker {
			versions = append(versions, version.ObjectRef)
		}
		return len(versions) < maxSearchedVersionCount
	})
	if err != nil {
		return nil, err
	}
	for _, version := range versions {
		decoded, err := readVersion(ctx, root, &version)
		if err != nil {
			return nil, err
		}
		if decoded != nil {
			return &storedRecord{record: decoded, current: current, needsRewrite: true}, nil
		}
	}
	return &storedRecord{record: &record{}, current: current}, nil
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

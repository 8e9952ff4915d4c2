package engine

import (
	"cmp"
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/content"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

func makeSuspendedState(key string, record *keytable.Record) keyState {
	return keyState{Key: &Key{Name: key}, RecordReply: &keytable.RecordReply{Record: *record}}
}

// suspendedCaller fails each call at once, since a suspended shard would never answer it.
type suspendedCaller struct{ statemachine.Caller }

func (suspendedCaller) Call(
	_ context.Context, shard statemachine.ShardID, _ statemachine.OperationID, _ wire.Message,
) (wire.Message, error) {
	return nil, status.Errorf(status.Unsupported, "shard %d is suspended", shard)
}

// FindUnseenImport returns the object of which the export of source to key would make a copy, or nil.
// Suspended shards do not report their boot clocks, so two writes that only those could order count as a race.
func (e *Engine) FindUnseenImport(
	ctx context.Context, key string, record *keytable.Record, source *namespace.ExportSource,
) (*bucket.Object, error) {
	suspended := *e
	suspended.Caller = suspendedCaller{e.Caller}
	suspended.OrderWrites = func(context.Context, *namespace.WritePair) (*namespace.WriteOrder, error) {
		return &namespace.WriteOrder{}, nil
	}
	object, _, err := suspended.findUnseenImport(ctx, makeSuspendedState(key, record), source)
	return object, err
}

// PrepareUpload is NewUpload with the encryption and the permissions that an export takes from other versions.
func (e *Engine) PrepareUpload(
	ctx context.Context, key string, source namespace.ExportSource, replaced model.VersionID,
) (*content.Upload, error) {
	if err := e.addOriginalVersions(ctx, &source); err != nil {
		return nil, err
	}
	upload := NewUpload(key, &source, e.GenerateNonce(), replaced)
	return upload, e.addKeptPermissions(ctx, upload, &source)
}

// FindUnknownDelete returns when key, which is absent, was deleted after an export that record lacks. Otherwise it
// returns the zero time.
func (e *Engine) FindUnknownDelete(ctx context.Context, key string, record *keytable.Record) (time.Time, error) {
	var deleteTime time.Time
	var export exportMetadata
	var headErr error
	err := e.Store.ScanHistory(ctx, key, func(version *bucket.Version) bool {
		switch {
		case record.Knows(version.Version):
			return false
		case !version.IsDeleteMarker:
			export, headErr = e.getExportMetadata(ctx, key, version.Version)
		case deleteTime.IsZero():
			deleteTime = version.LastModified
		}
		return export.id == "" && headErr == nil
	})
	if err = cmp.Or(err, headErr); err != nil || export.id == "" {
		return time.Time{}, err
	}
	return deleteTime, nil
}

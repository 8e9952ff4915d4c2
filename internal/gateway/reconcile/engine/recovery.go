package engine

import (
	"cmp"
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
)

// HasSaveLostRace reports whether an import of key would make a conflict copy of the base of record. It changes no shard.
func (e *Engine) HasSaveLostRace(ctx context.Context, key string, record *keytable.Record) (bool, error) {
	current, err := e.headListedObject(ctx, key, "")
	if err != nil || isVersion(current, record.GetCurrent().MakeRef(key)) {
		return false, err
	}
	var request keytable.Import
	err = e.checkRaceWindow(ctx, keyState{Key: &Key{Name: key}, RecordReply: &keytable.RecordReply{Record: *record}}, current, &request)
	return request.IsRacing || request.RaceWindow > 0, err
}

// FindUnknownDelete returns when key, which is absent, was deleted after an export that record lacks. Otherwise it returns the zero time.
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

package admin

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// keepRacedSaves makes a conflict copy of each save in a batch of unconfirmed ones that a racing object write has replaced.
func (s *Server) keepRacedSaves(ctx context.Context, caller shard.RecoveryCaller, cursor []byte) (next []byte, err error) {
	var keys []string
	records := map[string]*keytable.Record{}
	err = readUncleared(ctx, caller.Leader, func(view *statemachine.View) {
		keys, next = keytable.ListUnconfirmedKeys(view, cursor, recoveryBatchLength)
		for _, key := range keys {
			records[key] = keytable.InspectRecord(view, key)
		}
	})
	if err != nil {
		return nil, err
	}
	return next, runConcurrently(ctx, keys, func(ctx context.Context, key *string) error {
		if records[*key].Mark != nil { // exportPlan handles the later change of the file
			return nil
		}
		return reportRefusal(ctx, caller, "race", *key, "check for a racing object write", s.keepRacedSave(ctx, caller, *key, records[*key]))
	})
}

// reportRefusal stores err, the result of action on key, in the report if a retry would not change it. Otherwise it returns err.
func reportRefusal(ctx context.Context, caller shard.RecoveryCaller, rowPrefix, key, action string, err error) error {
	if isKeyRefused(err) || status.Is(err, status.NotFound) || status.Is(err, status.DataLoss) {
		return storeReportRows(ctx, caller, makeExceptionRow(rowPrefix+" "+key, RecoveredSave{Key: key, RefusalCause: action + ": " + err.Error()}))
	}
	return err
}

func (s *Server) keepRacedSave(ctx context.Context, caller shard.RecoveryCaller, key string, record *keytable.Record) error {
	if hasLost, err := s.Syncer.HasSaveLostRace(ctx, key, record); err != nil || !hasLost {
		return err
	}
	return s.copyNoncurrentVersion(ctx, caller, record.Base.MakeRef(key))
}

// copyNoncurrentVersion stores version as a conflict copy beside its key, and reports that.
func (s *Server) copyNoncurrentVersion(ctx context.Context, caller shard.RecoveryCaller, version *model.ObjectRef) error {
	prefix, component := keymap.SplitKey(version.Key)
	exporter := entryExporter{
		Server: s, caller: caller, key: version.Key, order: &exportOrder{Location: model.Location{Name: keymap.EncodeFileName(component)}, Prefix: prefix},
		directory: &namespace.Directory{Prefix: prefix, KeyLimit: keymap.MaxKeyBytes - len(s.Bucket.GetPrefix())},
	}
	return exporter.backUpVersion(ctx, version)
}

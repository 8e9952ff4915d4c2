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
		err := s.keepRacedSave(ctx, caller, *key, records[*key])
		if isKeyRefused(err) || status.Is(err, status.NotFound) || status.Is(err, status.DataLoss) {
			save := RecoveredSave{Key: *key, RefusalCause: "check for a racing object write: " + err.Error()}
			return storeReportRows(ctx, caller, makeExceptionRow("race "+*key, save))
		}
		return err
	})
}

func (s *Server) keepRacedSave(ctx context.Context, caller shard.RecoveryCaller, key string, record *keytable.Record) error {
	if hasLost, err := s.Syncer.HasSaveLostRace(ctx, key, record); err != nil || !hasLost {
		return err
	}
	prefix, component := keymap.SplitKey(key)
	exporter := entryExporter{
		Server: s, caller: caller, key: key, order: &exportOrder{Location: model.Location{Name: keymap.EncodeFileName(component)}, Prefix: prefix},
		directory: &namespace.Directory{Prefix: prefix, KeyLimit: keymap.MaxKeyBytes - len(s.Bucket.GetPrefix())},
	}
	return exporter.backUpVersion(ctx, record.Base.MakeRef(key))
}

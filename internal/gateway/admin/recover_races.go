package admin

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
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
		return s.keepRacedSave(ctx, caller, *key, records[*key])
	})
}

// settleExports waits out the race window of the exports of p, and makes a conflict copy of each one that an object write has replaced.
// After an interruption, the next run finds each of them again, or exports a conflict copy instead.
func (p *exportPlan) settleExports(ctx context.Context) error {
	if len(p.exported) == 0 {
		return nil
	}
	var window time.Duration
	request := recoveryRequest{Shard: model.RootDirectory.Home(), Step: stepGetRaceWindow}
	if err := p.callShard(ctx, request, func(_ *recoveryRequest, reply *recoveryReply) { window = reply.RaceWindow }); err != nil {
		return err
	}
	if err := clock.Sleep(ctx, max(0, window-time.Since(p.exportTime))); err != nil {
		return err
	}
	return sendBatches(ctx, p.recovery, p.exported, func(versions []model.ObjectRef) recoveryRequest {
		return recoveryRequest{Step: stepKeepRacedExports, Exported: versions}
	}, nil)
}

func (s *Server) keepRacedExports(ctx context.Context, caller shard.RecoveryCaller, versions []model.ObjectRef) error {
	return runConcurrently(ctx, versions, func(ctx context.Context, version *model.ObjectRef) error {
		unconfirmed := &keytable.ExportedSave{NextAge: s.Syncer.GetFinalConfirmationAge()}
		return s.keepRacedSave(ctx, caller, version.Key, &keytable.Record{Base: keytable.NewVersion(version), Save: unconfirmed})
	})
}

// recordWrite runs keytable.RecordDirectWrite on the suspended shard of the key.
func (s *Server) recordWrite(ctx context.Context, write keytable.DirectWrite) error {
	request := &recoveryRequest{Shard: keytable.GetShard(write.Key, s.Node.ShardCount()), Step: stepRecordWrite, Write: write}
	_, err := membership.CallShard(ctx, s.Node.Router(), request.Shard, recoveryMethod, request)
	return err
}

// keepUnseenImport makes a conflict copy of the last object write of the key, as an export of source does if its writer cannot have seen it.
func (e *entryExporter) keepUnseenImport(ctx context.Context, source *namespace.ExportSource) error {
	record := &keytable.Record{LastImport: e.order.LastImport, History: &keytable.History{Inode: e.order.ExportedInode}}
	object, err := e.Syncer.FindUnseenImport(ctx, e.key, record, source)
	if object == nil {
		return err
	}
	return e.newCopyExporter(e.caller, e.key).backUpObject(ctx, object)
}

// reportRefusal stores err, the result of action on key, in the report if a retry would not change it. Otherwise it returns err.
func reportRefusal(ctx context.Context, caller shard.RecoveryCaller, rowPrefix, key, action string, err error) error {
	if isKeyRefused(err) || status.Is(err, status.NotFound) || status.Is(err, status.DataLoss) {
		return storeReportRows(ctx, caller, makeExceptionRow(rowPrefix+" "+key, RecoveredSave{Key: key, RefusalCause: action + ": " + err.Error()}))
	}
	return err
}

func (s *Server) keepRacedSave(ctx context.Context, caller shard.RecoveryCaller, key string, record *keytable.Record) error {
	hasLost, err := retryKeyRequest(ctx, s, key, func() (bool, error) { return s.Syncer.HasSaveLostRace(ctx, key, record) })
	if err == nil && hasLost {
		err = s.copyNoncurrentVersion(ctx, caller, record.Base.MakeRef(key))
	}
	return reportRefusal(ctx, caller, "race", key, "check for a racing object write", err)
}

// copyNoncurrentVersion stores version as a conflict copy beside its key, and reports that.
func (s *Server) copyNoncurrentVersion(ctx context.Context, caller shard.RecoveryCaller, version *model.ObjectRef) error {
	return s.newCopyExporter(caller, version.Key).backUpVersion(ctx, version)
}

// newCopyExporter returns an exporter without an entry, for the backup of a version of key.
func (s *Server) newCopyExporter(caller shard.RecoveryCaller, key string) *entryExporter {
	prefix, component := keymap.SplitKey(key)
	return &entryExporter{
		Server: s, caller: caller, key: key, order: &exportOrder{Location: model.Location{Name: keymap.EncodeFileName(component)}, Prefix: prefix},
		directory: &namespace.Directory{Prefix: prefix, KeyLimit: keymap.MaxKeyBytes - len(s.Bucket.GetPrefix())},
	}
}

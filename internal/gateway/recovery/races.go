package recovery

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// storeRetainedCopies writes a batch of the pending retained copies of a suspended shard to the bucket.
func (s *Server) storeRetainedCopies(
	ctx context.Context, caller shard.RecoveryCaller, cursor []byte,
) (next []byte, err error) {
	var records []namespace.RetainedCopy
	err = readUncleared(ctx, caller.Leader, func(view *statemachine.View) {
		records = namespace.ListRetainedCopies(view, string(cursor), recoveryBatchLength)
	})
	if err != nil || len(records) == 0 {
		return nil, err
	}
	next = []byte(records[len(records)-1].Key)
	return next, admin.RunConcurrently(ctx, records, func(ctx context.Context, record *namespace.RetainedCopy) error {
		_, err := retryKeyRequest(ctx, s, record.Key, func() (wire.Empty, error) {
			return wire.Empty{}, s.Syncer.StoreRetainedCopy(ctx, record)
		})
		if admin.IsKeyRefused(err) { // The refusal of all writes must stop the recovery, before it discards the bytes.
			probeErr := s.probeWrites(ctx)
			if probeErr != nil {
				return probeErr
			}
		}
		return reportRefusal(ctx, caller, "retained", record.Key, "store a retained copy", err)
	})
}

// recordExportedSaves lets the recovered cluster retain each export of p that an object write replaces within its race
// window.
// After an interruption, the next run finds each of them again, or exports a conflict copy instead.
func (p *exportPlan) recordExportedSaves(ctx context.Context) error {
	return sendBatches(ctx, p.recovery, p.exported, func(versions []model.ObjectRef) recoveryRequest {
		return recoveryRequest{Step: stepRecordSaves, Exported: versions}
	}, nil)
}

func (s *Server) recordSaves(ctx context.Context, caller shard.RecoveryCaller, versions []model.ObjectRef) error {
	return admin.RunConcurrently(ctx, versions, func(ctx context.Context, version *model.ObjectRef) error {
		save := keytable.ExportedSave{
			StoreTime: s.Bucket.GetTime().UnixNano(), MayOverlapUpload: keytable.IsMultipartETag(version.ETag),
		}
		former := &keytable.FormerSave{Version: keytable.NewVersion(version), Save: save}
		write := &keytable.DirectWrite{Key: version.Key, Save: former}
		_, err := keytable.RecordDirectWrite.Call(ctx, caller, caller.Shard, write)
		return err
	})
}

// recordWrite runs keytable.RecordDirectWrite on the suspended shard of the key.
func (s *Server) recordWrite(ctx context.Context, write keytable.DirectWrite) error {
	request := &recoveryRequest{
		Shard: keytable.GetShard(write.Key, s.Node.ShardCount()), Step: stepRecordWrite, Write: write,
	}
	_, err := membership.CallShard(ctx, s.Node.Router(), request.Shard, recoveryMethod, request)
	return err
}

// keepUnseenImport makes a conflict copy of the last object write of the key, as an export of source does if its writer
// cannot have seen it.
func (e *entryExporter) keepUnseenImport(ctx context.Context, source *namespace.ExportSource) error {
	record := &keytable.Record{LastImport: e.order.LastImport, History: &keytable.History{Inode: e.order.ExportedInode}}
	object, err := e.Syncer.FindUnseenImport(ctx, e.key, record, source)
	if object == nil {
		return err
	}
	return e.newCopyExporter(e.caller, e.key).backUpObject(ctx, object)
}

// reportRefusal stores err, the result of action on key, in the report if a retry would not change it. Otherwise it
// returns err.
func reportRefusal(ctx context.Context, caller shard.RecoveryCaller, rowPrefix, key, action string, err error) error {
	if admin.IsKeyRefused(err) || status.Is(err, status.NotFound) || status.Is(err, status.DataLoss) {
		return storeReportRows(ctx, caller,
			makeExceptionRow(rowPrefix+" "+key, RecoveredSave{Key: key, RefusalCause: action + ": " + err.Error()}))
	}
	return err
}

// copyNoncurrentVersion stores version as a conflict copy beside its key, and reports that.
func (s *Server) copyNoncurrentVersion(
	ctx context.Context, caller shard.RecoveryCaller, version *model.ObjectRef,
) error {
	return s.newCopyExporter(caller, version.Key).backUpVersion(ctx, version)
}

// newCopyExporter returns an exporter without an entry, for the backup of a version of key.
func (s *Server) newCopyExporter(caller shard.RecoveryCaller, key string) *entryExporter {
	prefix, component := keymap.SplitKey(key)
	return &entryExporter{
		Server: s, caller: caller, key: key,
		order:     &exportOrder{Location: model.Location{Name: keymap.EncodeFileName(component)}, Prefix: prefix},
		directory: &namespace.Directory{Prefix: prefix, KeyLimit: keymap.MaxKeyBytes - len(s.Bucket.GetPrefix())},
	}
}

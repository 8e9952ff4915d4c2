package recovery

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// The shards store the report until a run has printed it. Each row is a partial Report in JSON.

const (
	backupRowPrefix = "backup "
	systemRowName   = "system"
	// exportedRowName exists from the end of the exports until all shards are cleared.
	exportedRowName = "exported"
)

func makeReportRow(name string, part Report) namespace.ReportRow {
	value, err := json.Marshal(part)
	if err != nil {
		panic(err)
	}
	return namespace.ReportRow{Name: name, Value: value}
}

func makeExceptionRow(name string, save RecoveredSave) namespace.ReportRow {
	return makeReportRow(name, Report{Exceptions: []RecoveredSave{save}})
}

func newRecoveryReport() *Report {
	return &Report{
		Shards: []RecoveredShard{}, Exceptions: []RecoveredSave{}, UndeletedKeys: []UndeletedKey{},
		DoubtfulChanges: []AuditedChange{}, DoubtfulClusterChanges: []AuditedClusterChange{},
	}
}

// ErrIncomplete ends a recovery that has run all its steps, and whose report names a change that may not be in effect.
var ErrIncomplete = errors.New("the cluster serves again, but the report names changes that are missing or in doubt")

// checkCompleteness accepts the conflict copies of races and drafts, because those are the prescribed results.
func (r *Report) checkCompleteness() error {
	changeCount := len(r.UndeletedKeys) + len(r.DoubtfulChanges) + len(r.DoubtfulClusterChanges)
	for _, save := range r.Exceptions {
		if save.LossCause != "" || save.RefusalCause != "" {
			changeCount++
		}
	}
	if changeCount == 0 {
		return nil
	}
	return fmt.Errorf("%w (%d); keep the report, because it is not printed again", ErrIncomplete, changeCount)
}

// listRecoveredShards returns the data shards of r.completeUntil.
func (r *recovery) listRecoveredShards() (shards []RecoveredShard) {
	for shard := statemachine.ShardID(1); int(shard) <= r.Router.ShardCount(); shard++ {
		if nanoseconds, isBehind := r.completeUntil[shard]; isBehind {
			shards = append(shards, makeRecoveredShard(shard, nanoseconds))
		}
	}
	return shards
}

func makeRecoveredShard(shard statemachine.ShardID, nanoseconds int64) RecoveredShard {
	if nanoseconds == 0 {
		return RecoveredShard{Shard: shard}
	}
	return RecoveredShard{shard, time.Unix(0, nanoseconds).UTC()}
}

func (r *recovery) storeRows(ctx context.Context, rows map[statemachine.ShardID][]namespace.ReportRow) error {
	return sendBatches(ctx, r, rows, func(rows []namespace.ReportRow) recoveryRequest {
		return recoveryRequest{Step: stepStoreReport, Rows: rows}
	}, nil)
}

// storeRootRows stores rows in their order.
func (r *recovery) storeRootRows(ctx context.Context, rows ...namespace.ReportRow) error {
	return r.storeRows(ctx, map[statemachine.ShardID][]namespace.ReportRow{model.RootDirectory.Home(): rows})
}

// storeExportReport ends the exports. A shard keeps the time that an earlier run has stored, since it can have served
// again.
func (r *recovery) storeExportReport(ctx context.Context, report, earlier *Report) error {
	var rows []namespace.ReportRow
	for _, save := range report.Exceptions {
		rows = append(rows, makeExceptionRow(fmt.Sprintf("save %q %q", save.Key, save.ConflictKey), save))
	}
	for _, key := range report.UndeletedKeys {
		rows = append(rows, makeReportRow("undeleted "+key.Key, Report{UndeletedKeys: []UndeletedKey{key}}))
	}
	for _, shard := range r.listRecoveredShards() {
		if !slices.ContainsFunc(earlier.Shards, func(other RecoveredShard) bool { return other.Shard == shard.Shard }) {
			rows = append(rows, makeReportRow(fmt.Sprint("shard ", shard.Shard), Report{Shards: []RecoveredShard{shard}}))
		}
	}
	count := makeReportRow(fmt.Sprint("count ", r.counterFloor), Report{
		ExportedCount: report.ExportedCount, DependentShards: report.DependentShards,
	})
	return r.storeRootRows(ctx, append(rows, count, makeReportRow(exportedRowName, Report{}))...)
}

// storedReport is the union of the rows of all shards.
type storedReport struct {
	*Report
	isExported, hasSystemRow bool
	obsoleteBackups          []model.ObjectRef
	// deletions has each row without its value.
	deletions map[statemachine.ShardID][]namespace.ReportRow
}

func (r *recovery) readReport(ctx context.Context) (*storedReport, error) {
	report := &storedReport{Report: newRecoveryReport(), deletions: map[statemachine.ShardID][]namespace.ReportRow{}}
	var decodeErr error
	err := r.callShards(ctx, recoveryRequest{Step: stepReadReport}, func(request *recoveryRequest, reply *recoveryReply) {
		for _, row := range reply.Rows {
			var part Report
			decodeErr = cmp.Or(decodeErr, json.Unmarshal(row.Value, &part))
			report.ExportedCount += part.ExportedCount
			report.Shards = append(report.Shards, part.Shards...)
			report.DependentShards = append(report.DependentShards, part.DependentShards...)
			report.Exceptions = append(report.Exceptions, part.Exceptions...)
			report.UndeletedKeys = append(report.UndeletedKeys, part.UndeletedKeys...)
			report.SystemShard = cmp.Or(report.SystemShard, part.SystemShard)
			if part.ObsoleteBackup != nil {
				report.obsoleteBackups = append(report.obsoleteBackups, *part.ObsoleteBackup)
			}
			report.hasSystemRow = report.hasSystemRow || row.Name == systemRowName
			report.isExported = report.isExported || row.Name == exportedRowName
			report.deletions[request.Shard] = append(report.deletions[request.Shard], namespace.ReportRow{Name: row.Name})
		}
	})
	slices.SortFunc(report.Shards, func(left, right RecoveredShard) int { return cmp.Compare(left.Shard, right.Shard) })
	slices.SortFunc(report.Exceptions, func(left, right RecoveredSave) int { return cmp.Compare(left.Key, right.Key) })
	slices.SortFunc(report.UndeletedKeys, func(left, right UndeletedKey) int { return cmp.Compare(left.Key, right.Key) })
	return report, errors.Join(err, decodeErr)
}

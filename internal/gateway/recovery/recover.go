package recovery

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/version"
	"duplexfs.dev/duplexfs/internal/security/auditlog"
)

const (
	// counterGap exceeds the inode, lease and message numbers that a lost majority can have used unseen.
	counterGap          = 1 << 32
	recoveryBatchLength = 64
)

var recoveryMethod = rpc.NewMethod[recoveryRequest, recoveryReply](710, "admin.recover_shard")

// Options configures Run.
type Options struct {
	// Lost names the gateways that are gone for good.
	Lost     []membership.NodeID
	IsDryRun bool
	// SkippedKeys count as refused by the store, so that a key which it throttles for ever cannot block the recovery.
	SkippedKeys []string
	// ReportProgress receives the name of each step as it begins.
	ReportProgress func(step string)
	// PrintReport receives the result. Until it succeeds, the cluster keeps the report for the next run.
	PrintReport func(*Report) error
}

// Report is the result of Run.
type Report struct {
	IsDryRun bool `json:"dry_run"`
	// Shards lists the data shards that lost their majority.
	Shards []RecoveredShard `json:"shards"`
	// DependentShards lists the data shards that kept their majority, but had passed changes to the lost replicas of other
	// shards. The old key of a file that was removed or renamed after CompleteUntil can remain.
	DependentShards []RecoveredShard `json:"dependent_shards,omitempty"`
	// SystemShard is nil if the shard with the certificates, tokens and members kept its majority.
	SystemShard *RecoveredShard `json:"system_shard,omitempty"`
	// ExportedCount counts the saves that the bucket lacked and now has under their keys. Exceptions lists the others.
	ExportedCount int             `json:"exported_saves"`
	Exceptions    []RecoveredSave `json:"exceptions"`
	UndeletedKeys []UndeletedKey  `json:"undeleted_keys"`
	// DoubtfulChanges and DoubtfulClusterChanges are the result of AddAuditLog.
	DoubtfulChanges        []AuditedChange        `json:"doubtful_changes"`
	DoubtfulClusterChanges []AuditedClusterChange `json:"doubtful_cluster_changes"`
	// ObsoleteBackup is a temporary conflict copy that is to be deleted. Only a stored row has one.
	ObsoleteBackup *model.ObjectRef `json:"obsolete_backup,omitempty"`
}

// RecoveredShard is a shard that continues from a minority.
type RecoveredShard struct {
	Shard statemachine.ShardID `json:"shard"`
	// CompleteUntil is the time of its last surviving change. It is zero if none is known.
	CompleteUntil time.Time `json:"complete_until,omitzero"`
}

// AuditedChange is the audit record of a change to a file.
type AuditedChange struct {
	Time    time.Time            `json:"time"`
	Action  string               `json:"msg"`
	Host    string               `json:"host"`
	UID     string               `json:"uid"`
	Path    string               `json:"path"`
	NewPath string               `json:"new_path,omitempty"`
	Shard   statemachine.ShardID `json:"shard"`
}

// AuditedClusterChange is the audit record of an operator's command on the system shard, such as a revocation.
type AuditedClusterChange struct {
	Time      time.Time       `json:"time"`
	Operator  string          `json:"by"`
	Operation string          `json:"operation"`
	Request   json.RawMessage `json:"request"`
	Error     string          `json:"error,omitempty"`
}

// recovery is one run of Run.
type recovery struct {
	*admin.Client
	// mutex serializes the handlers of replies.
	mutex sync.Mutex
	// completeUntil has the shards that lost their majority.
	completeUntil map[statemachine.ShardID]int64
	counterFloor  uint64
	skippedKeys   []string
}

// Run restores service after shards have lost their majority. A surviving replica can contradict
// the other shards, so all of them write what they have to the bucket and then start empty, as a
// new cluster on that bucket would. After an interruption it can run again, but not after ErrIncomplete.
func Run(ctx context.Context, c *admin.Client, options Options) error {
	plan, err := c.Caller.PlanQuorums(ctx, options.Lost)
	if err != nil {
		return err
	}
	if len(plan.Survivors) == 0 && !c.GetStatus(ctx).NeedsRecovery() {
		return errors.New(
			"no shard has lost its majority: see duplexfs status, and duplexfs node remove for a gateway that is gone; " +
				"a disk that was restored from a backup counts until you empty its data directory")
	}
	run := &recovery{Client: c, skippedKeys: options.SkippedKeys, completeUntil: map[statemachine.ShardID]int64{}}
	if options.IsDryRun {
		for _, survivor := range plan.Survivors {
			run.completeUntil[survivor.Shard] = survivor.LastCommandTime
		}
		report := newRecoveryReport()
		report.IsDryRun, report.Shards = true, append(report.Shards, run.listRecoveredShards()...)
		report.SystemShard = findSystemShard(plan)
		return options.PrintReport(report)
	}
	var report *storedReport
	exports := newExportPlan(run)
	for _, step := range []struct {
		name     string
		isExport bool
		run      func() error
	}{
		{"restoring quorums", false, func() error { return run.restoreQuorums(ctx, plan) }},
		{"suspending shards", false, func() error { return run.callShards(ctx, recoveryRequest{Step: stepSuspend}, nil) }},
		{"stopping the lost gateways", false, func() error { return run.stopLostGateways(ctx) }},
		{"repeating revocations", false, func() error { return run.repeatRevocations(ctx) }},
		{"waiting for leases to expire", false, func() (err error) {
			if err = run.callShards(ctx, recoveryRequest{Step: stepAwaitLeases}, run.addSuspension); err == nil {
				report, err = run.readReport(ctx)
			}
			return err
		}},
		{"exporting retained copies", true, func() error {
			return run.callShards(ctx, recoveryRequest{Step: stepStoreRetainedCopies}, nil)
		}},
		{"exporting saves", true, func() error { return exports.exportSaves(ctx) }},
		{"exporting deletes", true, func() error { return exports.deleteObsolete(ctx) }},
		{"storing permissions", true, func() error { return exports.storePermissions(ctx) }},
		{"removing directory records", true, func() error { return exports.removeDirectoryRecords(ctx) }},
		{"recording the exports", true, func() error { return exports.recordExportedSaves(ctx) }},
		{"removing pointers", true, func() error { return run.removePointers(ctx) }},
		{"storing the report", true, func() error { return run.storeExportReport(ctx, &exports.report, report.Report) }},
		{"clearing shards", false, func() error { return run.clearShards(ctx) }},
		{"resuming shards", false, func() error { return run.callShards(ctx, recoveryRequest{Step: stepResume}, nil) }},
		{"restoring extended attributes", false, func() error { return run.restoreAnnotations(ctx) }},
		{"printing the report", false, func() (err error) {
			report, err = run.deliverReport(ctx, options.PrintReport)
			return err
		}},
	} {
		if step.isExport && report.isExported { // some shards can be cleared already
			continue
		}
		options.ReportProgress(step.name)
		if err := step.run(); err != nil {
			return fmt.Errorf("%s failed; run duplexfs recover again: %w", step.name, err)
		}
	}
	return report.checkCompleteness()
}

// findSystemShard returns nil unless plan continues the system shard from a minority.
func findSystemShard(plan *shard.QuorumPlan) *RecoveredShard {
	for _, survivor := range plan.Survivors {
		if survivor.Shard == statemachine.SystemShard {
			return new(makeRecoveredShard(survivor.Shard, survivor.LastCommandTime))
		}
	}
	return nil
}

// restoreQuorums also stores the time of the system shard, which has no suspension that could hold it.
func (r *recovery) restoreQuorums(ctx context.Context, plan *shard.QuorumPlan) error {
	system := findSystemShard(plan)
	isRepeated := system == nil && r.GetStatus(ctx).UnrecoveredCount > 0
	if err := r.Caller.RestoreQuorums(ctx, plan); err != nil {
		return err
	}
	if isRepeated {
		if report, err := r.readReport(ctx); err != nil || report.hasSystemRow {
			return err
		}
		system = &RecoveredShard{} // the first run ended before it stored the time
	}
	return r.storeRootRows(ctx, makeReportRow(systemRowName, Report{SystemShard: system}))
}

func (r *recovery) addSuspension(request *recoveryRequest, reply *recoveryReply) {
	if reply.Suspension.IsBehind {
		r.completeUntil[request.Shard] = reply.Suspension.LastCommandTime
	}
	r.counterFloor = max(r.counterFloor, reply.HighestCounter+counterGap)
}

func (r *recovery) clearShards(ctx context.Context) error {
	for _, step := range []recoveryStep{stepClear, stepResetKeyRecords} {
		if err := r.callShards(ctx, recoveryRequest{Step: step, CounterFloor: r.counterFloor}, nil); err != nil {
			return err
		}
	}
	annotatingRow := makeReportRow(namespace.AnnotatingRowName, Report{})
	return r.storeRootRows(ctx, annotatingRow, namespace.ReportRow{Name: exportedRowName})
}

// restoreAnnotations admits the hosts once the entries have their annotations.
func (r *recovery) restoreAnnotations(ctx context.Context) error {
	err := r.callShards(ctx, recoveryRequest{Step: stepAnnotate}, nil)
	if err != nil {
		return err
	}
	return r.storeRootRows(ctx, namespace.ReportRow{Name: namespace.AnnotatingRowName})
}

// deliverReport deletes the stored report once printReport has succeeded, and returns it with the additions of that.
func (r *recovery) deliverReport(ctx context.Context, printReport func(*Report) error) (*storedReport, error) {
	report, err := r.readReport(ctx)
	if err == nil {
		err = printReport(report.Report)
	}
	if err != nil {
		return nil, err
	}
	return report, r.storeRows(ctx, report.deletions)
}

// replyHandler runs under recovery.mutex. It may be nil.
type replyHandler func(*recoveryRequest, *recoveryReply)

// runOnShards calls run concurrently for every data shard.
func (r *recovery) runOnShards(ctx context.Context, run func(context.Context, statemachine.ShardID) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for index := range r.Router.ShardCount() {
		group.Go(func() error { return run(ctx, statemachine.ShardID(index+1)) })
	}
	return group.Wait()
}

// callShard returns once the step of request is complete on its shard.
func (r *recovery) callShard(ctx context.Context, request recoveryRequest, handleReply replyHandler) error {
	request.SkippedKeys, request.ToolVersion = r.skippedKeys, version.Cluster
	for hasMore := true; hasMore; hasMore = len(request.Cursor) > 0 {
		reply, err := membership.CallShard(ctx, r.Router, request.Shard, recoveryMethod, &request)
		if err != nil {
			return fmt.Errorf("shard %d: %w", request.Shard, err)
		}
		if request.Cursor = reply.Cursor; handleReply != nil {
			r.mutex.Lock()
			handleReply(&request, reply)
			r.mutex.Unlock()
		}
	}
	return nil
}

// callShards is callShard for every data shard.
func (r *recovery) callShards(ctx context.Context, template recoveryRequest, handleReply replyHandler) error {
	return r.runOnShards(ctx, func(ctx context.Context, shard statemachine.ShardID) error {
		request := template
		request.Shard = shard
		return r.callShard(ctx, request, handleReply)
	})
}

// sendBatches sends each shard its items, in their order.
func sendBatches[Item any](
	ctx context.Context, r *recovery, items map[statemachine.ShardID][]Item, makeRequest func([]Item) recoveryRequest,
	handleReply replyHandler,
) error {
	return r.runOnShards(ctx, func(ctx context.Context, shard statemachine.ShardID) error {
		for batch := range slices.Chunk(items[shard], recoveryBatchLength) {
			request := makeRequest(batch)
			request.Shard = shard
			if err := r.callShard(ctx, request, handleReply); err != nil {
				return err
			}
		}
		return nil
	})
}

// AddAuditLog adds the changes in an audit log that are later than the last surviving one of their
// shard. It skips other lines, such as one that a crash has cut short.
func (r *Report) AddAuditLog(auditLog io.Reader) error {
	completeUntil := map[statemachine.ShardID]time.Time{}
	for _, shard := range slices.Concat(r.DependentShards, r.Shards) {
		completeUntil[shard.Shard] = shard.CompleteUntil
	}
	lines := bufio.NewScanner(auditLog)
	for lines.Buffer(nil, 16<<20); lines.Scan(); {
		r.addClusterChange(lines.Bytes())
		var change AuditedChange
		if json.Unmarshal(lines.Bytes(), &change) != nil {
			continue
		}
		limit, isBehind := completeUntil[change.Shard]
		if change.Action == auditlog.GapMessage && len(completeUntil) > 0 { // It stands for a change on any shard.
			limit = slices.MinFunc(slices.Collect(maps.Values(completeUntil)), time.Time.Compare)
			change.Path, isBehind = "/", true
		}
		if change.Action == "set attributes" && change.Path == "" { // The root directory has the empty path.
			change.Path = "/"
		}
		if change.Path != "" && isBehind && change.Time.After(limit) {
			r.DoubtfulChanges = append(r.DoubtfulChanges, change)
		}
	}
	slices.SortStableFunc(r.DoubtfulChanges, func(left, right AuditedChange) int { return left.Time.Compare(right.Time) })
	slices.SortStableFunc(r.DoubtfulClusterChanges, func(left, right AuditedClusterChange) int {
		return left.Time.Compare(right.Time)
	})
	return lines.Err()
}

func (r *Report) addClusterChange(line []byte) {
	var change AuditedClusterChange
	if r.SystemShard != nil && json.Unmarshal(line, &change) == nil && change.Request != nil &&
		change.Operation != membership.ForceTopology.Name && change.Time.After(r.SystemShard.CompleteUntil) {
		r.DoubtfulClusterChanges = append(r.DoubtfulClusterChanges, change)
	}
}

// Print writes r as text.
func (r *Report) Print(output io.Writer) {
	if r.IsDryRun {
		fmt.Fprintln(output, "This is a dry run. Nothing has changed.")
	} else {
		fmt.Fprintf(output, "The cluster serves again. Saves that were exported from the surviving replicas: %d.\n",
			r.ExportedCount)
	}
	if r.SystemShard != nil {
		fmt.Fprintf(output,
			"\nCertificates and tokens are complete until %s. Repeat any later change to them, "+
				"except a certificate revoke that succeeded.\n", admin.FormatTime(r.SystemShard.CompleteUntil))
	}
	if len(r.DoubtfulClusterChanges) > 0 {
		fmt.Fprintln(output, "The audit logs have these.\nTIME\tOPERATOR\tOPERATION\tREQUEST")
	}
	for _, change := range r.DoubtfulClusterChanges {
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\n", admin.FormatTime(change.Time), admin.QuoteText(change.Operator),
			admin.QuoteText(change.Operation), admin.QuoteText(string(change.Request)))
	}
	if len(r.Shards) > 0 {
		fmt.Fprintln(output,
			"\nThese shards lost their majority. "+
				"A later change is missing unless it had reached the bucket.\nSHARD\tCOMPLETE UNTIL")
	}
	for _, shard := range r.Shards {
		fmt.Fprintf(output, "%d\t%s\n", shard.Shard, admin.FormatTime(shard.CompleteUntil))
	}
	if len(r.Shards) > 0 {
		fmt.Fprintln(output, "An upload or a directory that has only inherited its permissions can get those of another "+
			"directory above it, if one was changed later.")
	}
	if len(r.DependentShards) > 0 {
		fmt.Fprintln(output, "\nThese shards kept their majority, but had passed changes to the lost gateways. "+
			"A file that was removed or renamed later can be back under its old name.\nSHARD\tCOMPLETE UNTIL")
	}
	for _, shard := range r.DependentShards {
		fmt.Fprintf(output, "%d\t%s\n", shard.Shard, admin.FormatTime(shard.CompleteUntil))
	}
	if len(r.DoubtfulChanges) > 0 {
		fmt.Fprintln(output, "\nThe audit logs have these later changes.\nTIME\tCHANGE\tHOST\tUID\tPATH\tNEW PATH")
	}
	for _, change := range r.DoubtfulChanges {
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\t%s\n",
			admin.FormatTime(change.Time), admin.QuoteText(change.Action), admin.QuoteText(change.Host),
			admin.QuoteText(change.UID), admin.QuoteText(change.Path), admin.QuoteText(change.NewPath))
	}
	if len(r.Exceptions) > 0 {
		fmt.Fprintln(output, "\nThese saves are not under their keys.\nKEY\tRESULT")
	}
	for _, save := range r.Exceptions {
		var results []string
		for _, part := range [][2]string{
			{"conflict copy", save.ConflictKey}, {"still at", save.SourceKey}, {"lost", save.LossCause},
			{"refused", save.RefusalCause},
		} {
			if part[1] != "" {
				results = append(results, part[0]+": "+admin.QuoteText(part[1]))
			}
		}
		fmt.Fprintf(output, "%s\t%s\n", admin.QuoteText(save.Key), strings.Join(results, "; "))
	}
	if len(r.UndeletedKeys) > 0 {
		fmt.Fprintln(output, "\nThese objects remain, although their files were renamed, replaced or removed.\nKEY\tCAUSE")
	}
	for _, key := range r.UndeletedKeys {
		fmt.Fprintf(output, "%s\t%s\n", admin.QuoteText(key.Key), admin.QuoteText(key.Cause))
	}
}

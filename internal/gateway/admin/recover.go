package admin

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
)

const (
	// counterGap exceeds the inode, lease and message numbers that a lost majority can have used unseen.
	counterGap        = 1 << 32
	deleteBatchLength = 256
)

var recoveryMethod = rpc.NewMethod[recoveryRequest, recoveryReply](710, "admin.recover_shard")

// RecoveryOptions configures Recover.
type RecoveryOptions struct {
	// Lost names the gateways that are gone for good.
	Lost     []membership.NodeID
	IsDryRun bool
	// ReportProgress receives the name of each step as it begins.
	ReportProgress func(step string)
}

// RecoveryReport is the result of Recover.
type RecoveryReport struct {
	IsDryRun bool `json:"dry_run"`
	// Shards lists the data shards that lost their majority.
	Shards []RecoveredShard `json:"shards"`
	// ExportedCount counts the saves that the bucket lacked and now has under their keys. Exceptions lists the others.
	ExportedCount int             `json:"exported_saves"`
	Exceptions    []RecoveredSave `json:"exceptions"`
	// DoubtfulChanges is the result of AddAuditLog.
	DoubtfulChanges []AuditedChange `json:"doubtful_changes"`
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

// recovery is one run of Recover.
type recovery struct {
	*Client
	mutex  sync.Mutex
	report RecoveryReport
	// completeUntil has the shards that lost their majority.
	completeUntil map[statemachine.ShardID]int64
	counterFloor  uint64
	savedKeys     map[string]bool
	obsolete      []model.ObjectRef
}

// Recover restores service after shards have lost their majority. A surviving replica can contradict
// the other shards, so all of them write what they have to the bucket and then start empty, as a
// new cluster on that bucket would. After an interruption it can run again.
func (c *Client) Recover(ctx context.Context, options RecoveryOptions) (*RecoveryReport, error) {
	plan, err := c.caller.PlanQuorums(ctx, options.Lost)
	if err != nil {
		return nil, err
	}
	if len(plan.Survivors) == 0 && c.GetStatus(ctx).unrecoveredCount == 0 {
		return nil, errors.New("no shard has lost its majority: see duplexfs status, and duplexfs node remove for a gateway that is gone")
	}
	run := &recovery{Client: c, completeUntil: map[statemachine.ShardID]int64{}, savedKeys: map[string]bool{}}
	run.report = RecoveryReport{IsDryRun: options.IsDryRun, Shards: []RecoveredShard{}, Exceptions: []RecoveredSave{}, DoubtfulChanges: []AuditedChange{}}
	if options.IsDryRun {
		for _, survivor := range plan.Survivors {
			run.completeUntil[survivor.Shard] = survivor.LastCommandTime
		}
		return run.finishReport(), nil
	}
	for _, step := range []struct {
		name string
		run  func() error
	}{
		{"restoring quorums", func() error { return c.caller.RestoreQuorums(ctx, plan) }},
		{"waiting for leases to expire", func() error { return run.runStep(ctx, stepSuspend) }},
		{"exporting saves", func() error { return run.runStep(ctx, stepExport) }},
		{"exporting deletes", func() error { return run.deleteObsolete(ctx) }},
		{"clearing shards", func() error { return run.runStep(ctx, stepClear) }},
		{"resuming service", func() error { return run.runStep(ctx, stepResume) }},
		{"restoring extended attributes", func() error { return run.runStep(ctx, stepAnnotate) }},
	} {
		options.ReportProgress(step.name)
		if err := step.run(); err != nil {
			return nil, fmt.Errorf("%s failed; run duplexfs recover again: %w", step.name, err)
		}
	}
	return run.finishReport(), nil
}

// runStep returns once step is complete on every data shard.
func (r *recovery) runStep(ctx context.Context, step recoveryStep) error {
	group, ctx := errgroup.WithContext(ctx)
	counterFloor := r.counterFloor
	for index := range r.router.ShardCount() {
		request := &recoveryRequest{Shard: statemachine.ShardID(index + 1), Step: step, CounterFloor: counterFloor}
		group.Go(func() error {
			for hasMore := true; hasMore; hasMore = len(request.Cursor) > 0 {
				reply, err := membership.CallShard(ctx, r.router, request.Shard, recoveryMethod, request)
				if err != nil {
					return fmt.Errorf("shard %d: %w", request.Shard, err)
				}
				request.Cursor = reply.Cursor
				r.addReply(request.Shard, reply)
			}
			return nil
		})
	}
	return group.Wait()
}

func (r *recovery) addReply(shard statemachine.ShardID, reply *recoveryReply) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if known, isBehind := r.completeUntil[shard]; isBehind || reply.Suspension.IsBehind {
		r.completeUntil[shard] = max(known, reply.Suspension.LastCommandTime, reply.LastChangeTime)
	}
	r.counterFloor = max(r.counterFloor, reply.HighestCounter+counterGap)
	r.obsolete = append(r.obsolete, reply.Obsolete...)
	for _, save := range reply.Saves {
		if r.savedKeys[save.Key] = true; save == (RecoveredSave{Key: save.Key}) {
			r.report.ExportedCount++
		} else {
			r.report.Exceptions = append(r.report.Exceptions, save)
		}
	}
}

// deleteObsolete follows the exports of all shards, so the old key of a renamed file outlives the creation of its new one.
func (r *recovery) deleteObsolete(ctx context.Context) error {
	if err := r.runStep(ctx, stepListDeletes); err != nil {
		return err
	}
	obsolete := slices.DeleteFunc(r.obsolete, func(version model.ObjectRef) bool { return r.savedKeys[version.Key] })
	for batch := range slices.Chunk(obsolete, deleteBatchLength) {
		request := &recoveryRequest{Shard: model.RootDirectory.Home(), Step: stepDelete, Obsolete: batch}
		if _, err := membership.CallShard(ctx, r.router, request.Shard, recoveryMethod, request); err != nil {
			return err
		}
	}
	return nil
}

func (r *recovery) finishReport() *RecoveryReport {
	for shard := statemachine.ShardID(1); int(shard) <= r.router.ShardCount(); shard++ {
		if nanoseconds, isBehind := r.completeUntil[shard]; isBehind && nanoseconds == 0 {
			r.report.Shards = append(r.report.Shards, RecoveredShard{Shard: shard})
		} else if isBehind {
			r.report.Shards = append(r.report.Shards, RecoveredShard{shard, time.Unix(0, nanoseconds).UTC()})
		}
	}
	return &r.report
}

// AddAuditLog adds the changes in an audit log that are later than the last surviving one of their
// shard. It skips other lines, such as one that a crash has cut short.
func (r *RecoveryReport) AddAuditLog(auditLog io.Reader) error {
	completeUntil := map[statemachine.ShardID]time.Time{}
	for _, shard := range r.Shards {
		completeUntil[shard.Shard] = shard.CompleteUntil
	}
	lines := bufio.NewScanner(auditLog)
	for lines.Buffer(nil, 16<<20); lines.Scan(); {
		var change AuditedChange
		if json.Unmarshal(lines.Bytes(), &change) != nil || change.Path == "" {
			continue
		}
		if limit, isBehind := completeUntil[change.Shard]; isBehind && change.Time.After(limit) {
			r.DoubtfulChanges = append(r.DoubtfulChanges, change)
		}
	}
	slices.SortStableFunc(r.DoubtfulChanges, func(left, right AuditedChange) int { return left.Time.Compare(right.Time) })
	return lines.Err()
}

// Print writes r as text.
func (r *RecoveryReport) Print(output io.Writer) {
	if r.IsDryRun {
		fmt.Fprintln(output, "This is a dry run. Nothing has changed.")
	} else {
		fmt.Fprintf(output, "The cluster serves again. Saves that were exported from the surviving replicas: %d.\n", r.ExportedCount)
	}
	if len(r.Shards) > 0 {
		fmt.Fprintln(output, "\nThese shards lost their majority. A later change is missing unless it had reached the bucket.\nSHARD\tCOMPLETE UNTIL")
	}
	for _, shard := range r.Shards {
		fmt.Fprintf(output, "%d\t%s\n", shard.Shard, formatTime(shard.CompleteUntil))
	}
	if len(r.DoubtfulChanges) > 0 {
		fmt.Fprintln(output, "\nThe audit logs have these later changes.\nTIME\tCHANGE\tHOST\tUID\tPATH\tNEW PATH")
	}
	for _, change := range r.DoubtfulChanges {
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\t%s\n",
			formatTime(change.Time), quoteText(change.Action), quoteText(change.Host), quoteText(change.UID), quoteText(change.Path), quoteText(change.NewPath))
	}
	if len(r.Exceptions) > 0 {
		fmt.Fprintln(output, "\nThese saves are not under their keys.\nKEY\tRESULT")
	}
	for _, save := range r.Exceptions {
		if save.LossCause != "" {
			fmt.Fprintf(output, "%s\tlost: %s\n", quoteText(save.Key), quoteText(save.LossCause))
		} else {
			fmt.Fprintf(output, "%s\tconflict copy: %s\n", quoteText(save.Key), quoteText(save.ConflictKey))
		}
	}
}

package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

var restoreMethod = rpc.NewMethod[restoreRequest, restoreReply](712, "admin.restore")

// RestoreOptions configures Restore. Exactly one of Time and Version is set.
type RestoreOptions struct {
	Path     string
	Time     time.Time
	Version  model.VersionID
	IsDryRun bool
	// ReportProgress receives the number of keys found so far.
	ReportProgress func(keyCount int)
}

// RestoreReport is the result of Restore.
type RestoreReport struct {
	IsDryRun       bool          `json:"dry_run"`
	Keys           []RestoredKey `json:"keys"`
	UnchangedCount int           `json:"unchanged"`
	FailureCount   int           `json:"failures"`
}

// Restore gives each key at or below a path the version that it had at a time, as a new version.
// It deletes nothing, and it can run again after an interruption.
func (c *Client) Restore(ctx context.Context, options RestoreOptions) (*RestoreReport, error) {
	if options.Time.IsZero() == (options.Version == "") {
		return nil, errors.New("give either --at or --version")
	}
	key, err := parseKey(options.Path)
	if err == nil {
		err = c.exportPendingChanges(ctx, options.Path)
	}
	if err != nil {
		return nil, err
	}
	report, foundCount := &RestoreReport{IsDryRun: options.IsDryRun, Keys: []RestoredKey{}}, 0
	request := &restoreRequest{Key: key, Time: options.Time, Version: options.Version, IsDryRun: options.IsDryRun}
	for hasMore := true; hasMore; request.IsSubtree = true {
		reply, err := callGateway(ctx, c, key, restoreMethod, request)
		if err != nil {
			return nil, err
		}
		report.Keys, foundCount = append(report.Keys, reply.Keys...), foundCount+reply.FoundCount
		options.ReportProgress(foundCount)
		request.After, request.HasAncestors = reply.Next, foundCount > 0
		hasMore = reply.Next != "" || !request.IsSubtree && options.Version == ""
	}
	if foundCount == 0 {
		return nil, status.Errorf(status.NotFound, "the bucket has no such version at or below %q; see duplexfs history", options.Path)
	}
	for _, restored := range report.Keys {
		if restored.Failure != "" {
			report.FailureCount++
		}
	}
	if report.UnchangedCount = foundCount - len(report.Keys); options.IsDryRun {
		return report, nil
	}
	return report, c.AwaitAgreement(ctx, options.Path)
}

// exportPendingChanges puts the content that a restore replaces into the history. It includes the
// removal of any ancestor of path.
func (c *Client) exportPendingChanges(ctx context.Context, path string) error {
	for index, character := range path {
		if character != '/' {
			continue
		}
		if ancestor, err := c.InspectPath(ctx, path[:index]); err != nil {
			return err
		} else if ancestor.Inode == 0 && ancestor.State != StateNotImported {
			return c.AwaitAgreement(ctx, path[:index])
		}
	}
	return c.AwaitAgreement(ctx, path)
}

// Print writes r as text.
func (r *RestoreReport) Print(output io.Writer) {
	if len(r.Keys) > 0 {
		fmt.Fprintln(output, "ACTION\tVERSION OF\tSIZE\tKEY")
	}
	for _, key := range r.Keys {
		action, suffix := "revert", ""
		if key.Failure != "" {
			action, suffix = "failed", ": "+quoteText(key.Failure)
		} else if key.WasDeleted {
			action = "undelete"
		}
		fmt.Fprintf(output, "%s\t%s\t%d\t%s%s\n", action, formatTime(key.Time), key.Size, quoteText(key.Key), suffix)
	}
	if r.IsDryRun {
		fmt.Fprintf(output, "To restore: %d. Unchanged: %d. This is a dry run. Nothing has changed.\n", len(r.Keys), r.UnchangedCount)
	} else {
		fmt.Fprintf(output, "Restored: %d. Unchanged: %d. Failed: %d.\n", len(r.Keys)-r.FailureCount, r.UnchangedCount, r.FailureCount)
	}
}

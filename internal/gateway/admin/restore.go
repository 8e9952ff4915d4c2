package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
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
	request := &restoreRequest{Key: key, Time: options.Time, Version: options.Version, IsDryRun: options.IsDryRun}
	if err == nil {
		request.CauseByStuckKey, err = c.exportPendingChanges(ctx, options.Path)
	}
	if err != nil {
		return nil, err
	}
	isFileOnly := options.Version != "" || isAliasPath(options.Path)
	if !isFileOnly {
		if request.IsSubtree, err = c.hasAlias(ctx, key); err != nil {
			return nil, err
		}
	}
	// Each page reports the directories above its keys.
	report, restoredByKey, foundCount := &RestoreReport{IsDryRun: options.IsDryRun, Keys: []RestoredKey{}}, map[string]RestoredKey{}, 0
	for hasMore := true; hasMore; request.IsSubtree = true {
		reply, err := callGateway(ctx, c, key, restoreMethod, request)
		if err != nil {
			return nil, err
		}
		for _, restored := range reply.Keys {
			restoredByKey[restored.Key] = restored
		}
		report.UnchangedCount, foundCount = report.UnchangedCount+reply.UnchangedCount, foundCount+reply.FoundCount
		options.ReportProgress(foundCount)
		request.After, hasMore = reply.Next, reply.Next != "" || !request.SelectsRemovedDirectories && !isFileOnly
		request.SelectsRemovedDirectories = request.SelectsRemovedDirectories || request.IsSubtree && reply.Next == ""
	}
	if foundCount == 0 {
		return nil, status.Errorf(status.NotFound, "the bucket has no such version at or below %q; see duplexfs history", options.Path)
	}
	causeByStuckKey := request.CauseByStuckKey
	if !options.IsDryRun {
		causeByStuckKey, err = c.syncPath(ctx, options.Path, request.CauseByStuckKey)
	}
	for stuckKey, cause := range causeByStuckKey {
		restored := cmp.Or(restoredByKey[stuckKey], RestoredKey{Key: stuckKey, Time: options.Time})
		restored.Failure = cause
		restoredByKey[stuckKey] = restored
	}
	for _, key := range slices.Sorted(maps.Keys(restoredByKey)) {
		if report.Keys = append(report.Keys, restoredByKey[key]); restoredByKey[key].Failure != "" {
			report.FailureCount++
		}
	}
	return report, err
}

// hasAlias reports whether key is a current object beside a directory. Its plain name is then that of the directory alone.
func (c *Client) hasAlias(ctx context.Context, key string) (bool, error) {
	if key == "" {
		return false, nil
	}
	if object, err := callGateway(ctx, c, key, inspectKeyMethod, &inspectRequest{Key: key}); err != nil || object.BucketVersion == "" {
		return false, err
	}
	directory, err := callGateway(ctx, c, key, inspectKeyMethod, &inspectRequest{Key: key + "/"})
	return err == nil && directory.State != StateAbsent, err
}

// exportPendingChanges puts the content that a restore replaces into the history. It includes the
// removal of any ancestor of path.
func (c *Client) exportPendingChanges(ctx context.Context, path string) (causeByStuckKey map[string]string, err error) {
	for index, character := range path {
		if character != '/' {
			continue
		}
		if ancestor, err := c.InspectPath(ctx, path[:index]); err != nil {
			return nil, err
		} else if ancestor.Inode == 0 && ancestor.State != StateNotImported {
			return c.syncPath(ctx, path[:index], nil)
		}
	}
	return c.syncPath(ctx, path, nil)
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
		fmt.Fprintf(output, "To restore: %d. Unchanged: %d. This is a dry run. Nothing has changed.\n", len(r.Keys)-r.FailureCount, r.UnchangedCount)
	} else {
		fmt.Fprintf(output, "Restored: %d. Unchanged: %d. Failed: %d.\n", len(r.Keys)-r.FailureCount, r.UnchangedCount, r.FailureCount)
	}
}

package restore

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
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

var restoreMethod = rpc.NewMethod[restoreRequest, restoreReply](712, "admin.restore")

// Options configures Run. Exactly one of Time and Version is set.
type Options struct {
	Path     string
	Time     time.Time
	Version  model.VersionID
	IsDryRun bool
	// ReportProgress receives the number of keys found so far.
	ReportProgress func(keyCount int)
}

// Report is the result of Run.
type Report struct {
	IsDryRun       bool          `json:"dry_run"`
	Keys           []RestoredKey `json:"keys"`
	UnchangedCount int           `json:"unchanged"`
	FailureCount   int           `json:"failures"`
}

// Restore gives each key at or below a path the version that it had at a time, as a new version.
// It deletes nothing, and it can run again after an interruption.
func Run(ctx context.Context, c *admin.Client, options Options) (*Report, error) {
	if options.Time.IsZero() == (options.Version == "") {
		return nil, errors.New("give either --at or --version")
	}
	key, err := admin.ParseKey(options.Path)
	request := &restoreRequest{Key: key, Time: options.Time, Version: options.Version, IsDryRun: options.IsDryRun}
	if err == nil {
		request.CauseByStuckKey, err = exportPendingChanges(ctx, c, options.Path)
	}
	if err != nil {
		return nil, err
	}
	isFileOnly := options.Version != "" || admin.IsAliasPath(options.Path)
	if !isFileOnly {
		if request.IsSubtree, err = hasAlias(ctx, c, key); err != nil {
			return nil, err
		}
	}
	// Each page reports the directories above its keys.
	report := &Report{IsDryRun: options.IsDryRun, Keys: []RestoredKey{}}
	restoredByKey := map[string]RestoredKey{}
	foundCount := 0
	for hasMore := true; hasMore; request.IsSubtree = true {
		reply, err := admin.CallGateway(ctx, c, key, restoreMethod, request)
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
		return nil, status.Errorf(status.NotFound,
			"the bucket has no such version at or below %q; see duplexfs history", options.Path)
	}
	causeByStuckKey := request.CauseByStuckKey
	if !options.IsDryRun {
		causeByStuckKey, err = c.SyncPath(ctx, options.Path, request.CauseByStuckKey)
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

// hasAlias reports whether key is a current object beside a directory. Its plain name is then that of the directory
// alone.
func hasAlias(ctx context.Context, c *admin.Client, key string) (bool, error) {
	if key == "" {
		return false, nil
	}
	if object, err := c.InspectKey(ctx, key); err != nil || object.BucketVersion == "" {
		return false, err
	}
	directory, err := c.InspectKey(ctx, key+"/")
	return err == nil && directory.State != admin.StateAbsent, err
}

// exportPendingChanges puts the content that a restore replaces into the history. It includes the
// removal of any ancestor of path.
func exportPendingChanges(
	ctx context.Context, c *admin.Client, path string,
) (causeByStuckKey map[string]string, err error) {
	for index, character := range path {
		if character != '/' {
			continue
		}
		if ancestor, err := c.InspectPath(ctx, path[:index]); err != nil {
			return nil, err
		} else if ancestor.Inode == 0 && ancestor.State != admin.StateNotImported {
			return c.SyncPath(ctx, path[:index], nil)
		}
	}
	return c.SyncPath(ctx, path, nil)
}

// Print writes r as text.
func (r *Report) Print(output io.Writer) {
	if len(r.Keys) > 0 {
		fmt.Fprintln(output, "ACTION\tVERSION OF\tSIZE\tKEY")
	}
	for _, key := range r.Keys {
		action, suffix := "revert", ""
		if key.Failure != "" {
			action, suffix = "failed", ": "+admin.QuoteText(key.Failure)
		} else if key.WasDeleted {
			action = "undelete"
		}
		fmt.Fprintf(output, "%s\t%s\t%d\t%s%s\n", action, admin.FormatTime(key.Time), key.Size,
			admin.QuoteText(key.Key), suffix)
	}
	if r.IsDryRun {
		fmt.Fprintf(output, "To restore: %d. Unchanged: %d. This is a dry run. Nothing has changed.\n",
			len(r.Keys)-r.FailureCount, r.UnchangedCount)
	} else {
		fmt.Fprintf(output, "Restored: %d. Unchanged: %d. Failed: %d.\n", len(r.Keys)-r.FailureCount, r.UnchangedCount,
			r.FailureCount)
	}
}

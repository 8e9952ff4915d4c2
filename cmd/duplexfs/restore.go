package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/restore"
	"duplexfs.dev/duplexfs/internal/platform/progress"
)

type restoreOptions struct {
	restore.Options
	timeText string
}

func init() {
	options := &restoreOptions{}
	flags := addPathCommand(rootCommand, noTimeout, options.restorePath, &cobra.Command{
		Use:   "restore PATH --at TIME",
		Short: "Bring back a file or a directory tree as it was at a time",
		Long: "Bring back a file or a directory tree from the bucket's versions, with its owners, " +
			"modes and empty directories.\n" +
			"Files that were created later stay, and content that is replaced remains in the history.",
		Example: "  duplexfs restore claims/2027 --at '2027-01-07 18:00:00' --dry-run\n  duplexfs restore " +
			"/mnt/claims/2027/scan.pdf --at 2h",
		Args: cobra.ExactArgs(1),
	}).Flags()
	flags.StringVar(&options.timeText, "at", "",
		"`time` as 2027-01-07T18:00:00Z, as '2027-01-07 18:00:00' in the local zone, or as an age such as 90m")
	flags.StringVar((*string)(&options.Version), "version", "",
		"version `id` of a file from duplexfs history, instead of --at")
	flags.BoolVar(&options.IsDryRun, "dry-run", false, "list the keys, and change nothing")
}

func parsePastTime(text string) (time.Time, error) {
	moment, err := time.Parse(time.RFC3339, text)
	if err != nil {
		moment, err = time.ParseInLocation(time.DateTime, text, time.Local)
	}
	if age, ageErr := time.ParseDuration(text); ageErr == nil {
		moment, err = time.Now().Add(-age), nil
	}
	if err != nil {
		return moment, fmt.Errorf(
			"--at is %q, expected a time such as 2027-01-07T18:00:00Z or '2027-01-07 18:00:00', or an age such as 90m", text)
	}
	if time.Until(moment) > time.Minute {
		return moment, fmt.Errorf("--at %s is in the future", moment.Format(time.RFC3339))
	}
	return moment, nil
}

func (o *restoreOptions) restorePath(ctx context.Context, call systemCall) (err error) {
	if o.timeText != "" {
		if o.Time, err = parsePastTime(o.timeText); err != nil {
			return err
		}
	}
	bar := progress.NewBar("keys", 0)
	o.Path, o.ReportProgress = call.arguments[0], func(keyCount int) { bar.Set(int64(keyCount)) }
	report, err := restore.Run(ctx, admin.NewClient(call.client.Router), o.Options)
	bar.Finish()
	if err != nil {
		return err
	}
	if err := call.printReport(report, report.Print); err != nil || report.FailureCount == 0 {
		return err
	}
	return fmt.Errorf("keys that could not be restored: %d", report.FailureCount)
}

package main

import (
	"context"
	"errors"
	"fmt"
	"path"
	"time"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/platform/progress"
)

func init() {
	var options admin.CheckOptions
	run := func(ctx context.Context, call systemCall) error { return compareSides(ctx, call, options) }
	flags := addPathCommand(rootCommand, noTimeout, run, &cobra.Command{
		Use:   "fsck [PREFIX]",
		Short: "Compare the file side with the bucket on a live cluster",
		Long: "Compare the file side with the bucket on a live cluster, and exit with status 1 if they differ.\n" +
			"If the side that is behind advances within --settle, that is a change in flight. Nothing is repaired.",
		Example: "  duplexfs fsck claims/2027 --content",
		Args:    cobra.MaximumNArgs(1),
	}).Flags()
	flags.BoolVar(&options.CompareContent, "content", false,
		"compare version ids and every byte, instead of ETags and sizes")
	flags.DurationVar(&options.SettleTime, "settle", time.Minute, "time for a change in flight to reach the other side")
}

func compareSides(ctx context.Context, call systemCall, options admin.CheckOptions) error {
	bar := progress.NewBar("files", 0)
	options.Path, options.ReportProgress = path.Join(call.arguments...), func(fileCount int) { bar.Set(int64(fileCount)) }
	report, err := admin.NewClient(call.client.Router).Check(ctx, options)
	bar.Finish()
	if err != nil {
		return err
	}
	err = call.printReport(report, report.Print)
	if err == nil && len(report.PageProblems) > 0 {
		return errors.New("evicted state is lost: put those objects back, or run duplexfs recover")
	}
	if err == nil && report.DifferenceCount == 0 && len(report.StoppedShards) > 0 {
		return fmt.Errorf("shards %v have no quorum, so their unpublished writes are unknown", report.StoppedShards)
	}
	if err != nil || report.DifferenceCount == 0 {
		return err
	}
	return fmt.Errorf("keys that differ between the file side and the bucket: %d", report.DifferenceCount)
}

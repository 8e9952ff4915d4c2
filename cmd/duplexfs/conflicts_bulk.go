package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/platform/progress"
)

type bulkResolveOptions struct {
	conflictListOptions
	keep     string
	isDryRun bool
}

func addBulkResolveCommand(group *cobra.Command) {
	options := &bulkResolveOptions{}
	flags := addPathCommand(group, noTimeout, options.resolveConflicts, &cobra.Command{
		Use:   "resolve-all PATH --keep current|copy|both",
		Short: "Resolve every conflict below a directory that has a given cause and age",
		Long: "Resolve what duplexfs conflicts list shows for the same path and flags.\n" +
			"Retained copies are deleted only under --kind retained. It can be interrupted and run again.",
		Example: "  duplexfs conflicts resolve-all claims/2027 --cause killed-writer --keep current --dry-run",
		Args:    cobra.ExactArgs(1),
	}).Flags()
	options.addFlags(flags, admin.KindConflict, 100_000)
	flags.StringVar(&options.keep, "keep", "",
		"current deletes each copy; copy renames the newest over its original; both gives each an ordinary name")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "only list the copies")
}

func (o *bulkResolveOptions) resolveConflicts(ctx context.Context, call systemCall) error {
	err := admin.ValidateSide(admin.Side(o.keep), o.filter.Kind)
	if err == nil && o.filter.Kind == "" {
		err = errors.New(`--kind is "", expected conflict or retained`)
	}
	if err != nil {
		return err
	}
	copies, err := o.fetchCopies(ctx, call, 0)
	if err != nil {
		return err
	}
	if o.isDryRun {
		return call.printReport(copies, func(output io.Writer) {
			admin.PrintConflicts(output, copies)
			fmt.Fprintf(output, "Would resolve: %d.\n", len(copies))
		})
	}
	bar := progress.NewBar("copies", int64(len(copies)))
	client := admin.NewClient(call.client.Router)
	result := client.ResolveConflicts(ctx, copies, admin.Side(o.keep), func() { bar.Add(1) })
	bar.Finish()
	err = call.printReport(result, result.Print)
	if err == nil && len(result.CauseByPath) > 0 {
		err = fmt.Errorf("%d of %d copies were not resolved", len(result.CauseByPath), len(copies))
	}
	return err
}

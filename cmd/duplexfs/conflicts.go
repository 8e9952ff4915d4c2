package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
)

func init() {
	group := newCommandGroup("conflicts", "List, show and resolve conflict copies and retained copies")
	listing := &conflictListOptions{}
	list := addPathCommand(group, operationTimeout, listing.listConflicts, &cobra.Command{
		Use:     "list [PATH]",
		Short:   "List the unresolved conflict copies and the retained copies, newest first",
		Example: "  duplexfs conflicts list claims/2027",
		Args:    cobra.MaximumNArgs(1),
	})
	listing.addFlags(addMountFallback(list, listing.listOwnConflicts).Flags(), "", 1000)
	addBulkResolveCommand(group)
	addPathCommand(group, operationTimeout, showConflict, &cobra.Command{
		Use:     "show COPY",
		Short:   "Show the cause of a conflict and the state of both files",
		Example: "  duplexfs conflicts show claims/scan.conflict-20270107T184927Z-host12-7f3a.pdf",
		Args:    cobra.ExactArgs(1),
	})
	options := &resolveOptions{}
	resolve := addPathCommand(group, operationTimeout, options.resolveConflict, &cobra.Command{
		Use:   "resolve COPY --keep current|copy|both",
		Short: "Keep either side of a conflict, or both",
		Long: "Keep either side of a conflict, or both. Discarded content remains in the bucket's version history.\n" +
			"A retained copy accepts only --keep current, which deletes it.",
		Example: "  duplexfs conflicts resolve claims/scan.conflict-20270107T184927Z-host12-7f3a.pdf --keep both " +
			"--name scan-2.pdf",
		Args: cobra.ExactArgs(1),
	})
	resolve.Flags().StringVar(&options.keep, "keep", "",
		"current deletes the copy; copy renames it over the original; both gives it an ordinary name")
	resolve.Flags().StringVar(&options.name, "name", "",
		"new name of the copy under --keep both (default: its name with .kept- for .conflict-)")
}

// listedCopiesPerFile keeps the retained copies of a lock file, which has one for each use, from hiding all others.
const listedCopiesPerFile = 3

type conflictListOptions struct {
	filter        admin.ConflictFilter
	retainedLimit int
}

func (o *conflictListOptions) addFlags(flags *pflag.FlagSet, defaultKind string, defaultLimit int) {
	flags.StringVar(&o.filter.Kind, "kind", defaultKind, "only copies of this kind: conflict or retained")
	flags.StringSliceVar(&o.filter.Causes, "cause", nil, "only copies with one of these causes")
	flags.DurationVar(&o.filter.MinAge, "older-than", 0, "only copies that were made at least this long ago")
	flags.DurationVar(&o.filter.MaxAge, "newer-than", 0, "only copies that were made at most this long ago")
	flags.IntVar(&o.retainedLimit, "retained-limit", defaultLimit,
		"most retained copies to examine, which are the first by their keys; each costs one request")
}

// fetchCopies returns the selected copies at or below the argument of call, newest first. fileLimit is that of
// admin.Client.ListAllCopies.
func (o *conflictListOptions) fetchCopies(
	ctx context.Context, call systemCall, fileLimit int,
) ([]admin.Conflict, error) {
	err := o.filter.Validate()
	if err != nil {
		return nil, err
	}
	limit := o.retainedLimit
	if o.filter.Kind == admin.KindConflict {
		limit = 0
	}
	client := admin.NewClient(call.client.Router)
	copies, isTruncated, err := client.ListAllCopies(ctx, path.Join(call.arguments...), limit, fileLimit)
	if isTruncated {
		fmt.Fprintln(os.Stderr, "More retained copies exist; name a file or a directory, or raise --retained-limit.")
	}
	return o.filter.SelectCopies(copies), err
}

func (o *conflictListOptions) listConflicts(ctx context.Context, call systemCall) error {
	fileLimit := 0
	if !call.printsJSON && len(o.filter.Causes) == 0 && o.filter.MinAge == 0 && o.filter.MaxAge == 0 {
		fileLimit = listedCopiesPerFile
	}
	conflicts, err := o.fetchCopies(ctx, call, fileLimit)
	if err != nil {
		return err
	}
	return call.printReport(conflicts, func(output io.Writer) { admin.PrintConflicts(output, conflicts) })
}

func (o *conflictListOptions) listOwnConflicts(options *toolOptions, path string) error {
	var report admin.OwnConflicts
	err := o.filter.Validate()
	if err == nil {
		err = readUserReport(path, protocol.ConflictsReport, 0, &report)
	}
	if err != nil {
		return err
	}
	if report.IsTruncated {
		fmt.Fprintln(os.Stderr, "Older conflict copies exist; name a directory.")
	}
	conflicts := o.filter.SelectCopies(report.Conflicts)
	return options.printReport(conflicts, func(output io.Writer) { admin.PrintConflicts(output, conflicts) })
}

func showConflict(ctx context.Context, call systemCall) error {
	details, err := admin.NewClient(call.client.Router).GetConflict(ctx, call.arguments[0])
	if err != nil {
		return err
	}
	return call.printReport(details, details.Print)
}

type resolveOptions struct{ keep, name string }

func (o *resolveOptions) resolveConflict(ctx context.Context, call systemCall) error {
	resolution, err := admin.NewClient(call.client.Router).ResolveConflict(ctx, call.arguments[0],
		admin.Side(o.keep), o.name)
	if err != nil {
		return err
	}
	return call.printReport(resolution, resolution.Print)
}

package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path"

	"github.com/spf13/cobra"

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
	list.Flags().IntVar(&listing.retainedLimit, "retained-limit", 1000,
		"most retained copies to list, which are the first by their keys; each costs one request")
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
		Example: "  duplexfs conflicts resolve claims/scan.conflict-20270107T184927Z-host12-7f3a.pdf --keep both --name scan-2.pdf",
		Args:    cobra.ExactArgs(1),
	})
	resolve.Flags().StringVar(&options.keep, "keep", "", "current deletes the copy; copy renames it over the original; both gives it an ordinary name")
	resolve.Flags().StringVar(&options.name, "name", "", "new name of the copy under --keep both (default: its name with .kept- for .conflict-)")
}

type conflictListOptions struct{ retainedLimit int }

func (o *conflictListOptions) listConflicts(ctx context.Context, call systemCall) error {
	client := admin.NewClient(call.client.Router)
	conflicts, isTruncated, err := client.ListAllCopies(ctx, path.Join(call.arguments...), o.retainedLimit)
	if err != nil {
		return err
	}
	if isTruncated {
		defer fmt.Fprintln(os.Stderr, "More retained copies exist; name a directory, or raise --retained-limit.")
	}
	return call.printReport(conflicts, func(output io.Writer) { admin.PrintConflicts(output, conflicts) })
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
	resolution, err := admin.NewClient(call.client.Router).ResolveConflict(ctx, call.arguments[0], admin.Side(o.keep), o.name)
	if err != nil {
		return err
	}
	return call.printReport(resolution, resolution.Print)
}

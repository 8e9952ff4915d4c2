package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
)

func init() {
	group := newCommandGroup("locks", "List and break file locks")
	addSystemCommand(group, operationTimeout, listLocks, &cobra.Command{
		Use: "list", Short: "List the held and the awaited locks, contended files first", Example: "  duplexfs locks list",
	})
	var host string
	breakLocks := func(ctx context.Context, call systemCall) error {
		broken, err := admin.NewClient(call.client.Router).BreakLocks(ctx, call.arguments[0], host)
		if err != nil {
			return err
		}
		return call.printReport(broken, broken.Print)
	}
	addPathCommand(group, operationTimeout, breakLocks, &cobra.Command{
		Use:   "break PATH",
		Short: "Free the locks on a file by fencing the hosts that hold them",
		Long: "Free the locks on a file by fencing the hosts that hold them. This takes one lease period.\n" +
			"A fenced host loses all its locks and unsaved writes, on every file, and then continues with a new lease.\n" +
			"Writes that are durable but not published become conflict copies.",
		Example: "  duplexfs locks break claims/index.db --host host12",
		Args:    cobra.ExactArgs(1),
	}).Flags().StringVar(&host, "host", "", "fence only this holder")
}

func listLocks(ctx context.Context, call systemCall) error {
	locks, err := admin.NewClient(call.client.Router).ListLocks(ctx)
	if err != nil {
		return err
	}
	return call.printReport(locks, func(output io.Writer) { admin.PrintLocks(output, locks) })
}

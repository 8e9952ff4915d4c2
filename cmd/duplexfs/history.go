package main

import (
	"context"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
)

func init() {
	var limit int
	printHistory := func(ctx context.Context, call systemCall) error {
		history, err := admin.NewClient(call.client.Router).GetHistory(ctx, call.arguments[0], limit)
		if err != nil {
			return err
		}
		return call.printReport(history, history.Print)
	}
	addPathCommand(rootCommand, operationTimeout, printHistory, &cobra.Command{
		Use:     "history PATH",
		Short:   "List the versions of a file, with their time, side and author",
		Example: "  duplexfs history /mnt/claims/2027/scan.pdf",
		Args:    cobra.ExactArgs(1),
	}).Flags().IntVar(&limit, "limit", 100, "most versions to list, newest first")
}

package main

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/api/protocol"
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
	command := addPathCommand(rootCommand, operationTimeout, printHistory, &cobra.Command{
		Use:     "history PATH",
		Short:   "List the versions of a file, with their time, side and author",
		Example: "  duplexfs history /mnt/claims/2027/scan.pdf",
		Args:    cobra.ExactArgs(1),
	})
	addMountFallback(command, func(options *toolOptions, path string) error {
		history := &admin.History{}
		err := readUserReport(path, protocol.HistoryReport, limit, history)
		if err == nil && len(history.Versions) == 0 && !history.IsTruncated {
			err = fmt.Errorf("no version of a file %q belongs to user %d", path, os.Geteuid())
		}
		if err != nil {
			return err
		}
		return options.printReport(history, history.Print)
	}).Flags().IntVar(&limit, "limit", 100, "most versions to list, newest first")
}

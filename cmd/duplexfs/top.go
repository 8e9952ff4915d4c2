package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
)

func init() {
	var limit int
	printLoad := func(ctx context.Context, call systemCall) error {
		if limit < 1 || limit > admin.MaxLoadRowCount {
			return fmt.Errorf("--limit %d is not between 1 and %d", limit, admin.MaxLoadRowCount)
		}
		load := admin.NewClient(call.client.Router).GetLoad(ctx, limit)
		return call.printReport(load, load.Print)
	}
	addSystemCommand(rootCommand, operationTimeout, requireAdminRole(printLoad), &cobra.Command{
		Use:     "top",
		Short:   "Show the busiest hosts, directories and locks of the last seconds",
		Example: "  watch duplexfs top",
	}).Flags().IntVar(&limit, "limit", 10, "rows of each table")
}

package main

import (
	"context"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
)

func init() {
	addPathCommand(rootCommand, operationTimeout, requireAdminRole(printStatus), &cobra.Command{
		Use:   "status [PATH]",
		Short: "Show the health of the cluster, or whether one file is synchronized",
		Long: "Show health, import and export lag and backlog, directory moves and stuck keys.\n" +
			"With PATH, compare that file with its object.",
		Example: "  duplexfs status --cluster /tmp/dev/cluster.json\n  duplexfs status claims/2027/scan.pdf --json",
		Args:    cobra.MaximumNArgs(1),
	})
}

func printStatus(ctx context.Context, call systemCall) error {
	client := admin.NewClient(call.client.Router)
	if len(call.arguments) == 0 {
		report := client.GetStatus(ctx)
		return call.printReport(report, report.Print)
	}
	report, err := client.InspectPath(ctx, call.arguments[0])
	if err != nil {
		return err
	}
	return call.printReport(report, report.Print)
}

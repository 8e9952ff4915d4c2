package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/platform/progress"
)

func init() {
	addSystemCommand(rootCommand, noTimeout, requireAdminRole(drainExports), &cobra.Command{
		Use:   "drain",
		Short: "Wait until the bucket has every saved change, before a planned shutdown",
		Long: "Wait until the bucket has every saved change. Stop the writers first: their new saves delay it.\n" +
			"It fails if a key cannot be exported, or if a file has durable writes that its host does not publish.\n" +
			"To empty one gateway, use duplexfs node drain.",
		Example: "  duplexfs drain --timeout 30m",
	})
}

func drainExports(ctx context.Context, call systemCall) error {
	bar := progress.NewBar("keys to export", 0)
	report, err := admin.NewClient(call.client.Router).Drain(ctx, func(keyCount uint64) { bar.Set(int64(keyCount)) })
	bar.Finish()
	if err != nil {
		return err
	}
	return call.printReport(report, func(output io.Writer) {
		fmt.Fprintf(output, "The bucket has every saved change. Hosts that are still mounted: %d.\n", report.HostCount)
	})
}

package main

import (
	"context"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/testing/bench/claims"
	"duplexfs.dev/duplexfs/internal/testing/bench/scenario"
)

func init() {
	var threadCount, directoryCount, coreCount int
	command := &cobra.Command{
		Use:     "flood",
		Short:   "Run the claims workload while one other host creates files as fast as it can",
		Example: "  duplexfs bench flood --hosts 40 --sparse --load 0.05",
	}
	addClaimsBenchmark(command, func(ctx context.Context, config claims.Config) (any, error) {
		return scenario.RunFlood(ctx, config, threadCount, directoryCount, coreCount)
	})
	command.Flags().IntVar(&threadCount, "threads", 256, "number of threads that create files")
	command.Flags().IntVar(&directoryCount, "directories", 256, "number of directories that receive the files")
	addGatewayCoresFlag(command, &coreCount)
}

func init() {
	var coreCount int
	command := &cobra.Command{
		Use:     "overload",
		Short:   "Run more of the claims workload than the gateways can serve, and record goodput and memory",
		Example: "  duplexfs bench overload --hosts 40 --stores 1 --sparse --gateway-cores 1 --load 0.1 --duration 5m",
	}
	addClaimsBenchmark(command, func(ctx context.Context, config claims.Config) (any, error) {
		config.DropsLateActions = true
		return scenario.RunOverload(ctx, config, coreCount)
	})
	addGatewayCoresFlag(command, &coreCount)
}

func addGatewayCoresFlag(command *cobra.Command, coreCount *int) {
	command.Flags().IntVar(coreCount, "gateway-cores", 0, "number of cores that all gateways share during the load (default: no limit)")
}

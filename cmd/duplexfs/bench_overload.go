package main

import (
	"cmp"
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
	var coreCount, inProcessHostCount int
	var fileFactor, objectFactor float64
	command := &cobra.Command{
		Use:   "overload",
		Short: "Run more of the claims workload than the gateways can serve, and record goodput and memory",
		Example: `  duplexfs bench overload --hosts 40 --stores 1 --sparse --gateway-cores 1 --load 0.1 --duration 5m
  duplexfs bench overload --in-process-hosts 100 --stores 1 --sparse --gateway-cores 1 --load 0.03 --surge 8`,
	}
	target := addClaimsBenchmark(command, func(ctx context.Context, config claims.Config) (any, error) {
		config.DropsLateActions, config.InProcessHostCount = true, inProcessHostCount
		if fileFactor == 0 && objectFactor == 0 {
			return scenario.RunOverload(ctx, config, coreCount)
		}
		return scenario.RunSurge(ctx, config, coreCount, cmp.Or(fileFactor, 1), cmp.Or(objectFactor, fileFactor))
	})
	addGatewayCoresFlag(command, &coreCount)
	addInProcessHostsFlag(command, target, &inProcessHostCount)
	command.Flags().Float64Var(&fileFactor, "surge", 0,
		"multiply the load by this factor from a sixth to two thirds of the run, and measure the recovery")
	command.Flags().Float64Var(&objectFactor, "object-surge", 0, "another factor for PUTs and GETs (default --surge)")
}

func addGatewayCoresFlag(command *cobra.Command, coreCount *int) {
	command.Flags().IntVar(coreCount, "gateway-cores", 0,
		"number of cores that all gateways share during the load (default: no limit)")
	for _, pinningFlag := range []string{"pin-hosts", "pinned-cores", "isolate-hosts"} {
		command.MarkFlagsMutuallyExclusive("gateway-cores", pinningFlag)
	}
}

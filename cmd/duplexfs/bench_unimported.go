package main

import (
	"context"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/testing/bench/scenario"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

const userObjectCount = 2_000_000_000

func init() {
	var readCount int
	command := &cobra.Command{
		Use:     "cold-read",
		Short:   "Read documents in claims that no host has used",
		Example: "  duplexfs bench cold-read --store-profile s3",
	}
	addBenchmark(command, 2, userObjectCount, func(ctx context.Context, info *devcluster.Info) (any, error) {
		return scenario.RunColdReads(ctx, info, readCount)
	})
	command.Flags().IntVar(&readCount, "reads", 200, "number of claims")
}

func init() {
	var config scenario.LargeDirectoryConfig
	var target *benchTarget
	command := &cobra.Command{
		Use:   "large-directory",
		Short: "List or rename a directory that is not imported, and has one entry for each 1,600 objects of the bucket",
		Example: `  duplexfs bench large-directory --kill-gateways
  duplexfs bench large-directory --rename --seed-objects 200000000`,
	}
	target = addBenchmark(command, 2, userObjectCount, func(ctx context.Context, info *devcluster.Info) (any, error) {
		config.Cluster = target.temporary
		return scenario.RunLargeDirectory(ctx, info, config)
	})
	command.Flags().BoolVar(&config.Renames, "rename", false, "rename the directory first")
	command.Flags().BoolVar(&config.KillsGateway, "kill-gateways", false, "kill and restart each gateway in turn")
}

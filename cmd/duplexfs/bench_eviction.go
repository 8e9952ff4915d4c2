package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/platform/config"
	"duplexfs.dev/duplexfs/internal/testing/bench/scenario"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func init() {
	var multiple int
	var stateLimit int64
	command := &cobra.Command{
		Use:     "eviction",
		Short:   "Use many times the state that the gateways may keep, and check its size and every file",
		Example: "  duplexfs bench eviction --state-limit 64MiB --multiple 10",
	}
	target := addBenchmark(command, 4, 100_000_000, func(ctx context.Context, info *devcluster.Info) (any, error) {
		return scenario.RunEviction(ctx, info, multiple)
	})
	command.PreRun = func(*cobra.Command, []string) {
		target.config.GatewayArgs = append(target.config.GatewayArgs, fmt.Sprintf("--state-limit=%d", stateLimit))
	}
	config.BytesVar(command.Flags(), &stateLimit, "state-limit", 64<<20, "that setting of the temporary cluster")
	command.MarkFlagsMutuallyExclusive("cluster", "state-limit")
	command.Flags().IntVar(&multiple, "multiple", 10, "size of the used state, as a multiple of its limit")
}

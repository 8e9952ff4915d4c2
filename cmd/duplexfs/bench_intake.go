package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/testing/bench/scenario"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func init() {
	var config scenario.IntakeConfig
	var startAt int64
	command := &cobra.Command{
		Use:     "intake",
		Short:   "PUT new keys into one directory while all hosts list it and claim its files by rename",
		Example: "  duplexfs bench intake --hosts 400 --rate 15000 --duration 1m",
	}
	addBenchmark(command, 40, 0, func(ctx context.Context, info *devcluster.Info) (any, error) {
		if startAt != 0 {
			config.StartTime = time.Unix(startAt, 0)
		}
		return scenario.RunIntake(ctx, info, config)
	})
	flags := command.Flags()
	flags.IntVar(&config.PutRate, "rate", 1500, "PUTs per second of all generators")
	flags.DurationVar(&config.Duration, "duration", 30*time.Second, "length of the load")
	flags.DurationVar(&config.ListInterval, "interval", time.Second, "minimum time between two listings of one host")
	flags.IntVar(&config.GeneratorCount, "generators", 1,
		"number of processes that share the load, each with equally many mounts")
	flags.IntVar(&config.GeneratorIndex, "generator-index", 0,
		"index of this process among --generators; process 0 reports the whole run")
	flags.Int64Var(&startAt, "start-at", 0,
		"Unix time in seconds at which the load starts (default: after the preparation)")
}

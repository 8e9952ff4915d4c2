package main

import (
	"context"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/testing/bench/store"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func init() {
	var config store.Config
	command := &cobra.Command{
		Use:     "store",
		Short:   "Measure each kind of S3 request on the store, without the mounts",
		Example: "  duplexfs bench store --rate 15000",
	}
	var target *benchTarget
	target = addBenchmark(command, 0, 0, func(ctx context.Context, info *devcluster.Info) (any, error) {
		config.SizeDivisor = target.layer.SizeDivisor
		return store.Run(ctx, info, config)
	})
	flags := command.Flags()
	flags.IntVar(&config.ObjectCount, "objects", 60_000, "number of small objects, a multiple of 1,000")
	flags.IntVar(&config.Rate, "rate", 0, "requests per second for small objects (default: unlimited)")
	flags.BoolVar(&config.IsFlat, "flat", false, "put all small objects into one directory")
	flags.IntVar(&config.LargeSizeMiB, "large-mib", 512, "size of the large object in MiB, a multiple of 16")
}

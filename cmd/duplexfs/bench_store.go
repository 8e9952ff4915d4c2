package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/testing/bench/store"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func init() {
	var config store.Config
	var mixLoad float64
	var mixDuration time.Duration
	command := &cobra.Command{
		Use:     "store",
		Short:   "Measure each kind of S3 request on the store, without the mounts",
		Example: "  duplexfs bench store --rate 15000\n  duplexfs bench store --seed-objects 1000000 --mix-load 0.5",
	}
	var target *benchTarget
	target = addBenchmark(command, 0, 0, func(ctx context.Context, info *devcluster.Info) (any, error) {
		if mixLoad > 0 {
			if target.temporary != nil {
				for _, gateway := range target.temporary.Gateways {
					gateway.Kill() // A gateway would consume the events.
				}
			}
			return store.RunMix(ctx, info, mixLoad, mixDuration)
		}
		config.SizeDivisor = target.layer.SizeDivisor
		return store.Run(ctx, info, config)
	})
	flags := command.Flags()
	flags.IntVar(&config.ObjectCount, "objects", 60_000, "number of small objects, a multiple of 1,000")
	flags.IntVar(&config.Rate, "rate", 0, "requests per second for small objects (default: unlimited)")
	flags.BoolVar(&config.IsFlat, "flat", false, "put all small objects into one directory")
	flags.IntVar(&config.LargeSizeMiB, "large-mib", 512, "size of the large object in MiB, a multiple of 16")
	flags.Float64Var(&mixLoad, "mix-load", 0, "instead send all kinds at once, at this multiple of the claims peak")
	flags.DurationVar(&mixDuration, "mix-duration", 30*time.Second, "length of the run with --mix-load")
}

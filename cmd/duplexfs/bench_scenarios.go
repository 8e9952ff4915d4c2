package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/testing/bench/claims"
	"duplexfs.dev/duplexfs/internal/testing/bench/scenario"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func init() {
	var config scenario.RenameConfig
	command := &cobra.Command{
		Use:     "rename",
		Short:   "Rename a huge directory while both sides keep writing to it",
		Example: "  duplexfs bench rename --files 3000000 --flat --kill-gateway --rename-again",
	}
	addBenchmark(command, 8, 0, func(ctx context.Context, info *devcluster.Info) (any, error) {
		return scenario.RunRename(ctx, info, config)
	})
	flags := command.Flags()
	flags.IntVar(&config.FileCount, "files", 3_000_000, "number of files")
	flags.BoolVar(&config.IsFlat, "flat", false,
		"put all files into one directory instead of ten into each claim directory")
	flags.IntVar(&config.WriteRate, "write-rate", 1000,
		"API overwrites, additions and deletes per second under the old prefix")
	flags.Float64Var(&config.PrefixWriteRate, "prefix-write-rate", 0,
		"writes per second beyond which the store answers SlowDown; Amazon S3 starts at 3500; 0 is unlimited")
	flags.StringVar(&config.ProfileDirectory, "profile-dir", "",
		"write profiles and metrics of the first 10 s of the move to this `directory`")
	flags.BoolVar(&config.KillGateway, "kill-gateway", false, "kill a gateway during the move")
	flags.BoolVar(&config.RenameAgain, "rename-again", false,
		"rename the directory a second time during the move, and back")
}

func init() {
	var duration time.Duration
	command := &cobra.Command{
		Use:     "pause",
		Short:   "Pause lock holders and exporting gateways, and check that their late writes have no effect",
		Example: "  duplexfs bench pause --duration 30s",
	}
	addBenchmark(command, 2, 0, func(ctx context.Context, info *devcluster.Info) (any, error) {
		return scenario.RunPauses(ctx, info, duration)
	})
	command.Flags().DurationVar(&duration, "duration", 30*time.Second, "length of each of the four pauses")
}

func init() {
	var maxDelay, outage time.Duration
	command := &cobra.Command{
		Use:   "bad-feed",
		Short: "Run the claims workload with late, duplicated, reordered and lost events",
		Example: `  duplexfs bench bad-feed --load 0.1 --object-load 1 --duration 10m
  duplexfs bench bad-feed --duration 10m --outage 5m`,
	}
	addClaimsBenchmark(command, func(ctx context.Context, config claims.Config) (any, error) {
		return scenario.RunBadFeed(ctx, config, maxDelay, outage)
	})
	command.Flags().DurationVar(&maxDelay, "max-delay", 20*time.Second, "maximum delay of an event")
	command.Flags().DurationVar(&outage, "outage", 0, "deliver no events for this long at the start of the load")
}

func init() {
	var failover scenario.Failover
	var target *benchTarget
	command := &cobra.Command{
		Use:     "failover",
		Short:   "Kill or pause gateways during the claims workload",
		Example: "  duplexfs bench failover --load 0.1 --duration 1m --kill-store",
	}
	target = addClaimsBenchmark(command, func(ctx context.Context, config claims.Config) (any, error) {
		failover.Cluster = target.temporary
		return scenario.RunFailover(ctx, config, failover)
	})
	command.Flags().StringVar(&failover.Fault, "fault", "kill",
		"kill or pause (one gateway), stutter (it stops for 400 ms in every 800), delay (its link gets 100 ms and 2% loss; "+
			"needs --round-trip) or outage (all are down for 3 s)")
	command.Flags().BoolVar(&failover.KillStore, "kill-store", false, "kill a store node at the same time")
}

func init() {
	var kind string
	var interval time.Duration
	command := &cobra.Command{
		Use:     "hot-spot",
		Short:   "Run the claims workload while all hosts or services use one document, lock or directory",
		Example: "  duplexfs bench hot-spot --kind lock --hosts 400",
	}
	addClaimsBenchmark(command, func(ctx context.Context, config claims.Config) (any, error) {
		return scenario.RunHotSpot(ctx, config, kind, interval)
	})
	command.Flags().StringVar(&kind, "kind", "document",
		"document (read by all hosts), lock (edited by all hosts) or directory (takes all new keys)")
	command.Flags().DurationVar(&interval, "interval", 50*time.Millisecond,
		"minimum time between two uses of the document or lock by one host")
}

func init() {
	var fileCount int
	command := &cobra.Command{
		Use:     "import-backlog",
		Short:   "Time the import of changes that queued up while the feed was stalled",
		Example: "  duplexfs bench import-backlog --files 500000",
	}
	addBenchmark(command, 8, 0, func(ctx context.Context, info *devcluster.Info) (any, error) {
		return scenario.RunImportBacklog(ctx, info, fileCount)
	})
	command.Flags().IntVar(&fileCount, "files", 500_000, "number of changed keys, a multiple of 100")
}

func init() {
	var fileCount int
	command := &cobra.Command{
		Use:     "export",
		Short:   "Time saves of 1 KiB files until all are in the bucket",
		Example: "  duplexfs bench export --files 200000",
	}
	addBenchmark(command, 16, 0, func(ctx context.Context, info *devcluster.Info) (any, error) {
		return scenario.RunExport(ctx, info, fileCount)
	})
	command.Flags().IntVar(&fileCount, "files", 200_000, "number of files, a multiple of 100")
}

func init() {
	var sizesMiB []uint
	command := &cobra.Command{
		Use:     "small-edit",
		Short:   "Measure the save and the export of a 4 KiB change to large files",
		Example: "  duplexfs bench small-edit --sizes-mib 64,4096",
	}
	addBenchmark(command, 2, 0, func(ctx context.Context, info *devcluster.Info) (any, error) {
		return scenario.RunSmallEdit(ctx, info, sizesMiB)
	})
	command.Flags().UintSliceVar(&sizesMiB, "sizes-mib", []uint{64, 4096}, "sizes of the files in MiB")
}

func init() {
	var duration time.Duration
	command := &cobra.Command{
		Use:     "idle",
		Short:   "Measure the CPU and memory of a cluster without load",
		Example: "  duplexfs bench idle --gateways 100 --hosts 400",
	}
	addBenchmark(command, 8, 0, func(ctx context.Context, info *devcluster.Info) (any, error) {
		return scenario.RunIdle(ctx, info, duration)
	})
	command.Flags().DurationVar(&duration, "duration", 30*time.Second, "length of the measurement")
}

func init() {
	command := &cobra.Command{
		Use:     "memory",
		Short:   "Import many entries, and measure a gateway's memory and restart time",
		Example: "  duplexfs bench memory --seed-objects 50000000",
	}
	var target *benchTarget
	target = addBenchmark(command, 2, 5_000_000, func(ctx context.Context, _ *devcluster.Info) (any, error) {
		if target.temporary == nil {
			return nil, errors.New("this benchmark restarts a gateway, so it cannot use --cluster")
		}
		return scenario.RunMemory(ctx, target.temporary)
	})
}

func init() {
	command := &cobra.Command{
		Use:     "round-trips",
		Short:   "Count the sequential round trips of each action of the claims workload",
		Example: "  duplexfs bench round-trips",
	}
	target := addBenchmark(command, 8, 0, func(ctx context.Context, info *devcluster.Info) (any, error) {
		return scenario.RunRoundTrips(ctx, info)
	})
	// A long round trip keeps the processing time out of the counts.
	target.config.RoundTrip = 20 * time.Millisecond
	command.Flags().Lookup("round-trip").DefValue = target.config.RoundTrip.String()
}

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/testing/bench/claims"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

const defaultClaimsDocuments = 1_000_000

// addClaimsBenchmark registers a benchmark that runs the claims workload, by default at load 0.1.
func addClaimsBenchmark(
	command *cobra.Command, run func(context.Context, claims.Config) (report any, err error),
) *benchTarget {
	config := claims.Config{IntakeShare: 0.1, OwnsProcess: true}
	var startAt int64
	var target *benchTarget
	target = addBenchmark(command, 8, defaultClaimsDocuments,
		func(ctx context.Context, info *devcluster.Info) (any, error) {
			config.Cluster, config.SizeDivisor = info, target.layer.SizeDivisor
			if !command.Flags().Changed("object-load") {
				config.ObjectLoad = config.FileLoad
			}
			if !command.Flags().Changed("size-divisor") {
				config.SizeDivisor = cmp.Or(info.BaseLayer.SizeDivisor, config.SizeDivisor)
			}
			// Pinning saves a third of the CPU time of mounts and generator, but one core could not carry a busy mount.
			// See journal/decisions/pinned-hosts.md.
			if !command.Flags().Changed("pin-hosts") {
				hasManyMounts := len(info.Mounts) > 2*runtime.NumCPU()
				config.PinsHosts = hasManyMounts || config.PinnedCoreCount > 0 || config.IsolatesHosts
			}
			if !command.Flags().Changed("isolate-hosts") {
				config.IsolatesHosts = config.PinsHosts
			}
			if startAt != 0 {
				config.StartTime = time.Unix(startAt, 0)
			}
			return run(ctx, config)
		})
	target.config.Env = append(target.config.Env, "DUPLEXFS_STORE_SHARED_DISK=true")
	flags := command.Flags()
	flags.Float64Var(&config.FileLoad, "load", 0.1, "multiple of the peak: 1 is 60,000 file operations/s and 15,000 PUT/s")
	flags.Float64Var(&config.ObjectLoad, "object-load", 0, "a different multiple for PUTs and GETs (default --load)")
	flags.StringToIntVar(&config.ActionRates, "action-rates", nil,
		"instead of the mix, run NAME=RATE actions per second; names: "+strings.Join(claims.ListActionNames(), ", "))
	command.MarkFlagsMutuallyExclusive("action-rates", "load")
	command.MarkFlagsMutuallyExclusive("action-rates", "object-load")
	flags.StringVar(&config.ProfileDirectory, "profile-dir", "",
		"write CPU profiles, allocation profiles and metrics of the load to this `directory`")
	flags.DurationVar(&config.Duration, "duration", 30*time.Second, "length of the measured load")
	flags.Uint64Var(&config.Seed, "seed", 0, "seed of the schedule (default random)")
	flags.IntVar(&config.DocumentCount, "documents", defaultClaimsDocuments,
		"number of documents that the load draws from")
	flags.IntVar(&config.DocumentSetCount, "document-sets", 1,
		"divide the documents and the load into this many sets, each with its own popularity ranking")
	flags.BoolVar(&config.HasUniformKeys, "uniform-keys", false, "draw documents uniformly instead of by Zipf")
	flags.BoolVar(&config.HasHostAffinity, "host-affinity", false, "keep each host in one claim for about 30 actions")
	flags.BoolVar(&config.PinsHosts, "pin-hosts", false,
		"run each mount, and the calls of its host, on one core (default true with over 2 mounts per core)")
	flags.IntVar(&config.PinnedCoreCount, "pinned-cores", 0, "number of cores that pinned hosts share (default half)")
	flags.BoolVar(&config.IsolatesHosts, "isolate-hosts", false,
		"keep all other processes off the cores of pinned hosts (default true if they are pinned)")
	flags.BoolVar(&config.Sparse, "sparse", false,
		"prepare only the documents that the schedule uses; implied without enough --seed-objects")
	flags.BoolVar(&config.SkipPreparation, "skip-preparation", false,
		"do not list the directories first, because an earlier run has")
	flags.IntVar(&config.GeneratorCount, "generators", 1,
		"number of processes that share the load, each with its own mounts")
	flags.IntVar(&config.GeneratorIndex, "generator-index", 0, "index of this process among --generators, from 0")
	flags.Int64Var(&startAt, "start-at", 0,
		"Unix time in seconds at which the load starts (default: after the preparation)")
	return target
}

func init() {
	var resultsPath string
	command := &cobra.Command{
		Use:   "claims",
		Short: "Run the claims workload on the mounts and the bucket",
		Example: `  duplexfs bench claims --cluster duplexfs-dev/cluster.json --load 0.1 --duration 30s
  duplexfs bench claims --hosts 400 --load 0.5 --duration 1m`,
	}
	var inProcessHostCount int
	target := addClaimsBenchmark(command, func(ctx context.Context, config claims.Config) (any, error) {
		config.InProcessHostCount = inProcessHostCount
		if inProcessHostCount != 0 && !command.Flags().Changed("pin-hosts") {
			config.PinsHosts, config.IsolatesHosts = false, false
		}
		results, err := claims.Run(ctx, config)
		if err != nil {
			return nil, err
		}
		if resultsPath == "" {
			return results.BuildReport(), nil
		}
		encoded, err := json.Marshal(results)
		if err != nil {
			return nil, err
		}
		return results.BuildReport(), os.WriteFile(resultsPath, encoded, 0o644)
	})
	addInProcessHostsFlag(command, target, &inProcessHostCount)
	command.Flags().StringVar(&resultsPath, "results", "",
		"also write the histograms and the timeline to this `file`, for bench merge")

	benchCommand.AddCommand(&cobra.Command{
		Use:     "merge FILE...",
		Short:   "Combine the --results files of all generators of one claims run",
		Example: "  duplexfs bench merge generator-0.json generator-1.json",
		Args:    cobra.MinimumNArgs(1),
		RunE:    mergeClaimsResults,
	})
}

func mergeClaimsResults(command *cobra.Command, paths []string) error {
	var parts []*claims.Results
	for _, path := range paths {
		encoded, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		part := &claims.Results{}
		if err := json.Unmarshal(encoded, part); err != nil {
			return fmt.Errorf("parse %s: %w", path, err)
		}
		parts = append(parts, part)
	}
	total, err := claims.MergeResults(parts)
	if err != nil {
		return err
	}
	return printBenchReport(command.OutOrStdout(), total.BuildReport())
}

// addInProcessHostsFlag suits a benchmark of target whose only use of the mounts is the claims workload.
func addInProcessHostsFlag(command *cobra.Command, target *benchTarget, hostCount *int) {
	command.Flags().IntVar(hostCount, "in-process-hosts", 0,
		"bypass FUSE: instead of mounts, run this many hosts inside the generator")
	command.MarkFlagsMutuallyExclusive("hosts", "in-process-hosts")
	command.PreRun = func(*cobra.Command, []string) {
		if *hostCount != 0 {
			target.config.Hosts = 0
		}
	}
}

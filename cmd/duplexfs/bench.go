package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

var benchCommand = &cobra.Command{
	Use:   "bench",
	Short: "Measure a cluster and check every answer",
	Long: `Each benchmark runs on the cluster that --cluster describes or, without that flag, on a temporary
local cluster. It prints its figures as JSON on the last line, and exits with status 1 after a wrong
answer or a failed operation. Benchmarks write to the bucket, so do not use one that holds real data.`,
	Example: "  duplexfs bench claims --cluster duplexfs-dev/cluster.json --load 0.1 --duration 30s",
}

var benchPrintsOnlyJSON = benchCommand.PersistentFlags().Bool("json", false, "print only the last line")

func init() { rootCommand.AddCommand(benchCommand) }

// benchTarget selects the cluster of a benchmark.
type benchTarget struct {
	devClusterFlags
	infoPath string
	// temporary is the running cluster, if the benchmark started it.
	temporary *devcluster.Cluster
}

type benchFunction func(ctx context.Context, info *devcluster.Info) (report any, err error)

// addBenchmark registers command. Its temporary cluster has defaultHosts mounts and defaultSeedObjects documents.
func addBenchmark(command *cobra.Command, defaultHosts, defaultSeedObjects int, run benchFunction) *benchTarget {
	target := &benchTarget{}
	target.addFlags(command.Flags(), defaultHosts, defaultSeedObjects)
	command.Flags().StringVar(&target.infoPath, "cluster", "",
		"cluster.json of a running cluster (default: start a temporary one)")
	command.Flags().StringVar(&target.config.Directory, "dir", "",
		"keep the temporary cluster's data and logs in this directory")
	for _, name := range []string{
		"dir", "gateways", "stores", "hosts", "store-profile", "round-trip", "seed-objects", "pprof", "gateway-arg",
		"store-arg", "mount-arg",
	} {
		command.MarkFlagsMutuallyExclusive("cluster", name)
	}
	command.MarkFlagsMutuallyExclusive("cluster", "product-binary")
	if command.Args == nil {
		command.Args = cobra.NoArgs
	}
	command.RunE = func(command *cobra.Command, mountPaths []string) error {
		report, err := target.runBenchmark(command.Context(), mountPaths, run)
		if err != nil {
			return err
		}
		return printBenchReport(command.OutOrStdout(), report)
	}
	benchCommand.AddCommand(command)
	return target
}

func (t *benchTarget) runBenchmark(
	ctx context.Context, mountPaths []string, run benchFunction,
) (report any, err error) {
	info := &devcluster.Info{}
	if t.infoPath != "" {
		if info, err = devcluster.ReadInfo(t.infoPath); err != nil {
			return nil, err
		}
	}
	for _, path := range mountPaths {
		info.Mounts = append(info.Mounts, devcluster.MountInfo{Path: path})
	}
	if t.infoPath != "" || len(mountPaths) > 0 {
		return run(ctx, info)
	}
	err = devcluster.WithCluster(ctx, t.buildConfig(), func(cluster *devcluster.Cluster) (err error) {
		t.temporary = cluster
		report, err = run(ctx, &cluster.Info)
		return err
	})
	return report, err
}

// printBenchReport returns the problems that report has recorded as an error.
func printBenchReport(output io.Writer, report any) error {
	encoded, err := json.Marshal(report)
	if err != nil {
		return err
	}
	if !*benchPrintsOnlyJSON {
		fmt.Fprintln(output, bench.FormatReport(encoded))
	}
	fmt.Fprintf(output, "%s\n", encoded)
	if problems, ok := report.(interface{ Err() error }); ok {
		return problems.Err()
	}
	return nil
}

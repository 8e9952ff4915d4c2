package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/platform/progress"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/verify"
	"duplexfs.dev/duplexfs/internal/testing/verify/check"
	"duplexfs.dev/duplexfs/internal/testing/verify/faults"
	"duplexfs.dev/duplexfs/internal/testing/verify/testbuild"
	"duplexfs.dev/duplexfs/internal/testing/verify/workload"
)

type verifyOptions struct {
	verify.Config
	clusterPath           string
	faultPatterns         []string
	runCount, parallelism int
	isJSON, addsNFSHosts  bool
}

func init() {
	options := verifyOptions{Config: verify.Config{HasVariants: true}}
	command := &cobra.Command{
		Use:   "verify",
		Short: "Check the promises P1 to P7 under load and faults",
		Long: `Runs clients on real mounts and on the S3 API, injects faults from a seed, and checks the
recorded history against each promise. Each run starts its own local cluster. With --cluster it
uses an existing one and injects nothing. The exit status is 1 if any run fails.

Faults:
  ` + strings.Join(faults.ListNames(), "\n  "),
		Example: `  duplexfs verify --seed 7
  duplexfs verify --runs 200 --parallel 4 --json
  duplexfs verify --gateways 5 --faults gateway-destroy --require-no-errors
  duplexfs verify --cluster /tmp/dev/cluster.json --duration 5m`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.IsIdleTimeSet = command.Flags().Changed("idle-time")
			return runVerify(command.Context(), &options)
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the first run")
	flags.IntVar(&options.runCount, "runs", 1, "number of runs, with consecutive seeds")
	flags.IntVar(&options.parallelism, "parallel", 1, "number of runs at a time")
	flags.DurationVar(&options.Duration, "duration", time.Minute, "time under load and faults in each run")
	flags.DurationVar(&options.ThinkTime, "think-time", 40*time.Millisecond,
		"mean delay of each client between its actions")
	flags.DurationVar(&options.ConvergenceTimeout, "convergence-timeout", check.ConvergenceLimit,
		"time that both sides have to converge after the load")
	flags.StringSliceVar(&options.Workloads, "workloads", workload.ListDefaultNames(),
		"workloads to run; large-tree and race-variants run only if named")
	flags.BoolVar(&options.addsNFSHosts, "nfs", false, "add the workload nfs: three NFS hosts for each mount")
	flags.DurationVar(&options.IdleTime, "idle-time", 0,
		"time after the load for which some handles stay open and unused (default: 0s or 5m, by seed)")
	flags.BoolVar(&options.RequireNoErrors, "require-no-errors", false, "treat each failed file operation as a violation")
	flags.BoolVar(&options.IsStrict, "strict", false,
		"use mounts with --consistency=strict, and check P4 across both sides")
	flags.StringVar(&options.OutputDirectory, "dir", os.TempDir(),
		"directory for clusters, and for the history and logs of failed runs")
	flags.BoolVar(&options.isJSON, "json", false, "print one JSON line per run, and the totals on the last line")
	flags.StringVar(&options.clusterPath, "cluster", "",
		"cluster.json of an existing cluster whose mounts are on this machine")
	flags.StringSliceVar(&options.faultPatterns, "faults", []string{"*", "host-takeover", "host-takeover-kill"},
		"names or glob patterns of the faults to inject, or none")
	flags.DurationVar(&options.FaultInterval, "fault-interval", 10*time.Second,
		"mean time between two faults of one domain")
	flags.IntVar(&options.Cluster.Gateways, "gateways", 0, "number of gateways (default: 3, 5, 7 or 9, by seed)")
	flags.StringVar(&options.Cluster.Binary, "binary", "",
		"duplexfs executable of the cluster, to check another version (default: this one)")
	flags.StringVar(&options.UpgradeBinary, "upgrade-binary", "",
		"duplexfs executable to which the cluster is upgraded under load, with a rollback on the way")
	flags.DurationVar(&options.Cluster.RoundTrip, "round-trip", 0,
		"delay of each round trip between a mount and a gateway, and between gateways")
	flags.IntVar(&options.Cluster.Stores, "stores", 3, "number of store nodes")
	flags.IntVar(&options.Cluster.Hosts, "hosts", 3, "number of mounts")
	flags.StringArrayVar(&options.Cluster.GatewayArgs, "gateway-arg", nil, "extra argument for each gateway (repeatable)")
	flags.StringArrayVar(&options.Cluster.MountArgs, "mount-arg", nil, "extra argument for each mount (repeatable)")
	for _, name := range []string{
		"binary", "upgrade-binary", "round-trip", "gateway-arg", "mount-arg", "faults", "fault-interval", "gateways",
		"stores", "hosts",
	} {
		command.MarkFlagsMutuallyExclusive("cluster", name)
	}
	command.AddCommand(&cobra.Command{
		Use:   "build OUTPUT",
		Short: "Build, in a source checkout, the test executable that clock jumps and negative controls need",
		Example: "  go run ./cmd/duplexfs verify build duplexfs-test\n  DUPLEXFS_FAILPOINT=fencing ./duplexfs-test verify " +
			"--faults host-pause-lock-holder",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			return testbuild.BuildPackage(command.Context(), "duplexfs.dev/duplexfs/cmd/duplexfs", args[0])
		},
	})
	command.AddCommand(&cobra.Command{
		Use:   "build-next OUTPUT",
		Short: "Build, in a source checkout, an executable with the next cluster version and changed records",
		Example: "  go run ./cmd/duplexfs verify build-next duplexfs-next\n  duplexfs verify --upgrade-binary " +
			"./duplexfs-next",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			return testbuild.BuildNextVersion(command.Context(), args[0])
		},
	})
	rootCommand.AddCommand(command)
}

func runVerify(ctx context.Context, options *verifyOptions) (err error) {
	if options.runCount < 1 || options.parallelism < 1 || options.Duration <= 0 || options.FaultInterval <= 0 ||
		options.ThinkTime < 0 {
		return fmt.Errorf("--runs %d, --parallel %d, --duration %s and --fault-interval %s must be positive, "+
			"and --think-time %s must not be negative",
			options.runCount, options.parallelism, options.Duration, options.FaultInterval, options.ThinkTime)
	}
	if options.addsNFSHosts && !slices.Contains(options.Workloads, workload.NFSName) {
		options.Workloads = append(options.Workloads, workload.NFSName)
	}
	if options.IsStrict && slices.Contains(options.Workloads, workload.NFSName) {
		return errors.New("--strict excludes the workload nfs, because NFS has no strict consistency")
	}
	for _, name := range options.Workloads {
		if !slices.Contains(workload.ListNames(), name) {
			return fmt.Errorf("workload %q is none of: %s", name, strings.Join(workload.ListNames(), ", "))
		}
	}
	if options.Faults, err = faults.SelectKinds(options.faultPatterns); err != nil {
		return err
	}
	if options.clusterPath != "" {
		if options.Existing, err = devcluster.ReadInfo(options.clusterPath); err != nil {
			return err
		}
	}
	printResult := func(result interface{ WriteText(io.Writer) }) {
		if options.isJSON {
			_ = json.NewEncoder(os.Stdout).Encode(result)
		} else {
			result.WriteText(os.Stdout)
		}
	}
	bar := progress.NewBar("verify", int64(options.runCount))
	summary := verify.RunCampaign(ctx, options.Config, options.runCount, options.parallelism, func(report *verify.Report) {
		printResult(report)
		bar.Add(1)
	})
	bar.Finish()
	printResult(summary)
	if len(summary.FailedSeeds) > 0 {
		return fmt.Errorf("seeds %v failed", summary.FailedSeeds)
	}
	return ctx.Err()
}

package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/bench/claims"
	"duplexfs.dev/duplexfs/internal/testing/verify/faults"
	"duplexfs.dev/duplexfs/internal/testing/verify/soak"
)

func init() {
	var config soak.Config
	var faultPatterns []string
	var target *benchTarget
	command := &cobra.Command{
		Use:     "soak",
		Short:   "Run the claims workload under random faults, and check that no resource grows",
		Example: "  duplexfs bench soak --load 0.05 --duration 1h",
	}
	config.CompareSides = func(ctx context.Context) (*admin.CheckReport, error) {
		options := toolOptions{
			gateways: config.Claims.Cluster.GetGatewayAddresses(), tlsDirectory: config.Claims.Cluster.AdminTLSDirectory,
		}
		router, err := options.connectRouter(ctx)
		if err != nil {
			return nil, err
		}
		defer router.Close()
		return admin.NewClient(router).Check(ctx, admin.CheckOptions{SettleTime: bench.ConvergenceLimit})
	}
	target = addClaimsBenchmark(command, func(ctx context.Context, load claims.Config) (_ any, err error) {
		if config.Faults, err = faults.SelectKinds(faultPatterns); err != nil {
			return nil, err
		}
		config.Claims, config.Cluster = load, target.temporary
		return soak.Run(ctx, config)
	})
	target.config.FaultInjection = true
	flags := command.Flags()
	flags.StringSliceVar(&faultPatterns, "faults", soak.DefaultFaults,
		"names or glob patterns of the faults of duplexfs verify, or none")
	flags.DurationVar(&config.FaultInterval, "fault-interval", time.Minute, "mean time between two faults of one domain")
	flags.BoolVar(&config.RequireNoErrors, "require-no-errors", false, "fail if an operation fails")
	command.MarkFlagsMutuallyExclusive("cluster", "faults")
	command.MarkFlagsMutuallyExclusive("cluster", "fault-interval")
}

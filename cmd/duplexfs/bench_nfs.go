package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/testing/bench/nfsload"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func init() {
	var config nfsload.Config
	var serverAddress string
	var serverPID int
	command := &cobra.Command{
		Use:     "nfs",
		Short:   "Measure creates, stats and reads over NFSv4.1, with a client that has no cache",
		Example: "  duplexfs bench nfs\n  duplexfs bench nfs --server 127.0.0.1:2049 --server-pid 1234",
	}
	run := func(ctx context.Context, info *devcluster.Info) (any, error) { return nfsload.Run(ctx, info, config) }
	addBenchmark(command, 0, 0, run).config.NFSExport = devcluster.LoopbackExport
	runOnCluster := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if serverAddress == "" {
			return runOnCluster(command, arguments)
		}
		report, err := run(command.Context(), &devcluster.Info{
			NFSAddresses: []string{serverAddress}, Gateways: []devcluster.NodeInfo{{PID: serverPID}},
		})
		if err != nil {
			return err
		}
		return printBenchReport(command.OutOrStdout(), report)
	}
	flags := command.Flags()
	flags.IntVar(&config.ClientCount, "clients", 3, "number of NFS clients, each with one connection")
	flags.IntVar(&config.WorkerCount, "workers", 24, "number of requests in progress")
	flags.IntVar(&config.FileCount, "files", 2000, "number of 16 KiB files")
	flags.DurationVar(&config.Duration, "duration", 10*time.Second, "length of each phase that reads")
	flags.StringVar(&serverAddress, "server", "",
		"HOST:PORT of another NFS server, whose root lets root write from any port")
	flags.IntVar(&serverPID, "server-pid", 0, "process of --server on this machine, to measure its CPU")
	command.MarkFlagsMutuallyExclusive("server", "cluster")
}

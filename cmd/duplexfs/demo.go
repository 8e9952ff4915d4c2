package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/testing/demo"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func init() {
	rootCommand.AddCommand(&cobra.Command{
		Use:     "demo",
		Short:   "Show an export, an import, a conflict and a failover on a temporary cluster",
		Example: "  duplexfs demo",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			output := command.OutOrStdout()
			fmt.Fprintln(output, "Starting 3 gateways, 3 nodes of a simulated S3 store, and the mounts h0 and h1.")
			err := devcluster.WithCluster(command.Context(), devcluster.Config{Hosts: 2},
				func(cluster *devcluster.Cluster) error {
					return demo.Run(command.Context(), cluster, output)
				})
			if err == nil {
				fmt.Fprintln(output, "\nThe cluster is stopped and deleted. `duplexfs dev` starts one that you can use yourself.")
			}
			return err
		},
	})
}

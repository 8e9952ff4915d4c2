package main

import (
	"cmp"
	"context"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/governor"
	"duplexfs.dev/duplexfs/internal/s3sim"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

func init() {
	var nodeConfig shard.Config
	var storeConfig s3sim.Config
	var address string
	command := &cobra.Command{
		Use:   "store",
		Short: "Run one node of the simulated S3 store",
		Long: "Run one node of a replicated object store that speaks the S3 and SQS protocols, for development and tests.\n" +
			"The root credentials come from " + control.AccessKeyVariable + " and " + control.SecretKeyVariable + ".",
		Example: "  duplexfs store --data-dir /var/lib/duplexfs-store --tls-dir /etc/duplexfs-store/tls --listen :7500 \\\n" +
			"    --peers 1=store1:7500,2=store2:7500,3=store3:7500 --s3-listen :9000 --bucket claims",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			storeConfig.Root = control.Credentials{
				AccessKey: os.Getenv(control.AccessKeyVariable), SecretKey: os.Getenv(control.SecretKeyVariable),
			}
			// Fewer shards than a gateway's default give larger batches.
			nodeConfig.ShardCount = cmp.Or(nodeConfig.ShardCount, max(len(nodeConfig.Peers), 3))
			governor.AdviseHugeHeap()
			defer governor.StartForNode(governor.StorePolicy)()
			return runStore(command.Context(), nodeConfig, storeConfig, address)
		},
	}
	shard.AddFlags(command.Flags(), &nodeConfig)
	command.Flags().
		Lookup("shards").Usage = "shard count, fixed when --peers founds the cluster (default: 1 per node, at least 3)"
	s3sim.AddFlags(command.Flags(), &storeConfig)
	command.Flags().StringVar(&address, "s3-listen", "127.0.0.1:9000",
		"`host:port` for S3, SQS and the admin API; nodes on one machine can share it")
	rootCommand.AddCommand(command)
}

func runStore(ctx context.Context, nodeConfig shard.Config, storeConfig s3sim.Config, address string) error {
	if err := storeConfig.Validate(); err != nil {
		return err
	}
	nodeConfig.Registry = statemachine.NewRegistry()
	nodeConfig.OverlayBytes = s3sim.OverlayBytes
	s3sim.Register(nodeConfig.Registry)
	node, err := shard.NewNode(ctx, nodeConfig)
	if err != nil {
		return err
	}
	defer node.Close()
	server, err := s3sim.NewServer(node, storeConfig)
	if err != nil {
		return err
	}
	listener, err := s3sim.Listen(ctx, address)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return node.Run(ctx) })
	group.Go(func() error { return server.Serve(ctx, listener) })
	return group.Wait()
}

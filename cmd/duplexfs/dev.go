package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// devClusterFlags describes a local cluster, for `dev` and for benchmarks that start their own.
type devClusterFlags struct {
	config devcluster.Config
	layer  simdata.Layer
}

func (f *devClusterFlags) addFlags(flags *pflag.FlagSet, defaultHosts, defaultSeedObjects int) {
	flags.IntVar(&f.config.Gateways, "gateways", 0, "gateway nodes (default 3, or what the directory was created with)")
	flags.IntVar(&f.config.Stores, "stores", 0,
		"nodes of the simulated store (default 3, or what the directory was created with)")
	flags.IntVar(&f.config.Hosts, "hosts", defaultHosts, "mounts")
	flags.StringVar(&f.config.StoreProfile, "store-profile", "local",
		"local (nothing injected) or s3 (15 ms per request; late, duplicated and reordered events)")
	flags.DurationVar(&f.config.RoundTrip, "round-trip", 0,
		"delay of each round trip between a mount and a gateway, and between gateways")
	flags.IntVar(&f.layer.Count, "seed-objects", defaultSeedObjects,
		"generated documents that the bucket starts with; they use no disk")
	flags.IntVar(&f.layer.SizeDivisor, "size-divisor", 64,
		"divides the sizes of generated documents, whose mean is 700 KB")
	flags.StringVar(&f.config.Binary, "product-binary", "",
		"run the gateways and mounts from this duplexfs `executable`; the store stays this one's")
	flags.BoolVar(&f.config.Profiling, "pprof", false,
		"serve pprof from each mount as from each node, at its debug_address in cluster.json")
	flags.StringArrayVar(&f.config.GatewayArgs, "gateway-arg", nil, "extra argument for each gateway (repeatable)")
	flags.StringArrayVar(&f.config.StoreArgs, "store-arg", nil, "extra argument for each store node (repeatable)")
	flags.StringArrayVar(&f.config.MountArgs, "mount-arg", nil, "extra argument for each mount (repeatable)")
}

func (f *devClusterFlags) buildConfig() devcluster.Config {
	config := f.config
	config.RunsOwnStore = true
	if f.layer.Count != 0 {
		config.BaseLayer = f.layer
	}
	return config
}

func init() {
	var clusterFlags devClusterFlags
	var external devcluster.ExternalStore
	var printJSON, transfersOwnership, servesNFS bool
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a store, gateways and mounts on this machine",
		Long: `Run a complete cluster on loopback, each node and each mount in its own process. Once it serves,
DIR/cluster.json describes it. A killed process is not restarted. SIGINT or SIGTERM unmounts and
stops everything. A later run on the same directory has the same data.`,
		Example: `  duplexfs dev --dir /tmp/duplexfs --gateways 3 --stores 3 --hosts 3
  duplexfs dev --dir /tmp/large --seed-objects 2000000000 --store-profile s3`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config := clusterFlags.buildConfig()
			if external.Endpoint != "" {
				external.AccessKey, external.SecretKey = os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
				if external.AccessKey == "" || external.SecretKey == "" {
					return errors.New("--s3-endpoint needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment")
				}
				config.ExternalStore = &external
			}
			if servesNFS {
				config.NFSExport = devcluster.LoopbackExport
			}
			if transfersOwnership {
				config.Transfer = devcluster.TransferAfterWait
			}
			cluster, err := devcluster.Start(command.Context(), config)
			if err != nil {
				return err
			}
			if printJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(cluster.Info)
			} else {
				printDevCluster(command.OutOrStdout(), cluster)
			}
			<-command.Context().Done()
			return errors.Join(err, cluster.Stop())
		},
	}
	flags := command.Flags()
	clusterFlags.addFlags(flags, 3, 0)
	flags.StringVar(&clusterFlags.config.Directory, "dir", "duplexfs-dev",
		"directory for data, logs, certificates and mount points")
	flags.BoolVar(&clusterFlags.config.FaultInjection, "fault-injection", false,
		"enable disk and network faults; kill -9 then loses unsynced writes")
	flags.BoolVar(&servesNFS, "nfs", false,
		"export the bucket over NFSv4.1 to every user of this machine, also as root")
	flags.BoolVar(&printJSON, "json", false, "print cluster.json on one line instead of the summary")
	flags.StringVar(&external.Endpoint, "s3-endpoint", "",
		"use this S3 endpoint instead of the simulated store, with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	flags.StringVar(&external.Bucket, "bucket", "", "with --s3-endpoint: an existing versioned bucket")
	flags.StringVar(&external.Region, "region", "us-east-1", "with --s3-endpoint: the bucket's region")
	flags.StringVar(&external.Prefix, "prefix", "", "with --s3-endpoint: serve only the keys under this prefix")
	flags.StringVar(&external.QueueURL, "queue-url", "",
		"with --s3-endpoint: the SQS queue that receives the bucket's events")
	flags.BoolVar(&transfersOwnership, "transfer-ownership", false,
		"with --s3-endpoint: replace any cluster that serves the prefix, for good")
	command.MarkFlagsRequiredTogether("s3-endpoint", "bucket")
	rootCommand.AddCommand(command)
}

func printDevCluster(output io.Writer, cluster *devcluster.Cluster) {
	info := cluster.Info
	fmt.Fprintf(output, "The cluster is ready: %d gateways, %d store nodes, %d mounts. Ctrl-C stops it.\n\n",
		len(info.Gateways), len(info.Stores), len(info.Mounts))
	for _, mount := range info.Mounts {
		fmt.Fprintf(output, "  Mount %-7s%s\n", mount.Host, mount.Path)
	}
	for _, address := range info.NFSAddresses {
		fmt.Fprintf(output, "  NFS          %s\n", address)
	}
	fmt.Fprintf(output, "  Web page     http://%s/\n", info.Gateways[0].HTTPAddress)
	fmt.Fprintf(output, "  Description  %s\n\nList the bucket:\n\n", cluster.InfoPath())
	fmt.Fprintf(output,
		"  AWS_ACCESS_KEY_ID=%s AWS_SECRET_ACCESS_KEY=%s aws s3 ls s3://%s/%s --endpoint-url %s --region %s\n",
		info.AccessKey, formatDevSecretKey(cluster), info.Bucket, info.Prefix, info.S3Endpoint, info.Region)
}

// formatDevSecretKey keeps the secret key of a real store out of the terminal.
func formatDevSecretKey(cluster *devcluster.Cluster) string {
	if cluster.Config.ExternalStore != nil {
		return "$AWS_SECRET_ACCESS_KEY"
	}
	return cluster.Info.SecretKey
}
